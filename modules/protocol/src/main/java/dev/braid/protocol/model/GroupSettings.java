package dev.braid.protocol.model;

import dev.braid.protocol.codec.Since;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Where a group starts, and how it treats lineage.
 *
 * @param startMillis {@link #BEGINNING}, {@link #END}, or a time of day, since 1970. The group gets
 *     every message that was sent since then, or has that timestamp or a later one. It may get
 *     earlier ones too: those of a few milliseconds as a rule, and more if a clock is wrong or the
 *     cluster has been down since. A time in the future means the end.
 * @param strict if false, a child waits only for its own range of each parent. In simulation,
 *     lane-mates behind a hot key's backlog then waited 4 ms, and not 4 to 5 s. Relaxing is off
 *     because strict is the stronger promise, and a group that keeps up pays little for it. Turn it
 *     on for a group that is often behind, and whose keys do not depend on each other. See
 *     journal/strict-or-relaxed.md
 * @param ageMillis if above 0, it starts that long ago instead: see {@link #withAge}
 */
public record GroupSettings(long startMillis, boolean strict, @Since(3) long ageMillis) {
  public static final long BEGINNING = 0;
  public static final long END = -1;
  public static final GroupSettings DEFAULT = new GroupSettings(BEGINNING, true);

  public GroupSettings {
    if (startMillis < END) {
      throw new IllegalArgumentException("a group cannot start before 1970");
    } else if (ageMillis < 0 || (ageMillis > 0 && startMillis != BEGINNING)) {
      throw new IllegalArgumentException(
          "a group starts at a time, or at an age that is not negative");
    }
  }

  public GroupSettings(long startMillis, boolean strict) {
    this(startMillis, strict, 0);
  }

  /**
   * Starts with the messages that were sent in the last {@code age}, whatever any wall clock shows.
   * It goes back a tenth further, since clocks differ in speed, and time in which the cluster was
   * down does not count.
   */
  public GroupSettings withAge(Duration age) {
    long millis = age.isNegative() ? -1 : Math.max(1, TimeUnit.MILLISECONDS.convert(age));
    return new GroupSettings(BEGINNING, strict, millis);
  }

  public GroupSettings withStrict(boolean value) {
    return new GroupSettings(startMillis, value, ageMillis);
  }
}
