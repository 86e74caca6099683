package dev.braid.console;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A question for the broker's loop. However many ask it, at most one is ever in the loop's queue.
 */
final class Errand<T> {
  private static final long PATIENCE_SECONDS = 2;

  private final Supplier<CompletableFuture<T>> question;
  private CompletableFuture<T> latest;

  Errand(Supplier<CompletableFuture<T>> question) {
    this.question = question;
  }

  /** Empty if the loop is stuck. */
  Optional<T> run() {
    return Optional.ofNullable(
        pending().copy().completeOnTimeout(null, PATIENCE_SECONDS, TimeUnit.SECONDS).join());
  }

  private synchronized CompletableFuture<T> pending() {
    if (latest == null || latest.isDone()) {
      latest = question.get();
    }
    return latest;
  }
}
