package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How long a log waits for a voter whose node is down, and whether it takes that voter back. Only
 * heard, and never committed: a new controller waits anew. See journal/outages.md.
 */
final class Absences {
  /** What a copy is expected to reach, unless it is limited to less. */
  private static final long EXPECTED_BYTES_PER_SECOND = 256 << 20;

  /** The longest wait, as a multiple of the shortest. By default it outlasts a reboot. */
  private static final int MOST_WAITS = 10;

  /** A node that keeps failing would otherwise keep every copy from ending. */
  private static final long TAKE_BACK_ONCE_IN_NANOS = 3_600 * Clock.SECOND;

  /**
   * @param lost the nodes that have been down so long that they are not expected back
   * @param waiting the logs that cost so much to copy that they still wait for those
   * @param rejoined the logs whose outgoing voter was given up for its absence, and is back
   */
  record Verdict(Set<Integer> lost, Set<Integer> waiting, Set<Integer> rejoined) {
    static Verdict ofLost(Set<Integer> nodes) {
      return new Verdict(nodes, Set.of(), Set.of());
    }
  }

  private record Voter(int log, ReplicaId id) {}

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Liveness liveness;
  private final NodeUses uses;
  private final PlannedStops stops;
  private final Map<Voter, Long> takenBackAt = new HashMap<>();

  /** The disk of each voter that went down while it was wanted. Null before the first review. */
  private Map<Voter, Long> absent;

  Absences(
      NodeContext node,
      ClusterMetadata metadata,
      Liveness liveness,
      NodeUses uses,
      PlannedStops stops) {
    this.node = node;
    this.metadata = metadata;
    this.liveness = liveness;
    this.uses = uses;
    this.stops = stops;
  }

  /** The nodes that have been down so long that they are not expected back. */
  Set<Integer> lost() {
    return liveness.lost(node.nanos(), leastWaitNanos());
  }

  /**
   * The controller's log is small, and has no pledges: while it lacks a voter, a restart of another
   * would stop it. So it does not wait for a zone that is down, unless that was planned. Empty if
   * it has no replica in such a zone.
   */
  Optional<Verdict> lostToTheController() {
    Set<Integer> down = liveness.lost(node.nanos(), 0);
    if (down.isEmpty() || metadata.format().get() < PlannedStops.FORMAT) {
      return Optional.empty();
    }
    Set<String> zonesLeft =
        metadata.nodes().stream()
            .filter(NodeStatus::up)
            .map(it -> it.info().zone())
            .collect(Collectors.toSet());
    down.removeIf(it -> zonesLeft.contains(metadata.node(it).orElseThrow().info().zone()));
    long since = node.nanos() - leastWaitNanos();
    boolean failed =
        metadata.log(Ids.CONTROLLER_LOG).stream()
            .flatMap(log -> log.wanted().stream())
            .anyMatch(it -> down.contains(it.node()) && !stops.isStoppingSince(it.node(), since));
    down.addAll(lost());
    return failed ? Optional.of(Verdict.ofLost(down)) : Optional.empty();
  }

  /** It must see each version of the metadata in which a node has gone down or come up. */
  Verdict review() {
    Verdict verdict = new Verdict(lost(), new HashSet<>(), new HashSet<>());
    Map<Voter, Long> stillAbsent = new HashMap<>();
    takenBackAt.values().removeIf(at -> node.nanos() - at > TAKE_BACK_ONCE_IN_NANOS);
    for (LogInfo log : metadata.logs()) {
      for (ReplicaId voter : log.voters()) {
        metadata.node(voter.node()).ifPresent(it -> review(log, voter, it, verdict, stillAbsent));
      }
    }
    absent = stillAbsent;
    return verdict;
  }

  private void review(
      LogInfo log, ReplicaId id, NodeStatus status, Verdict verdict, Map<Voter, Long> stillAbsent) {
    Voter voter = new Voter(log.id(), id);
    boolean wanted = log.wanted().contains(id);
    long disk = metadata.incarnationOf(id.node());
    Long left = absent == null ? null : absent.get(voter);
    if (status.up()) {
      if (!wanted
          && left != null
          && left == disk
          && takenBackAt.putIfAbsent(voter, node.nanos()) == null) {
        verdict.rejoined.add(log.id());
      }
      return;
    } else if (left != null || wanted || absent == null) {
      stillAbsent.put(voter, left == null ? disk : left);
    }
    if (verdict.lost.contains(id.node())
        && liveness.silenceOf(status, node.nanos()) < waitNanos(log)) {
      verdict.waiting.add(log.id());
    }
  }

  /** As long as the copy would take, so the time with two copies at most doubles. */
  private double waitNanos(LogInfo log) {
    long rate = Math.min(node.settings().log().copyBytesPerSecond(), EXPECTED_BYTES_PER_SECOND);
    double copyNanos = (double) uses.storedBytes(log) / rate * Clock.SECOND;
    return Math.min(copyNanos, (double) MOST_WAITS * leastWaitNanos());
  }

  private long leastWaitNanos() {
    return node.tuning().replaceAfterMillis() * Clock.MILLISECOND;
  }
}
