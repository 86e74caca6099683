package dev.braid.archive.write;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a copier's work again after a failure that may pass, if it has ever started. */
public final class Retries {
  private static final Logger LOG = LoggerFactory.getLogger(Retries.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private Retries() {}

  /** Until an attempt returns, or it is told to stop. An attempt says when it has started. */
  public static void run(
      String what,
      CompletableFuture<Void> stop,
      Predicate<Throwable> mayPass,
      Consumer<Runnable> attempt) {
    AtomicBoolean started = new AtomicBoolean();
    while (!stop.isDone()) {
      try {
        attempt.accept(() -> started.set(true));
        return;
      } catch (RuntimeException thrown) {
        Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        if (!started.get() || !mayPass.test(failure)) {
          throw thrown;
        }
        LOG.warn("not {}, and trying again: {}", what, failure.getMessage());
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
