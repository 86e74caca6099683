package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Only a failing message's own sub-key waits for it, also while it is being isolated.
 *
 * <p>If it fails a few times while calls of another merchant are under way, every merchant of the
 * slice waits for as long as those take.
 */
@Tag("slow")
class IsolationPauseIT {
  private static final int ROUNDS = 500;
  private static final long SLOW_MILLIS = 8_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final AtomicLong longestWait = new AtomicLong();
  private final AtomicInteger quick = new AtomicInteger();

  @Test
  void aQuickMerchantDoesNotWaitForASlowOneAfterAThirdHasFailed() {
    sellBesideASlowMerchant(4);
  }

  /** The control. */
  @Test
  void norIfNothingFails() {
    sellBesideASlowMerchant(0);
  }

  private void sellBesideASlowMerchant(int failures) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(1_000);
    cluster.braid.asyncWorker("pay", "ledger", options, it -> book(it, failures)).ready().join();
    Producer producer = cluster.braid.producer("pay");
    producer.send(Message.of("flaky", "order", new byte[8])).join();
    for (int i = 0; i < ROUNDS; i++) {
      var _ = producer.send(Message.of("slow", "order-" + i, new byte[8]));
      producer.send(Message.of("quick", "order-" + i, new byte[8])).join();
      Wait.millis(80);
    }

    Wait.until(() -> assertThat(quick.get()).isGreaterThanOrEqualTo(ROUNDS));
    assertThat(Duration.ofMillis(longestWait.get())).isLessThan(Duration.ofSeconds(3));
  }

  private CompletableFuture<Void> book(Delivery delivery, int failures) {
    String merchant = delivery.message().key();
    if (merchant.equals("slow")) {
      return CompletableFuture.runAsync(
          () -> {}, CompletableFuture.delayedExecutor(SLOW_MILLIS, TimeUnit.MILLISECONDS));
    } else if (merchant.equals("quick")) {
      longestWait.accumulateAndGet(System.currentTimeMillis() - delivery.timeMillis(), Math::max);
      quick.incrementAndGet();
    } else if (delivery.attempt() <= failures) {
      return CompletableFuture.failedFuture(new IllegalStateException("a deadlock"));
    }
    return CompletableFuture.completedFuture(null);
  }
}
