package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** "Only its sub-key waits" for a failing message, even one that is larger than the buffer. */
@Tag("slow")
class FailingOverTheBufferIT {
  private static final int BUFFER_BYTES = 512 << 10;
  private static final int ORDERS = 400;
  private static final long LATE_NANOS = Duration.ofSeconds(1).toNanos();

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void oneThatIsLargerThanTheBufferDelaysNoOtherKey() {
    run(600_000);
  }

  @Test
  void controlOneThatFits() {
    run(400_000);
  }

  private void run(int failingBytes) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 4, TopicSettings.DEFAULT.withSplitting(false));
    Map<String, Long> sentAt = new ConcurrentHashMap<>();
    Map<String, Long> waits = new ConcurrentHashMap<>();
    try (Producer producer = cluster.braid.producer("payments");
        Worker worker =
            cluster.braid.worker(
                "payments",
                "ledger",
                WorkerOptions.DEFAULT.withBufferBytes(BUFFER_BYTES),
                it -> {
                  if (it.message().key().equals("buggy")) {
                    throw new IllegalStateException("it always fails");
                  }
                  String order = it.message().subKey();
                  waits.putIfAbsent(order, System.nanoTime() - sentAt.get(order));
                })) {
      worker.ready().join();
      producer.send(Message.of("buggy", "order", new byte[failingBytes])).join();
      Wait.millis(12_000); // Until its pauses are at their longest.
      for (int i = 0; i < ORDERS; i++) {
        sentAt.put("order-" + i, System.nanoTime());
        producer.send(Message.of("merchant-" + i % 50, "order-" + i, new byte[100])).join();
        Wait.millis(50);
      }
      Wait.until(() -> assertThat(waits).hasSize(ORDERS));
    }
    long late = waits.values().stream().filter(nanos -> nanos > LATE_NANOS).count();
    assertThat(late).as("of %d orders, those over 1 s late", ORDERS).isLessThan(ORDERS / 10);
  }
}
