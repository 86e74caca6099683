package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Address;
import java.lang.ref.WeakReference;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An application's health check asks {@code worker.stopped().isDone()} again and again. */
class PolledWorkerTest {
  @Test
  @KnownBug("polled-futures-are-kept")
  void aFutureThatNobodyWaitsForIsNotKept() {
    try (Braid braid =
        Braid.builder()
            .seeds(Address.parseAll("127.0.0.1:1"))
            .timeout(Duration.ofHours(1))
            .build()) {
      Worker worker = braid.worker("pay", "ledger", delivery -> {});
      var polled = new WeakReference<>(worker.stopped());

      System.gc();

      assertThat(polled.refersTo(null)).as("collected").isTrue();
    }
  }
}
