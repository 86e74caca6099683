package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The documented retry holds the producer's monitor, which its loop needs for every answer. */
class ProducerMonitorTest {
  /** Nothing runs the fake loop, just as if it were waiting for the monitor. */
  @Test
  void statsDoesNotWaitForTheLoopUnderTheMonitor() throws Exception {
    Producer producer = FakeProducers.on(new FakeHost(), ProducerOptions.DEFAULT);
    CompletableFuture<Producer.Stats> stats =
        CompletableFuture.supplyAsync(
            () -> {
              synchronized (producer) {
                return producer.stats();
              }
            });

    assertThat(stats.get(10, TimeUnit.SECONDS).resends()).isZero();
  }
}
