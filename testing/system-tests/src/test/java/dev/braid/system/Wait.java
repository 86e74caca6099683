package dev.braid.system;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** These tests assert safety and progress, never speed, so they are all equally patient. */
final class Wait {
  static final Duration LIMIT = Duration.ofSeconds(90);

  private Wait() {}

  /** Repeats an assertion until it holds, or fails with its last complaint. */
  static void until(Runnable assertion) {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    while (true) {
      try {
        assertion.run();
        return;
      } catch (AssertionError notYet) {
        if (System.nanoTime() - deadline > 0) {
          throw notYet;
        }
        millis(100);
      }
    }
  }

  /** The first reading of which the assertion holds. A second reading could differ again. */
  static <T> T reading(Supplier<T> read, Consumer<T> assertion) {
    AtomicReference<T> last = new AtomicReference<>();
    until(
        () -> {
          last.set(read.get());
          assertion.accept(last.get());
        });
    return last.get();
  }

  /** The first answer that is not this one. Unlike {@link #until}, it excuses no failure. */
  static <T> T untilNot(T early, Supplier<T> ask) {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    T answer = ask.get();
    while (answer.equals(early) && System.nanoTime() - deadline < 0) {
      millis(100);
      answer = ask.get();
    }
    return answer;
  }

  static void millis(long millis) {
    long end = System.nanoTime() + Duration.ofMillis(millis).toNanos();
    while (System.nanoTime() - end < 0) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }
}
