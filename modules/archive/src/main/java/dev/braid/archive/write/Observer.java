package dev.braid.archive.write;

import dev.braid.client.BraidException;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Gives a keeper a recent observation, or stops it: new messages under old groups and settings
 * would make an archive seem current. They are taken in the background, so that a node which is
 * slow to answer delays no manifest.
 */
final class Observer {
  /** An observation opens a connection to every node. There is one for each of a copier's ticks. */
  private static final Duration PAUSE = Duration.ofMillis(900);

  /** Longer than two observations take while a node is silent. */
  private static final Duration OLDEST = Duration.ofSeconds(5);

  private record Taken(Observation observation, long beganNanos) {}

  private final Supplier<Optional<Observation>> source;
  private final Executor background;
  private final LongSupplier nanos;
  private CompletableFuture<?> renewing = CompletableFuture.completedFuture(null);
  private long renewAt;
  private volatile Taken last;

  Observer(Supplier<Optional<Observation>> source, Executor background, LongSupplier nanos) {
    this.source = source;
    this.background = background;
    this.nanos = nanos;
    this.renewAt = nanos.getAsLong();
  }

  /** If the last is too old it waits for another, and throws if that cannot be taken. */
  Observation recent() {
    if (isOld()) {
      renewing.join();
    }
    if (isOld()) {
      renewAt = nanos.getAsLong() + PAUSE.toNanos();
      renew();
    } else if (renewing.isDone() && nanos.getAsLong() - renewAt >= 0) {
      renewAt = nanos.getAsLong() + PAUSE.toNanos();
      // A failure that lasts is met again above, and thrown.
      renewing = CompletableFuture.runAsync(this::renew, background).exceptionally(_ -> null);
    }
    return last.observation();
  }

  private boolean isOld() {
    return last == null || nanos.getAsLong() - last.beganNanos() > OLDEST.toNanos();
  }

  private void renew() {
    long began = nanos.getAsLong();
    Optional<Observation> taken;
    try {
      taken = source.get();
    } catch (RuntimeException e) {
      throw unavailable(e.getMessage());
    }
    last =
        new Taken(
            taken.orElseThrow(() -> unavailable("the node that answered has no such topic")),
            began);
  }

  /** Whatever the cause, since the next attempt's opening finds out if it may pass. */
  private static BraidException unavailable(String why) {
    return new BraidException(
        new Problem(
            Problem.Code.UNAVAILABLE, "the topic's groups and settings cannot be read: " + why));
  }
}
