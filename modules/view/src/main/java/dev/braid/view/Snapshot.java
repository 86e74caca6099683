package dev.braid.view;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.Span;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.Notice;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The directory, and what each node that answered is doing, at about one moment. */
public final class Snapshot {
  public static final String STALE =
      "the controller does not answer, so this is one node's copy, and may be out of date";

  public static final String UNREPORTED =
      "some lanes' leaders did not answer, or you may not see their reports";

  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(100);

  /** The replica that leads a log, and its node. */
  record Leader(int node, OfReplica replica) {}

  final ClusterView view;
  final List<NodeReport> reports;

  private final boolean stale;
  private final Map<Integer, Leader> leaders = new HashMap<>();
  private final Map<Long, OfLane> lanes = new HashMap<>();

  /** Of a directory that came from the controller. */
  public Snapshot(ClusterView view, List<NodeReport> reports) {
    this(view, reports, false);
  }

  Snapshot(ClusterView view, List<NodeReport> reports, boolean stale) {
    this.view = view;
    this.stale = stale;
    this.reports = reports;
    for (NodeReport report : reports) {
      for (OfReplica replica : report.replicas()) {
        Leader rival = leaders.get(replica.log());
        if (replica.role() == Role.LEADER
            && isFollowed(replica)
            && (rival == null || rival.replica.term() < replica.term())) {
          leaders.put(replica.log(), new Leader(report.node(), replica));
        }
      }
    }
    for (NodeReport report : reports) {
      report.lanes().stream()
          .filter(lane -> Integer.valueOf(report.node()).equals(leaderOf(Ids.logOf(lane.lane()))))
          .forEach(lane -> lanes.put(lane.lane(), lane));
    }
  }

  /**
   * Whether most of its log's voters have reported its term. If so, no later leader had been
   * elected when they were asked. A deposed leader's own word proves nothing.
   */
  private boolean isFollowed(OfReplica leader) {
    return view.log(leader.log())
        .map(log -> log.voters().isEmpty() ? log.wanted() : log.voters())
        .map(
            voters ->
                2
                        * voters.stream()
                            .filter(it -> inTermOf(leader, it.node()).findAny().isPresent())
                            .count()
                    > voters.size())
        .orElse(true);
  }

  private Stream<OfReplica> inTermOf(OfReplica leader, int node) {
    return report(node).stream()
        .flatMap(report -> report.replicas().stream())
        .filter(own -> own.log() == leader.log() && own.term() == leader.term());
  }

  /**
   * Works without the controller, since that is when it is most needed. For one who may see no
   * reports, it has only the directory.
   */
  public static Snapshot take(Admin admin) {
    try {
      return takeWithReports(admin);
    } catch (BraidException e) {
      if (e.code() != Problem.Code.DENIED) {
        throw e;
      }
      return new Snapshot(admin.cluster(), List.of());
    }
  }

  /** The same, but it throws for one who may see no reports. */
  public static Snapshot takeWithReports(Admin admin) {
    ClusterView view = admin.cachedCluster();
    Snapshot copy = new Snapshot(view, admin.inspect(view), true);
    if (copy.leader(Ids.CONTROLLER_LOG).isEmpty()) {
      return copy;
    } else if (copy.reports.stream().allMatch(it -> it.directoryVersion() <= view.version())) {
      return new Snapshot(view, copy.reports);
    }
    try {
      ClusterView fresh = admin.cluster();
      return new Snapshot(fresh, admin.inspect(fresh));
    } catch (BraidException controllerHasGone) {
      return copy;
    }
  }

  /**
   * Takes snapshots until one is whole, or for 3 s. A lane that has just opened, or a link that has
   * not been checked lately, is in a later report. It waits out a change of leader for up to the
   * timeout, but not an outage.
   */
  public static Snapshot awaitWhole(
      Supplier<Snapshot> take, Predicate<Snapshot> isWhole, Duration timeout) {
    Snapshot now = take.get();
    long began = System.nanoTime();
    while (now.mayImprove(isWhole, Duration.ofNanos(System.nanoTime() - began), timeout)) {
      LockSupport.parkNanos(POLL.toNanos());
      now = take.get();
    }
    return now;
  }

  /** The same, for a verdict on the cluster. A log that stays between leaders is part of that. */
  public static Snapshot awaitSettled(Supplier<Snapshot> take) {
    return awaitWhole(take, it -> it.hasProvedLinks() && !it.hasALogBetweenLeaders(), PATIENCE);
  }

  private boolean mayImprove(Predicate<Snapshot> isWhole, Duration waited, Duration timeout) {
    boolean hasTime = waited.compareTo(timeout) < 0;
    if (stale) {
      return hasTime && view.log(Ids.CONTROLLER_LOG).filter(this::isBetweenLeaders).isPresent();
    }
    return !isWhole.test(this)
        && (waited.compareTo(PATIENCE) < 0 || (hasTime && hasALogBetweenLeaders()));
  }

  private boolean hasALogBetweenLeaders() {
    return view.logs().stream().anyMatch(this::isBetweenLeaders);
  }

  /** Whether it has no leader, though enough of its voters are at work to elect one. */
  private boolean isBetweenLeaders(LogInfo log) {
    long atWork =
        log.voters().stream()
            .flatMap(voter -> report(voter.node()).stream())
            .flatMap(report -> report.replicas().stream())
            .filter(it -> it.log() == log.id())
            .filter(it -> it.role() == Role.FOLLOWER || it.role() == Role.LEADER)
            .count();
    return leader(log.id()).isEmpty() && 2 * atWork > log.voters().size();
  }

  /** Whether a node has not just reached another with which it shares a log. */
  private boolean doubtsLink(int node, int peer) {
    return report(node).stream()
        .map(NodeReport::notices)
        .anyMatch(
            it ->
                it.contains(Notice.ofCutLink(node, peer))
                    || it.contains(Notice.ofUncheckedLink(node, peer)));
  }

  /** Whether the nodes that answered have just reached each other, where they share a log. */
  boolean hasProvedLinks() {
    return view.logs().stream()
        .allMatch(
            log ->
                areLinked(
                    log.replicas().stream()
                        .map(ReplicaId::node)
                        .filter(it -> report(it).isPresent())
                        .toList()));
  }

  boolean areLinked(List<Integer> nodes) {
    return nodes.stream().noneMatch(node -> nodes.stream().anyMatch(it -> doubtsLink(node, it)));
  }

  boolean isListedAsDown(int node) {
    return view.nodes().stream().anyMatch(it -> it.id() == node && !it.up());
  }

  /** Whether it lacks a report of these topics, though the asker may see reports. */
  public boolean isPartial(List<TopicInfo> topics) {
    return !reports.isEmpty() && topics.stream().anyMatch(this::lacksReportsOf);
  }

  /** Whether the directory is one node's copy, which the controller has not confirmed. */
  public boolean isStale() {
    return stale;
  }

  /** For health. A node that does not know the directory can still say what it is waiting for. */
  static Snapshot takeOrInspect(Admin admin, List<Address> seeds) {
    try {
      return takeWithReports(admin);
    } catch (BraidException noDirectory) {
      List<NodeReport> reports = admin.inspect(only(seeds));
      if (reports.isEmpty()) {
        throw noDirectory;
      }
      return new Snapshot(only(List.of()), reports);
    }
  }

  /** The nodes at these addresses that belong to another cluster. */
  List<NodeReport> foreignAmong(List<Address> seeds, Admin admin) {
    List<Address> members = view.nodes().stream().map(node -> node.info().address()).toList();
    List<Address> others = seeds.stream().filter(seed -> !members.contains(seed)).toList();
    return admin.inspect(only(others)).stream().filter(it -> it.isForeignTo(view)).toList();
  }

  private static ClusterView only(List<Address> seeds) {
    List<NodeStatus> nodes =
        seeds.stream()
            .map(
                seed ->
                    new NodeStatus(
                        new NodeInfo(seeds.indexOf(seed) + 1, seed, "", ""), true, false))
            .toList();
    return new ClusterView(0, 0, nodes, List.of(), List.of(), List.of(), List.of(), List.of());
  }

  public TopicInfo topic(String name) {
    return view.topic(name).orElseThrow(() -> missing("topic '" + name + "'"));
  }

  /** The one that is named, or all if the name is null. */
  public List<TopicInfo> topics(String name) {
    return name != null
        ? List.of(topic(name))
        : view.topics().stream().sorted(Comparator.comparing(TopicInfo::name)).toList();
  }

  public GroupInfo group(String topic, String name) {
    return groupsOf(topic(topic))
        .filter(group -> group.name().equals(name))
        .findFirst()
        .orElseThrow(() -> missing("group '" + name + "' on topic '" + topic + "'"));
  }

  public List<Long> inRangeOrder(List<Long> ids) {
    return ids.stream()
        .map(
            id ->
                view.lanes().stream()
                    .filter(lane -> lane.id() == id)
                    .findFirst()
                    .orElseThrow(() -> missing("lane " + id)))
        .sorted(Comparator.comparingLong(lane -> lane.range().start()))
        .map(LaneInfo::id)
        .toList();
  }

  /** The logs that have, or should have, a replica on the node. */
  public List<Integer> logsOn(int node) {
    return view.logs().stream()
        .filter(log -> log.replicas().stream().anyMatch(replica -> replica.node() == node))
        .map(LogInfo::id)
        .toList();
  }

  /** How far the leaders that answered say that a group has come, if it is of this cluster. */
  public List<Span> passedBy(long clusterId, int group) {
    return lanes.values().stream()
        .filter(_ -> clusterId == view.clusterId())
        .flatMap(
            lane ->
                lane.cursors().stream()
                    .filter(it -> it.group() == group)
                    .flatMap(it -> it.slices().stream())
                    .map(it -> new Span(lane.lane(), it.range(), 0, it.offset())))
        .toList();
  }

  public Stream<GroupInfo> groupsOf(TopicInfo topic) {
    return view.groups().stream()
        .filter(group -> group.topic() == topic.id())
        .sorted(Comparator.comparing(GroupInfo::name));
  }

  /** Open and sealed, oldest generation first. */
  List<LaneInfo> lanesOf(TopicInfo topic) {
    return view.lanes().stream()
        .filter(lane -> lane.topic() == topic.id())
        .sorted(Comparator.comparingInt(LaneInfo::epoch).thenComparingLong(l -> l.range().start()))
        .toList();
  }

  /** The same, and then those that only their leaders know of. */
  List<Long> laneIdsOf(TopicInfo topic) {
    return Stream.concat(
            lanesOf(topic).stream().map(LaneInfo::id),
            lanes.values().stream()
                .filter(it -> it.topic() == topic.id())
                .map(OfLane::lane)
                .sorted())
        .distinct()
        .toList();
  }

  /** The keys that a seal split off or cut, as far as its leader's report says. */
  List<String> keysOf(Seal seal) {
    return activity(seal.parents().getFirst()).filter(OfLane::sealed).stream()
        .flatMap(it -> it.hotKeys().stream())
        .map(NodeReport.HotKey::key)
        .toList();
  }

  Optional<NodeReport> report(int node) {
    return reports.stream().filter(report -> report.node() == node).findFirst();
  }

  Optional<Leader> leader(int log) {
    return Optional.ofNullable(leaders.get(log));
  }

  /** Null if no node that answered leads it. */
  Integer leaderOf(int log) {
    return leader(log).map(Leader::node).orElse(null);
  }

  /**
   * The nodes that the log's leader lists as in sync, and that say so themselves. The leader's word
   * is of a moment ago, when a node may have had another disk.
   */
  List<Integer> inSync(int log) {
    return leader(log).stream()
        .flatMap(it -> it.replica.inSync().stream().filter(node -> takesPart(node, it.replica)))
        .sorted()
        .toList();
  }

  private boolean takesPart(int node, OfReplica leader) {
    return inTermOf(leader, node)
        .anyMatch(own -> own.role() == Role.FOLLOWER || own.role() == Role.LEADER);
  }

  /**
   * Whether some leader of the topic's lanes did not answer, or may not tell of them; or has sealed
   * one whose children the directory lacks.
   */
  public boolean lacksReportsOf(TopicInfo topic) {
    return lanesOf(topic).stream().anyMatch(lane -> leader(lane.log()).isEmpty())
        || view.openLanes(topic.id()).stream()
            .anyMatch(lane -> activity(lane.id()).map(OfLane::sealed).orElse(true));
  }

  Collection<OfLane> activities() {
    return lanes.values();
  }

  /** Empty if its leader did not answer. */
  Optional<OfLane> activity(long lane) {
    return Optional.ofNullable(lanes.get(lane));
  }

  private IllegalArgumentException missing(String what) {
    return new IllegalArgumentException(
        stale ? "no " + what + " is known; " + STALE : "there is no " + what);
  }
}
