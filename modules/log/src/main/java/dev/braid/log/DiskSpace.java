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

  /** The largest entry that may use the last of the reserve. Every command is smaller. */
  public long smallEntryBytes() {
    return reserveBytes / 64;
  }

  /** How much a follower may write to catch up, if its log cannot commit without it. */
  public long borrowableBytes() {
    return Math.max(0, freeBytes - reserveBytes * 3 / 8);
  }
}
