package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An application's health check asks {@code worker.stopped().isDone()} again and again. */
class PolledWorkerTest {
  @Test
  void pollingKeepsABoundedNumberOfFuturesAndEndsNoOtherWait() {
    try (Braid braid =
        Braid.builder()
            .seeds(Address.parseAll("127.0.0.1:1"))
            .timeout(Duration.ofHours(1))
            .build()) {
      Worker worker = braid.worker("pay", "ledger", delivery -> {});
      var polled =
          Stream.generate(() -> new WeakReference<>(worker.stopped())).limit(10_000).toList();
      var cancelled = new WeakReference<>(worker.stopped());
      cancelled.get().cancel(false);
      var awaited = CompletableFuture.anyOf(worker.stopped(), new CompletableFuture<>());
      worker.stopped().cancel(false);

      System.gc();

      assertThat(polled.stream().map(WeakReference::get).distinct().count())
          .isLessThanOrEqualTo(1_024);
      assertThat(cancelled.refersTo(null)).as("collected").isTrue();
      worker.abort();
      assertThat(awaited).succeedsWithin(Duration.ofMinutes(1));
    }
  }
}
