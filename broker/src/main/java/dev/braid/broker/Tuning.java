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
  public static final Tuning DEFAULT =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, 256 << 20);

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
