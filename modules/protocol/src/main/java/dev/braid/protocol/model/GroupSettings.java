package dev.braid.protocol.model;

/**
 * Where a group starts, and how it treats lineage.
 *
 * @param startMillis {@link #BEGINNING}, {@link #END}, or the timestamp of the first messages to
 *     read. A time in the future means the end. Once the nodes' clocks have gone back by over 30
 *     days, one that is over a day ahead of them is refused.
 * @param strict if false, a child waits only for its own range of each parent. In simulation,
 *     lane-mates behind a hot key's backlog then waited 4 ms, and not 4 to 5 s. Relaxing is off
 *     because strict is the stronger promise, and a group that keeps up pays little for it. Turn it
 *     on for a group that is often behind, and whose keys do not depend on each other. See
 *     journal/strict-or-relaxed.md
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
