package dev.braid.api;

/**
 * Where a group starts, and how it treats lineage.
 *
 * @param startMillis {@link #BEGINNING}, {@link #END}, or the time of the first messages to read. A
 *     time in the future means the end.
 * @param strict if false, a child waits only for its own range of each parent
 */
public record GroupSettings(long startMillis, boolean strict) {
  public static final long BEGINNING = 0;
  public static final long END = -1;
  public static final GroupSettings DEFAULT = new GroupSettings(BEGINNING, true);

  public GroupSettings {
    if (startMillis < END) {
      throw new IllegalArgumentException("a group cannot start before 1970");
    }
  }
}
