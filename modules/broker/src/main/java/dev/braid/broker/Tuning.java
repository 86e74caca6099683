package dev.braid.broker;

/**
 * Limits and paces. The defaults are meant for all traffic; the simulator shrinks them.
 *
 * @param logsPerNode how many logs each node should lead
 * @param commitPaceNanos the least time between a busy log's entries, which trades latency for CPU
 * @param laneMessagesPerSecond with {@code laneBytesPerSecond}, the most that one lane may ask of
 *     its broker
 * @param mergeQuietMillis how long lanes must be quiet before they merge
 * @param producerWindowMillis how long a lane remembers a silent producer
 * @param replaceAfterMillis how long a node may be down before its replicas are replaced
 * @param diskReserveBytes free space that is kept for progress, seals and votes
 */
public record Tuning(
    int logsPerNode,
    long commitPaceNanos,
    long laneMessagesPerSecond,
    long laneBytesPerSecond,
    long mergeQuietMillis,
    long producerWindowMillis,
    long replaceAfterMillis,
    long diskReserveBytes) {
  /** Ten years, which stands for never. Far longer would overflow as nanoseconds. */
  private static final long LONGEST_MILLIS = 3_650 * 86_400_000L;

  public Tuning {
    mergeQuietMillis = Math.min(mergeQuietMillis, LONGEST_MILLIS);
    producerWindowMillis = Math.min(producerWindowMillis, LONGEST_MILLIS);
    replaceAfterMillis = Math.min(replaceAfterMillis, LONGEST_MILLIS);
  }

  public static final Tuning DEFAULT =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, 256 << 20);

  /** Of logs of lanes, while no node is missing. */
  public int replicasPerNode() {
    return 3 * logsPerNode;
  }

  public Tuning withLaneMessagesPerSecond(long rate) {
    return new Tuning(
        logsPerNode,
        commitPaceNanos,
        rate,
        laneBytesPerSecond,
        mergeQuietMillis,
        producerWindowMillis,
        replaceAfterMillis,
        diskReserveBytes);
  }

  /**
   * With at least the reserve that a full disk needs in order to rewrite a segment of this size.
   */
  public Tuning withReserveFor(int segmentBytes) {
    return new Tuning(
        logsPerNode,
        commitPaceNanos,
        laneMessagesPerSecond,
        laneBytesPerSecond,
        mergeQuietMillis,
        producerWindowMillis,
        replaceAfterMillis,
        Math.max(diskReserveBytes, 2L * segmentBytes));
  }
}
