package dev.braid.log;

/**
 * The limits of a replica.
 *
 * @param segmentBytes the size at which a leader closes a segment
 * @param tailEntries the most entries between checkpoints. Only tests change it: it must be the
 *     same on every node, for the life of a log
 * @param cacheBytes how much of the applied log a leader keeps in memory, for workers and slow
 *     followers
 * @param copyBytesPerSecond the most that a replica copies from its peers. With no limit, it copies
 *     as fast as it can without delaying commits
 * @param scrubBytesPerSecond the least pace at which closed segments are reread for damage
 * @param trustDisk lets a restarted replica vote without waiting for its peers' word, so its log
 *     goes on even if another replica is down. That gain has not been measured. It is off because a
 *     disk cannot tell that it was restored from a copy, and trusting one can lose messages. Turn
 *     it on only where disks are never restored or cloned. See journal/restarted-replicas.md
 * @param compressAfterMillis how long a closed segment stays as it was written, so that a follower
 *     can catch up from its entries, and a group can read it from the page cache
 */
public record LogSettings(
    int segmentBytes,
    int tailEntries,
    int cacheBytes,
    long copyBytesPerSecond,
    long scrubBytesPerSecond,
    boolean trustDisk,
    long compressAfterMillis) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  public static final LogSettings DEFAULT =
      new LogSettings(64 << 20, 32_768, 4 << 20, NO_LIMIT, 4 << 20, false);

  private static final long USUAL_PACE = 100 << 20;
  private static final long USUAL_COMPRESS_AFTER_MILLIS = 60_000;

  /** Places in a segment are ints, and its last entry may run some way past its size. */
  private static final int MOST_SEGMENT_BYTES = 1 << 30;

  public LogSettings {
    if (segmentBytes > MOST_SEGMENT_BYTES) {
      throw new IllegalArgumentException("segment-bytes must be 1GiB or less");
    }
  }

  public LogSettings(
      int segmentBytes,
      int tailEntries,
      int cacheBytes,
      long copyBytesPerSecond,
      long scrubBytesPerSecond,
      boolean trustDisk) {
    this(
        segmentBytes,
        tailEntries,
        cacheBytes,
        copyBytesPerSecond,
        scrubBytesPerSecond,
        trustDisk,
        USUAL_COMPRESS_AFTER_MILLIS);
  }

  public LogSettings compressingAfter(long millis) {
    return new LogSettings(
        segmentBytes,
        tailEntries,
        cacheBytes,
        copyBytesPerSecond,
        scrubBytesPerSecond,
        trustDisk,
        millis);
  }

  /** What compactions and catch-ups take a share of. Unlike copies, they keep a fixed pace. */
  public long paceBytesPerSecond() {
    return copyBytesPerSecond == NO_LIMIT ? USUAL_PACE : copyBytesPerSecond;
  }
}
