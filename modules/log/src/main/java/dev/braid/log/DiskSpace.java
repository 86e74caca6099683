package dev.braid.log;

/**
 * The free space on a replica's disk.
 *
 * @param reserveBytes what must stay free of messages, so that the log can still commit the
 *     progress, trims and deletes that free space
 */
public record DiskSpace(long freeBytes, long reserveBytes) {
  public static final DiskSpace UNKNOWN = new DiskSpace(0, 0);

  public boolean isFull() {
    return freeBytes < reserveBytes;
  }

  /** How much can be written without touching the reserve. */
  public long availableBytes() {
    return Math.max(0, freeBytes - reserveBytes);
  }

  /**
   * How much a voter may write in order to catch up, if its log can commit nothing without it. By
   * default that is room for two segments, and leaves room to rewrite one.
   */
  public long borrowableBytes() {
    return Math.max(0, freeBytes - reserveBytes * 3 / 8);
  }
}
