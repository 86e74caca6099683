package dev.braid.client.core.worker;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;

/**
 * Chooses the nodes that a worker reports to, so that a group's connections grow with its workers
 * plus its nodes, and not with their product. They are:
 *
 * <ul>
 *   <li>the replicas of each log from which it holds a slice, so that a new leader hears from it;
 *   <li>a random sample of all nodes, which alone may give it new slices.
 * </ul>
 *
 * <p>The sample is large enough for every node to be in the samples of many workers. For that the
 * worker needs the size of its group. Each node estimates that from the workers that sample it,
 * weighting each by the inverse of its chance of doing so (the Horvitz-Thompson estimator).
 */
public final class WorkerRoutes {
  /**
   * The sizes of samples.
   *
   * @param minNodes each worker samples at least this many nodes, so a node can draw on this many
   *     times its fair share of a large group
   * @param workersPerNode the number that sample each node, on average. At 32 the chance that a
   *     node has none is below one in 10^10
   */
  public record Sampling(int minNodes, int workersPerNode) {
    public static final Sampling DEFAULT = new Sampling(8, 32);
  }

  /** A sample is resized only once it is wrong by this factor. */
  private static final double HYSTERESIS = 1.25;

  /**
   * A node is reported to for this long after it was last needed, so that returns reach it, and it
   * learns that it has left the sample.
   */
  private static final long LINGER_NANOS = 2 * Limits.LEASE_NANOS;

  private final Sampling sampling;
  private final Clock clock;
  private final Random random;

  /** Every node, in this worker's own random order. The sample is a prefix. */
  private List<Integer> shuffled = List.of();

  private long salt;
  private int wantedSize;
  private Set<Integer> sample = Set.of();

  /** What each sampled node last said of the group's size. */
  private final Map<Integer, Integer> groupSizes = new TreeMap<>();

  private long answeredAt;

  /** For each log from which a slice is held, its replicas' nodes. */
  private final Map<Integer, Set<Integer>> replicas = new TreeMap<>();

  /** The nodes to report to, and when each was last needed. */
  private final Map<Integer, Long> neededAt = new TreeMap<>();

  WorkerRoutes(Sampling sampling, Clock clock, Random random) {
    this.sampling = sampling;
    this.clock = clock;
    this.random = random;
    this.salt = random.nextLong();
    this.wantedSize = sampling.minNodes();
  }

  /** The cluster's nodes have changed. Those that remain keep their order. */
  void setNodes(List<Integer> nodes) {
    shuffled = nodes.stream().sorted(Comparator.comparingLong(this::rankOf)).toList();
    answeredAt = clock.nanos();
    resample();
  }

  private long rankOf(int node) {
    return new SplittableRandom(salt + node).nextLong();
  }

  private void resample() {
    sample = new TreeSet<>(shuffled.subList(0, Math.min(wantedSize, shuffled.size())));
    groupSizes.keySet().retainAll(sample);
    sample.forEach(this::need);
  }

  /** The nodes to report to. */
  Set<Integer> nodes() {
    return Collections.unmodifiableSet(neededAt.keySet());
  }

  /** Whether there may be a leader that the worker does not report to. */
  boolean isPartial() {
    return sample.size() < shuffled.size();
  }

  /**
   * The number of workers that this one represents at a node; 0 if the node is not in its sample.
   */
  double weightAt(int node) {
    return sample.contains(node) ? (double) shuffled.size() / sample.size() : 0;
  }

  void need(int node) {
    neededAt.put(node, clock.nanos());
  }

  void onGroupSize(int node, int workers) {
    if (sample.contains(node)) {
      groupSizes.put(node, workers);
    }
  }

  void onLost(int node) {
    groupSizes.remove(node);
  }

  /** A lease has named a log's replicas. */
  void setReplicas(int log, List<Integer> nodes) {
    replicas.put(log, new TreeSet<>(nodes));
  }

  /** A node has said who leads a log. It may be out of date, so it only adds to what is known. */
  void onLocated(Routes.ToLog route) {
    Set<Integer> known = replicas.computeIfAbsent(route.log(), log -> new TreeSet<>());
    known.addAll(route.replicas());
    if (route.leader() != Ids.NO_NODE) {
      known.add(route.leader());
    }
  }

  /** The nodes to ask who leads a log: its last known replicas, and one other. */
  Set<Integer> informantsOf(int log) {
    Set<Integer> nodes = new TreeSet<>(replicas.getOrDefault(log, Set.of()));
    nodes.add(shuffled.get(random.nextInt(sample.size())));
    return nodes;
  }

  /**
   * Updates the nodes to report to, and returns whether the sample has changed.
   *
   * @param heldLogs the logs from which the worker holds slices
   * @param mayGrow false while the worker takes no work, and so could help no node
   * @param hangUp is told of each node that is no longer needed
   */
  boolean tick(Set<Integer> heldLogs, boolean mayGrow, IntConsumer hangUp) {
    long now = clock.nanos();
    Set<Integer> before = sample;
    if (!groupSizes.isEmpty()) {
      answeredAt = now;
      resize(mayGrow);
    } else if (isPartial() && now - answeredAt > LINGER_NANOS) {
      salt = random.nextLong(); // Every sampled node may be down.
      setNodes(shuffled);
    }
    sample.forEach(this::need);
    replicas.keySet().retainAll(heldLogs);
    replicas.values().forEach(nodes -> nodes.forEach(this::need));
    for (Iterator<Map.Entry<Integer, Long>> all = neededAt.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Integer, Long> node = all.next();
      if (now - node.getValue() > LINGER_NANOS) {
        hangUp.accept(node.getKey());
        all.remove();
      }
    }
    return !sample.equals(before);
  }

  private void resize(boolean mayGrow) {
    double workers = groupSizes.values().stream().mapToInt(it -> it).average().orElseThrow();
    double share = sampling.workersPerNode() / Math.max(1, workers);
    // A small group samples all nodes, and also those that join later.
    int size =
        share >= 1
            ? Integer.MAX_VALUE
            : Math.max(sampling.minNodes(), (int) Math.ceil(share * shuffled.size()));
    int nodes = Math.min(size, shuffled.size());
    boolean grow =
        mayGrow && size > wantedSize && (share >= 1 || nodes > HYSTERESIS * sample.size());
    if (grow || nodes * HYSTERESIS < sample.size()) {
      wantedSize = size;
      resample();
    }
  }
}
