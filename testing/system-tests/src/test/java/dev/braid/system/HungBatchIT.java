package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Three workers outlast one message that hangs its handler, as the guarantees say.
 *
 * <p>A batch that times out is not reported as a failure of any message, but its worker must count
 * among those that the message has hung. Otherwise the message takes both of the others.
 */
@Tag("slow")
class HungBatchIT {
  private static final int OTHERS = 100;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Set<String> booked = ConcurrentHashMap.newKeySet();
  private final AtomicInteger hung = new AtomicInteger();
  private final CountDownLatch over = new CountDownLatch(1);

  @Test
  void threeWorkersOfBatchesOutlastAHungMessage() {
    hangOneMessage(WorkerOptions.DEFAULT);
  }

  /** The control. */
  @Test
  void soDoThreeThatTakeOneMessageAtATime() {
    hangOneMessage(WorkerOptions.DEFAULT.withMaxBatch(1));
  }

  private void hangOneMessage(WorkerOptions options) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    Producer producer = cluster.braid.producer("pay");
    try {
      for (int i = 0; i < 3; i++) {
        WorkerOptions impatient = options.withHandlerTimeout(Duration.ofSeconds(2));
        cluster.braid.batchWorker("pay", "ledger", impatient, this::book).ready().join();
      }
      // Until the handler's cost is known, and a batch may hold several messages.
      send(producer, "before", 1_000);
      Wait.until(() -> assertThat(booked.size()).isEqualTo(1_000));
      send(producer, "beside", 200);
      Wait.until(() -> assertThat(hung.get()).isGreaterThanOrEqualTo(2));
      Wait.millis(8_000);

      send(producer, "after", OTHERS);
      Wait.until(
          () ->
              assertThat(booked.stream().filter(it -> it.startsWith("after")).count())
                  .as("other merchants' orders, with %d of 3 workers hung", hung.get())
                  .isEqualTo(OTHERS));
    } finally {
      over.countDown();
    }
  }

  private static void send(Producer producer, String prefix, int orders) {
    for (int i = 0; i < orders; i++) {
      var _ = producer.send(Message.of("shop-" + i, prefix + "-" + i, new byte[8]));
    }
    producer.flush();
  }

  private void book(List<Delivery> batch) throws InterruptedException {
    if (batch.stream().anyMatch(it -> it.message().subKey().equals("beside-100"))) {
      hung.incrementAndGet();
      over.await();
    }
    batch.forEach(it -> booked.add(it.message().subKey()));
  }
}
