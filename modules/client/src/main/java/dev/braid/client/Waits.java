package dev.braid.client;

import dev.braid.protocol.port.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Rules for the calls that keep an application's thread waiting. */
final class Waits {
  /** Effectively infinite, but adding it to a clock cannot overflow. */
  private static final Duration LONGEST = Duration.ofDays(100 * 365);

  private Waits() {}

  static long nanos(Duration limit) {
    return (limit.compareTo(LONGEST) < 0 ? limit : LONGEST).toNanos();
  }

  /**
   * Waits on a monitor that the caller holds. False if the time ran out, the thread was
   * interrupted, or it is the loop, which is being waited for.
   */
  static boolean await(Object monitor, Loop loop, BooleanSupplier condition, long timeoutNanos) {
    try {
      for (long start = loop.nanos(); !condition.getAsBoolean(); ) {
        long left = timeoutNanos - (loop.nanos() - start);
        if (left <= 0 || loop.isCurrentThread()) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(monitor, left);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Callbacks run on the loop, so one that waited for the loop would stop all its clients. */
  static void requireOff(Loop loop, String call) {
    if (loop.isCurrentThread()) {
      throw new IllegalStateException(call + " would wait for ever in a callback");
    }
  }
}
