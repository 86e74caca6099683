package dev.braid.client;

import dev.braid.net.ClientThreads;
import dev.braid.protocol.port.Loop;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Rules for the calls that keep an application's thread waiting. */
final class Waits {
  /** As good as for ever, and yet safe to add to a clock. */
  private static final Duration LONGEST = Duration.ofDays(100 * 365);

  private Waits() {}

  static long nanos(Duration limit) {
    return (limit.compareTo(LONGEST) < 0 ? limit : LONGEST).toNanos();
  }

  /** Callbacks run on loops, and one that waited would stop all the clients of its own. */
  static boolean isInCallback(Loop loop) {
    return loop.isCurrentThread() || ClientThreads.isCurrentThread();
  }

  /** False if the time ran out, the thread was interrupted, or it is in a callback. */
  static boolean await(Object heldLock, Loop loop, BooleanSupplier condition, long timeoutNanos) {
    try {
      for (long start = loop.nanos(); !condition.getAsBoolean(); ) {
        long left = timeoutNanos - (loop.nanos() - start);
        if (left <= 0 || isInCallback(loop)) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(heldLock, left);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** False if the time ran out, or the thread was interrupted, which it then still is. */
  static boolean await(Future<?> future, long timeoutNanos) {
    try {
      future.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException ended) {
      // The future tells which.
    }
    return future.isDone();
  }

  static void requireOff(Loop loop, String call) {
    if (isInCallback(loop)) {
      throw new IllegalStateException(call + " could wait for ever in a callback");
    }
  }
}
