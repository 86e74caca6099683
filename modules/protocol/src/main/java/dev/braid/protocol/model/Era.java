package dev.braid.protocol.model;

/**
 * A log's time never goes back. When the clocks have gone back too far for it to wait for them, it
 * goes forward instead, to the next era. So a log's time is an era, above 48 bits of the time of
 * day. In era 0, which most clusters never leave, it is the time of day.
 */
public final class Era {
  public static final int LAST = Short.MAX_VALUE;

  private static final int SHIFT = 48;
  private static final long TIME_OF_DAY = (1L << SHIFT) - 1;

  private Era() {}

  public static int of(long logMillis) {
    return (int) (logMillis >> SHIFT);
  }

  /** Milliseconds since 1970. */
  public static long timeOfDay(long logMillis) {
    return logMillis & TIME_OF_DAY;
  }

  public static long logMillis(int era, long timeOfDay) {
    return (long) era << SHIFT | Math.max(0, Math.min(timeOfDay, TIME_OF_DAY));
  }
}
