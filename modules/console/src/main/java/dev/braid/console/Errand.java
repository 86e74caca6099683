package dev.braid.console;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * A question for the broker's loop. However many ask it, at most one is ever in the loop's queue.
 */
final class Errand<T> {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Asked<T>(CompletableFuture<T> answer, long dueAt) {}

  private final Supplier<CompletableFuture<T>> question;
  private Asked<T> latest;

  Errand(Supplier<CompletableFuture<T>> question) {
    this.question = question;
  }

  /** Empty if the loop is stuck. Once that is known, nobody waits to learn it again. */
  Optional<T> run() {
    Asked<T> asked = pending();
    try {
      return Optional.ofNullable(
          asked.answer.get(asked.dueAt - System.nanoTime(), TimeUnit.NANOSECONDS));
    } catch (TimeoutException stuck) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    }
  }

  private synchronized Asked<T> pending() {
    if (latest == null || latest.answer.isDone()) {
      latest = new Asked<>(question.get(), System.nanoTime() + PATIENCE_NANOS);
    }
    return latest;
  }
}
