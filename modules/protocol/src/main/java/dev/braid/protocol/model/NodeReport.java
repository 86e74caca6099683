package dev.braid.protocol.model;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * What one node is doing now: its replicas, and the lanes of the logs that it leads.
 *
 * @param clusterId 0 until it has joined a cluster
 */
public record NodeReport(
    int node,
    long clusterId,
    long directoryVersion,
    long freeDiskBytes,
    long reservedDiskBytes,
    long clockSkewMillis,
    List<OfReplica> replicas,
    List<OfLane> lanes,
    List<OfQuota> quotas,
    List<OfWorker> workers,
    List<Count> counts,
    List<Notice> notices,
    NodeVersion version) {
  /** Something for an operator to know. A problem keeps the cluster from being healthy. */
  public record Notice(boolean isProblem, String text) {
    public static Notice ofLateSync(int node, boolean isProblem) {
      return new Notice(
          isProblem, "the disk of node " + node + " hangs or is slow: a sync is late");
    }

    private static final String NEWER = ", whose disk is newer than its own";
    private static final String UNCHECKED = " is checking its link to node ";

    public static Notice ofNewerDisk(int node, int ignored) {
      return new Notice(true, "node " + node + " ignores node " + ignored + NEWER);
    }

    public static Notice ofCutLink(int node, int peer) {
      return new Notice(true, "node " + node + " does not reach node " + peer);
    }

    public static Notice ofUncheckedLink(int node, int peer) {
      return new Notice(false, "node " + node + UNCHECKED + peer);
    }

    public boolean tellsOfAnUncheckedLink() {
      return text.contains(UNCHECKED);
    }

    public boolean tellsOfANewerDisk() {
      return text.endsWith(NEWER);
    }
  }

  /** A wall clock that is further than this from the median of the nodes' is reported. */
  public static final long MAX_CLOCK_SKEW_MILLIS = 1_000;

  /** Whether it is of another cluster than the view, though it may have a member's ID. */
  public boolean isForeignTo(ClusterView view) {
    return clusterId != 0 && view.clusterId() != 0 && clusterId != view.clusterId();
  }

  /** With these notices after its own. */
  public NodeReport noting(List<Notice> more) {
    return new NodeReport(
        node,
        clusterId,
        directoryVersion,
        freeDiskBytes,
        reservedDiskBytes,
        clockSkewMillis,
        replicas,
        lanes,
        quotas,
        workers,
        counts,
        Stream.concat(notices.stream(), more.stream()).toList(),
        version);
  }

  /** Without the counts, and without all that is of other topics than the view's. */
  public NodeReport only(ClusterView view) {
    Set<Integer> topics = view.topics().stream().map(TopicInfo::id).collect(toSet());
    Set<Integer> groups = view.groups().stream().map(GroupInfo::id).collect(toSet());
    return new NodeReport(
        node,
        clusterId,
        directoryVersion,
        freeDiskBytes,
        reservedDiskBytes,
        clockSkewMillis,
        replicas,
        lanes.stream().filter(it -> topics.contains(it.topic())).toList(),
        quotas.stream().filter(it -> topics.contains(it.topic())).toList(),
        workers.stream().filter(it -> groups.contains(it.group())).toList(),
        List.of(),
        notices,
        version);
  }

  /** With the text of handlers' errors only in the topics that pass a test. */
  public NodeReport withErrorsOnlyIn(IntPredicate topics) {
    return new NodeReport(
        node,
        clusterId,
        directoryVersion,
        freeDiskBytes,
        reservedDiskBytes,
        clockSkewMillis,
        replicas,
        lanes.stream().map(it -> topics.test(it.topic()) ? it : it.withoutErrors()).toList(),
        quotas,
        workers,
        counts,
        notices,
        version);
  }

  public enum Role {
    /** Reading its disk. */
    RECOVERING,
    /** Restarted, and yet to hear from the other replicas. */
    WAITING,
    /** Behind: copying from a peer, or not yet fit to lead. */
    CATCHING_UP,
    FOLLOWER,
    LEADER
  }

  /**
   * One replica.
   *
   * @param inSync on a leader, the nodes whose replicas are keeping up, itself included
   * @param detail for people: what it is waiting for or lacks. Empty if all is well
   */
  public record OfReplica(
      int log,
      Role role,
      int term,
      int leader,
      long lastIndex,
      long appliedIndex,
      long storedBytes,
      List<Integer> inSync,
      String detail) {}

  /**
   * One lane.
   *
   * @param heat its load as a share of what its broker or its slowest live group's worker can take
   * @param hotKeys in a sealed lane, those that its seal split off or cut, with no rate
   */
  public record OfLane(
      long lane,
      int topic,
      boolean sealed,
      long startOffset,
      long endOffset,
      double messagesPerSecond,
      double bytesPerSecond,
      double heat,
      List<HotKey> hotKeys,
      List<OfCursor> cursors) {
    private OfLane withoutErrors() {
      return new OfLane(
          lane,
          topic,
          sealed,
          startOffset,
          endOffset,
          messagesPerSecond,
          bytesPerSecond,
          heat,
          hotKeys,
          cursors.stream().map(OfCursor::withoutErrors).toList());
    }
  }

  /**
   * What a topic takes of one log.
   *
   * @param quotaBytes the {@code storedBytes} at which the log refuses its writes
   * @param deduplicationLimit the {@code deduplicationBytes} at which it refuses new producers
   */
  public record OfQuota(
      int topic,
      int log,
      long storedBytes,
      long quotaBytes,
      long deduplicationBytes,
      long deduplicationLimit) {}

  public record HotKey(String key, double messagesPerSecond) {}

  /**
   * One group's place in one lane.
   *
   * @param waitingFor the parents that the group has yet to finish
   */
  public record OfCursor(
      int group,
      long lagMessages,
      long lagMillis,
      List<Long> waitingFor,
      List<OfSlice> slices,
      List<OfStuck> stuck,
      List<ParkedSubKey> parked) {
    private OfCursor withoutErrors() {
      return new OfCursor(
          group,
          lagMessages,
          lagMillis,
          waitingFor,
          slices,
          stuck.stream()
              .map(
                  it ->
                      new OfStuck(
                          it.failure.withoutText(), it.replayed, it.worker, it.millis, it.passed))
              .toList(),
          parked.stream().map(it -> it.withError(Failure.withoutText(it.error()))).toList());
    }
  }

  /**
   * A message that its slice waits for, since the handler keeps throwing on it.
   *
   * @param failure with the counted attempts of all workers together
   * @param replayed whether it is a dead letter, whose offset is its number
   * @param millis how long this leader has known of it
   * @param passed whether its lane's children go on without it
   */
  public record OfStuck(
      Failure failure, boolean replayed, long worker, long millis, boolean passed) {}

  /** One slice. Its {@code worker} is 0 if it has none. */
  public record OfSlice(Range range, long offset, long worker) {}

  /** A worker that is connected to this node. */
  public record OfWorker(
      int group,
      long worker,
      String name,
      boolean taking,
      HandlerHealth health,
      double busy,
      long costNanos) {}

  /** How often something has happened since the node started. */
  public record Count(String name, long value) {
    /** Counts of frames are named {@code frames.PATH.KIND}. */
    public static final String FRAMES = "frames.";

    /**
     * Sampled messages are counted as {@code traces.KEYS.BOUND.count}, and their microseconds in a
     * {@link Stage} as {@code traces.KEYS.BOUND.STAGE}. The keys are {@code split} or {@code
     * other}. The bound is the highest of {@link #TRACE_MILLIS} that their whole time reached.
     */
    public static final String TRACES = "traces.";

    public static final List<Integer> TRACE_MILLIS = List.of(0, 20, 30, 40, 50, 100, 500);

    /**
     * Durations are counted in buckets that end here, as {@code name.0}, {@code name.1} and so on.
     * Their sum is {@code name.micros}.
     */
    public static final List<Integer> BUCKET_MILLIS =
        List.of(1, 2, 5, 10, 25, 50, 100, 250, 1_000, 5_000);

    /** The bucket that has no end. */
    public static final int LAST_BUCKET = BUCKET_MILLIS.size();
  }
}
