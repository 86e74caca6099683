package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Makes one directory of both sides of a {@link Fork}. It changes neither. */
final class MetadataMerge {
  private final Fork fork;
  private final ClusterMetadata ours;
  private final ClusterMetadata theirs;
  private final LogReports reports;

  MetadataMerge(Fork fork, LogReports reports) {
    this.fork = fork;
    this.ours = fork.ofController();
    this.theirs = fork.ofNode();
    this.reports = reports;
  }

  Change.Recovered merge() throws ConflictException {
    CatalogMerge catalog = new CatalogMerge(fork, reports);
    LineageMerge lineage = new LineageMerge(fork, catalog.topics.keySet(), reports);
    long version = catalog.version();
    List<LogInfo> logs = logs();
    List<ClusterMetadata.Admission> admissions = admissions(version);
    var view =
        new ClusterView(
            ours.clusterId(),
            version,
            nodes(logs),
            logs,
            List.copyOf(catalog.topics.values()),
            catalog.groups,
            lineage.lanes(),
            lineage.seals());
    var image =
        new ClusterMetadata.Image(
            ours.founding(),
            catalog.catalogVersion(),
            Math.max(ours.lastId(), theirs.lastId()),
            Math.max(ours.lastLaneNumber(), theirs.lastLaneNumber()),
            admissions.stream().anyMatch(it -> it.version() == version)
                ? version
                : ours.fenceVersion(),
            admissions,
            catalog.departures,
            catalog.unconfirmed(),
            view);
    ClusterMetadata giver = catalog.hasTheirIds() ? theirs : ours;
    return new Change.Recovered(image, fork.lostTerms(), giver.lastChanges().idGiven());
  }

  /**
   * A log with a leader reports its own members. A move that had not ended is dropped, as if the
   * controller had changed its mind.
   */
  private List<LogInfo> logs() throws ConflictException {
    Map<Integer, LogInfo> logs = new TreeMap<>();
    ours.logs().forEach(log -> logs.put(log.id(), log));
    for (LogInfo their : theirs.logsOfLanes()) {
      LogInfo our = logs.computeIfAbsent(their.id(), _ -> their);
      if (fork.isFoundedTwice(their, our)) {
        throw new ConflictException("log " + our.id() + " has been founded again");
      } else if (!reports.isLed(our.id())
          && (their.membersIndex() > our.membersIndex() || (our.term() == 0 && their.term() > 0))) {
        logs.put(their.id(), their);
      }
    }
    return List.copyOf(logs.values());
  }

  private List<ClusterMetadata.Admission> admissions(long version) {
    Map<Integer, ClusterMetadata.Admission> all = new TreeMap<>();
    ours.image().admissions().forEach(it -> all.put(it.node(), it));
    for (NodeStatus node : theirs.nodes()) {
      if (hasLaterDisk(node)) {
        all.put(
            node.id(),
            new ClusterMetadata.Admission(node.id(), theirs.incarnationOf(node.id()), version));
      }
    }
    return List.copyOf(all.values());
  }

  private boolean hasLaterDisk(NodeStatus node) {
    return theirs.incarnationOf(node.id()) > ours.incarnationOf(node.id());
  }

  /** One that only they list counts as down until it is heard. */
  private List<NodeStatus> nodes(List<LogInfo> logs) {
    Set<Integer> holders = new HashSet<>();
    logs.forEach(log -> log.replicas().forEach(it -> holders.add(it.node())));
    Stream<NodeStatus> added =
        theirs.nodes().stream()
            .filter(
                it ->
                    ours.node(it.id()).isEmpty() && (holders.contains(it.id()) || hasLaterDisk(it)))
            .map(it -> new NodeStatus(it.info(), false, it.draining()));
    return Stream.concat(ours.nodes().stream(), added).toList();
  }
}
