package dev.braid.bench.history;

import java.util.Locale;
import java.util.concurrent.locks.LockSupport;

/** Every time in a run is in nanoseconds from the end of the warm-up, and so negative before it. */
public final class Time {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000 * MILLISECOND;

  /** Later than anything, and safe to add to. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  private Time() {}

  public static long ofSeconds(double seconds) {
    return Math.round(seconds * SECOND);
  }

  public static double seconds(long nanos) {
    return (double) nanos / SECOND;
  }

  public static String show(long nanos) {
    return String.format(Locale.ROOT, "%.6f s", seconds(nanos));
  }

  public static void sleep(long nanos) {
    long until = System.nanoTime() + nanos;
    for (long left = nanos; left > 0; left = until - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }
}
