package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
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

  /** The caller may hold any other lock that the loop needs, such as another producer's monitor. */
  @Test
  void norDoesItOutsideTheMonitor() throws Exception {
    Producer producer = FakeProducers.on(new FakeHost(), ProducerOptions.DEFAULT);
    FutureTask<Producer.Stats> stats = new FutureTask<>(producer::stats);
    Thread caller = new Thread(stats);
    caller.setDaemon(true);
    caller.start();

    assertThat(stats.get(10, TimeUnit.SECONDS).resends()).isZero();
  }
}
