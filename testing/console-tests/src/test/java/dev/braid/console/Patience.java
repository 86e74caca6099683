package dev.braid.console;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits for progress, with a limit that a slow machine does not reach. */
final class Patience {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(200);

  private Patience() {}

  static void until(Runnable assertions) {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    while (true) {
      try {
        assertions.run();
        return;
      } catch (AssertionError notYet) {
        if (System.nanoTime() - deadline > 0) {
          throw notYet;
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }
}
