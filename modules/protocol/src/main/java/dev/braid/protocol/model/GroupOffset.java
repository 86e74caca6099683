package dev.braid.protocol.model;

/**
 * A group's place in one partition.
 *
 * @param grant it changes with each commit, so a commit that names an older one is late
 * @param offset that of the next message to read; or {@link #NONE}
 * @param note whatever its reader committed with it
 */
public record GroupOffset(long lane, long grant, long offset, String note) {
  public static final long NONE = -1;
  public static final int NOTE_CHARACTERS = 256;

  /**
   * The start of a group that has no place in a partition until it commits one. It is a time before
   * any message, so the group holds retention as one that starts at the beginning does.
   */
  public static final long UNPLACED_START = 1;
}
