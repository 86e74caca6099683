package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.LastChanges;
import dev.braid.broker.cluster.Strays;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeStatus;
import java.util.ArrayList;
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
  private final List<LastChanges.Displaced> displaced = new ArrayList<>();

  MetadataMerge(Fork fork, LogReports reports) {
    this.fork = fork;
    this.ours = fork.ofController();
    this.theirs = fork.ofNode();
    this.reports = reports;
  }

  /** The metadata, with a lineage that has a log's strays. */
  static Change.Recovered withStrays(ClusterMetadata ours, Strays strays, long nowMillis)
      throws ConflictException {
    LineageMerge lineage = LineageMerge.of(ours, strays, nowMillis);
    ClusterMetadata.Image old = ours.image();
    var view =
        new ClusterView(
            ours.clusterId(),
            ours.version() + 1,
            old.view().nodes(),
            old.view().logs(),
            old.view().topics(),
            old.view().groups(),
            lineage.lanes(),
            lineage.seals());
    var image =
        new ClusterMetadata.Image(
            old.founding(),
            old.catalogVersion(),
            old.lastId(),
            lineage.lastLaneNumber(),
            old.fenceVersion(),
            old.admissions(),
            old.departures(),
            old.unconfirmed(),
            view);
    return new Change.Recovered(image, List.of(), ours.lastChanges().idGiven(), List.of());
  }

  Change.Recovered merge(long nowMillis) throws ConflictException {
    CatalogMerge catalog = new CatalogMerge(fork, reports);
    LineageMerge lineage = LineageMerge.of(fork, catalog.topics.keySet(), reports, nowMillis);
    long version = catalog.version();
    List<LogInfo> logs = logs(version);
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
            lineage.lastLaneNumber(),
            admissions.stream().anyMatch(it -> it.version() == version)
                ? version
                : ours.fenceVersion(),
            admissions,
            catalog.departures,
            catalog.unconfirmed(),
            view);
    ClusterMetadata giver = catalog.hasTheirIds() && !catalog.haveBothGivenIds() ? theirs : ours;
    return new Change.Recovered(image, fork.lostTerms(), giver.lastChanges().idGiven(), displaced);
  }

  /**
   * A log with a leader reports its own members. A move that had not ended is dropped, as if the
   * controller had changed its mind.
   *
   * <p>Old copies may have reopened a log that has moved away from them. They give way, unless they
   * have saved messages meanwhile.
   */
  private List<LogInfo> logs(long version) {
    Map<Integer, LogInfo> logs = new TreeMap<>();
    ours.logs().forEach(log -> logs.put(log.id(), log));
    for (LogInfo their : theirs.logsOfLanes()) {
      int id = their.id();
      LogInfo our = logs.computeIfAbsent(id, _ -> their);
      if (!our.equals(their) && fork.hasMovedAway(their) && reports.mayHaveServed(id)) {
        if (reports.isUnusedSince(fork, id) || !reports.mayHaveReopened(id)) {
          logs.put(id, their);
          our.replicas().forEach(it -> displaced.add(new LastChanges.Displaced(id, it, version)));
        }
      } else if (!reports.isLed(id)
          && (their.membersIndex() > our.membersIndex() || (our.term() == 0 && their.term() > 0))) {
        logs.put(id, their);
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
