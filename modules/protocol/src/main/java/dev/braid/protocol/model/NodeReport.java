package dev.braid.protocol.model;

import java.util.List;

/** What one node is doing now: its replicas, and the lanes of the logs that it leads. */
public record NodeReport(
    int node,
    long directoryVersion,
    long freeDiskBytes,
    long clockSkewMillis,
    List<OfReplica> replicas,
    List<OfLane> lanes,
    List<OfQuota> quotas,
    List<OfUsage> usage,
    List<OfWorker> workers,
    List<Count> counts) {
  /** A wall clock that is further than this from the median of the nodes' is reported. */
  public static final long MAX_CLOCK_SKEW_MILLIS = 1_000;

  public enum Role {
    /** The replica is reading its disk. */
    RECOVERING,
    /** The replica has restarted, and is waiting to hear from the other replicas. */
    WAITING,
    /** The replica is behind: it is copying from a peer, or is not yet fit to lead. */
    CATCHING_UP,
    FOLLOWER,
    LEADER
  }

  /**
   * One replica.
   *
   * @param inSync on a leader, the nodes whose replicas are keeping up, itself included
   * @param detail for operators: what the replica is waiting for, if anything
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
      List<OfCursor> cursors) {}

  /**
   * A topic's storage in one log.
   *
   * @param quotaBytes the {@code storedBytes} at which the log refuses its writes
   */
  public record OfQuota(
      int topic, int log, long storedBytes, long quotaBytes, long deduplicationBytes) {}

  /** What a principal uses of a resource, as this node sees it, and the most that it may. */
  public record OfUsage(String principal, Resource resource, long used, long quota) {
    public double ratio() {
      return (double) used / Math.max(1, quota);
    }
  }

  /**
   * One hot key of a lane.
   *
   * @param oneSubKey whether all its sampled messages have the same sub-key
   */
  public record HotKey(String key, double messagesPerSecond, boolean oneSubKey) {}

  /**
   * One group's progress in one lane.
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
      List<ParkedSubKey> parked) {}

  /**
   * A message that blocks its slice, since the handler keeps throwing on it.
   *
   * @param failure with the counted attempts of all workers together
   * @param replayed whether the message is a replayed dead letter, whose offset is then the dead
   *     letter's number
   * @param millis how long this leader has known of it
   */
  public record OfStuck(Failure failure, boolean replayed, long worker, long millis) {}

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

  /** A counter's value since the node started. */
  public record Count(String name, long value) {
    /**
     * The upper bounds of a latency histogram's buckets, named {@code name.0}, {@code name.1} and
     * so on. The sum of the samples is {@code name.micros}.
     */
    public static final List<Integer> BUCKET_MILLIS =
        List.of(1, 2, 5, 10, 25, 50, 100, 250, 1_000, 5_000);

    /** The bucket that has no upper bound. */
    public static final int LAST_BUCKET = BUCKET_MILLIS.size();
  }
}
