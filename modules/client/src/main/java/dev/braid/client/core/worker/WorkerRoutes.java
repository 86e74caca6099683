package dev.braid.client.core.worker;

import dev.braid.client.core.Links;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.NodeRanking;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The nodes that a worker reports to. A group's connections grow with its workers plus its nodes,
 * and not with their product (journal/worker-sampling.md). They are:
 *
 * <ul>
 *   <li>its sample, which alone choose it for slices. The smaller the group, the larger the sample,
 *       so that every node has workers;
 *   <li>the replicas of each log from which it holds a slice, so that a new leader hears from it.
 * </ul>
 */
final class WorkerRoutes {
  /** A sample is resized only once it is wrong by this factor. */
  private static final double HYSTERESIS = 1.25;

  /**
   * A node is reported to for this long after it was last needed, so that returns reach it, and it
   * learns that it has left the sample.
   */
  private static final long LINGER_NANOS = 2 * Limits.LEASE_NANOS;

  private final Clock clock;
  private final Links links;

  /** In the order of {@link NodeRanking}. */
  private Set<Integer> sample = Set.of();

  private int wanted = NodeRanking.MIN_SAMPLE;
  private boolean askedAgain;

  /** The size that each sampled node last advised. */
  private final Map<Integer, Integer> advice = new HashMap<>();

  private final Map<Integer, Set<Integer>> replicasByLog = new HashMap<>();

  /** The nodes to report to, and when each was last needed. */
  private final Map<Integer, Long> neededAt = new TreeMap<>();

  WorkerRoutes(Clock clock, Links links) {
    this.clock = clock;
    this.links = links;
  }

  Set<Integer> nodes() {
    return neededAt.keySet();
  }

  boolean samples(int node) {
    return sample.contains(node);
  }

  int sampled() {
    return sample.size();
  }

  int wanted() {
    return wanted;
  }

  /** Whether the cluster is large enough to have a leader that the worker does not report to. */
  boolean mayOmitNodes() {
    return sample.size() >= NodeRanking.MIN_SAMPLE;
  }

  /** Takes as many of the first as it wants, and says whether the sample has changed. */
  boolean setSample(List<Routes.ToNode> ranked) {
    List<Routes.ToNode> first = ranked.subList(0, Math.min(wanted, ranked.size()));
    Set<Integer> before = sample;
    sample = new LinkedHashSet<>(first.stream().map(Routes.ToNode::node).toList());
    sample.forEach(this::need);
    links.learn(first);
    links.retain(nodes());
    return !sample.equals(before);
  }

  void need(int node) {
    neededAt.put(node, clock.nanos());
  }

  void onAdvice(int node, int size) {
    advice.put(node, Math.max(NodeRanking.MIN_SAMPLE, size));
  }

  void onLost(int node) {
    advice.remove(node);
  }

  /** No sampled node answers, though a seed does. */
  void widen() {
    wanted = Math.max(wanted, 2 * sample.size());
  }

  /** A lease has named a log's replicas. */
  void setReplicas(int log, List<Routes.ToNode> replicas) {
    replicasByLog.remove(log);
    addReplicas(log, replicas);
  }

  /** Another node's word may be out of date, so it only adds to what is known. */
  void addReplicas(int log, List<Routes.ToNode> replicas) {
    for (Routes.ToNode replica : replicas) {
      replicasByLog.computeIfAbsent(log, id -> new TreeSet<>()).add(replica.node());
      need(replica.node());
      if (!samples(replica.node())) {
        links.learn(List.of(replica));
      }
    }
  }

  List<Integer> replicasOf(int log) {
    return new ArrayList<>(replicasByLog.getOrDefault(log, Set.of()));
  }

  /** Hangs up on the nodes that have long been needed neither for these logs nor for the sample. */
  void keepOnly(Set<Integer> heldLogs) {
    long now = clock.nanos();
    sample.forEach(this::need);
    replicasByLog.keySet().retainAll(heldLogs);
    replicasByLog.values().forEach(replicas -> replicas.forEach(this::need));
    if (neededAt.values().removeIf(at -> now - at > LINGER_NANOS)) {
      links.retain(nodes());
    }
  }

  /**
   * Follows the median advice, since a node that has just started knows few of the group. It asks
   * twice before it grows: of workers that start together, the first are told that they are few.
   * Says whether the nodes must now be sent a status.
   */
  boolean resize() {
    advice.keySet().retainAll(sample);
    int median =
        advice.isEmpty()
            ? wanted
            : advice.values().stream().sorted().toList().get(advice.size() / 2);
    boolean hadAsked = askedAgain;
    askedAgain = median > wanted * HYSTERESIS && !hadAsked;
    if (askedAgain || (median <= wanted * HYSTERESIS && wanted <= median * HYSTERESIS)) {
      return askedAgain;
    }
    wanted = median;
    sample = new LinkedHashSet<>(sample.stream().limit(wanted).toList());
    return true;
  }
}
