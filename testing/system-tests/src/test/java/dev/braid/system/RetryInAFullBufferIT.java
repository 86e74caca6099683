package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The retry in {@link Producer}'s Javadoc must work when an outage has filled the buffer: "a failed
 * message keeps its room during its callback".
 */
@Tag("slow")
class RetryInAFullBufferIT {
  private static final int ORDERS = 10;
  private static final int EVENTS = 200_000;
  private static final Duration DEADLINE = Duration.ofSeconds(8);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Producer producer;

  @Test
  void aNewProducerSavesEverything() {
    sendThroughAnOutage(1, ProducerOptions.DEFAULT);
  }

  @Test
  void anOlderProducerSavesEverything() {
    sendThroughAnOutage(20_000, ProducerOptions.DEFAULT);
  }

  /** The control. */
  @Test
  void aProducerWhoseBufferNeverFillsSavesEverything() {
    sendThroughAnOutage(1, ProducerOptions.DEFAULT.withBufferBytes(64 << 20));
  }

  private void sendThroughAnOutage(int sendsBefore, ProducerOptions options) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    producer = cluster.braid.producer("pay", options.withDeadline(DEADLINE));
    for (int i = 0; i < sendsBefore; i++) {
      var unused = Resends.untilSaved(producer, event("earlier", i));
    }
    producer.flush();

    cluster.processes.kill();
    CompletableFuture<Void> outage =
        CompletableFuture.runAsync(
            () -> {
              Wait.millis(DEADLINE.toMillis() + 2_000);
              cluster.processes.start();
            });
    long giveUpAt = System.nanoTime() + 4 * DEADLINE.toNanos();
    List<CompletableFuture<MessageId>> sends = new ArrayList<>();
    for (int i = 0; i < EVENTS; i++) {
      sends.add(sendOrFail(event("order-" + i % ORDERS, i), giveUpAt));
    }
    outage.join();

    Map<String, Integer> failures = new TreeMap<>();
    for (CompletableFuture<MessageId> send : sends) {
      Throwable failure = send.handle((id, e) -> e).join();
      if (failure != null) {
        failures.merge(failure.getMessage(), 1, Integer::sum);
      }
    }
    assertThat(failures).isEmpty();
  }

  /** A new send is refused while its sub-key's failures are being reported, and is sent again. */
  private CompletableFuture<MessageId> sendOrFail(Message message, long giveUpAt) {
    for (SendException refused = null; ; Wait.millis(10)) {
      try {
        var sent = refused == null ? producer.send(message) : producer.resend(refused);
        return Resends.untilSaved(producer, sent, () -> {});
      } catch (SendException again) {
        refused = again;
        if (System.nanoTime() - giveUpAt > 0) {
          return CompletableFuture.failedFuture(refused);
        }
      }
    }
  }

  private static Message event(String order, int number) {
    return Message.of("shop", order, ByteBuffer.allocate(40).putInt(number).array());
  }
}
