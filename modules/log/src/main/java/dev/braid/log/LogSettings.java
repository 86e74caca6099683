package dev.braid.log;

/**
 * The limits of a replica.
 *
 * @param segmentBytes the size at which a leader closes a segment
 * @param tailEntries the most entries between checkpoints. Only tests change it: it must be the
 *     same on every node, for the life of a log
 * @param cacheBytes how much of the applied log a leader keeps in memory, for workers and slow
 *     followers
 * @param copyBytesPerSecond the rate at which a replica copies files from a peer
 * @param scrubBytesPerSecond the rate at which closed segments are reread for damage
 * @param trustDisk skip the wait after a restart; only for disks that are never restored from
 *     copies
 */
public record LogSettings(
    int segmentBytes,
    int tailEntries,
    int cacheBytes,
    long copyBytesPerSecond,
    long scrubBytesPerSecond,
    boolean trustDisk) {
  public static final LogSettings DEFAULT =
      new LogSettings(64 << 20, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  /** Offsets in a segment are ints, and the last entry may extend past the segment size. */
  private static final int MAX_SEGMENT_BYTES = 1 << 30;

  public LogSettings {
    if (segmentBytes > MAX_SEGMENT_BYTES) {
      throw new IllegalArgumentException("segment-bytes must be 1GiB or less");
    }
  }
}
