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
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message that hangs its handler stops at most half the workers, though one before it throws. */
@Tag("slow")
class HungBehindAFailureIT {
  private static final int OTHERS = 100;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Set<String> booked = ConcurrentHashMap.newKeySet();
  private final AtomicInteger hung = new AtomicInteger();
  private final CountDownLatch over = new CountDownLatch(1);
  private volatile boolean oneThrows;

  /** Those in which none throws are controls. */
  @ParameterizedTest(name = "{0} workers, {1} lanes, batches of {2}, an earlier one throws: {3}")
  @CsvSource({
    "3, 1, 500, true",
    "3, 1, 1, true",
    "6, 1, 500, true",
    "3, 1, 500, false",
    "3, 8, 500, false"
  })
  void otherKeysGoOn(int workers, int lanes, int batch, boolean throwing) {
    oneThrows = throwing;
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", lanes, TopicSettings.DEFAULT.withSplitting(false));
    Producer producer = cluster.braid.producer("pay");
    WorkerOptions options =
        WorkerOptions.DEFAULT.withMaxBatch(batch).withHandlerTimeout(Duration.ofSeconds(2));
    try {
      for (int i = 0; i < workers; i++) {
        cluster.braid.batchWorker("pay", "ledger", options, this::book).ready().join();
      }
      send(producer, "before", 1_000);
      Wait.until(() -> assertThat(booked.size()).isEqualTo(1_000));
      send(producer, "beside", 200);
      Wait.until(() -> assertThat(hung.get()).isGreaterThanOrEqualTo(2));
      Wait.millis(3_000L * workers);

      send(producer, "after", OTHERS);
      Wait.millis(10_000);
      assertThat(booked.stream().filter(it -> it.startsWith("after")).count())
          .as("other merchants' orders, with %d of %d workers hung", hung.get(), workers)
          .isEqualTo(OTHERS);
      assertThat(hung.get()).as("hung, of %d", workers).isLessThanOrEqualTo((workers + 1) / 2);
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
    for (Delivery delivery : batch) {
      String order = delivery.message().subKey();
      if (oneThrows && order.equals("beside-50")) {
        throw new IllegalStateException("no such account");
      } else if (order.equals("beside-100")) {
        hung.incrementAndGet();
        over.await();
      }
    }
    batch.forEach(it -> booked.add(it.message().subKey()));
  }
}
