package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The Javadoc's {@code untilSaved} outlasts an outage: once that is over, sends succeed.
 *
 * <p>Trigger: one thread goes on sending, about 5,000 events a second over 10 orders, while the
 * node is frozen for longer than the deadline. The buffer never fills. A {@code send} that throws
 * "is a failed send like any other", and so is given to {@code untilSaved} too.
 */
@Tag("slow")
class SendBesideAResendIT {
  private static final int ORDERS = 10;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The longer deadline outlasts the outage, and is the control. */
  @ParameterizedTest(name = "a deadline of {0} s")
  @ValueSource(ints = {60, 3})
  void everyOrderGoesOnAfterTheOutage(int deadlineSeconds) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    ProducerOptions options =
        ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(deadlineSeconds));
    try (Producer producer = cluster.braid.producer("payments", options)) {
      send(producer, 0).join();
      List<CompletableFuture<MessageId>> sends = new ArrayList<>();
      cluster.processes.node(1).pause();
      long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(8);
      while (System.nanoTime() < end) {
        IntStream.range(0, ORDERS).forEach(order -> sends.add(send(producer, order)));
        Wait.millis(2);
      }
      cluster.processes.node(1).resume();
      Wait.until(() -> assertThat(sends.stream().allMatch(CompletableFuture::isDone)).isTrue());

      long failed = sends.stream().filter(CompletableFuture::isCompletedExceptionally).count();
      assertThat(
              IntStream.range(0, ORDERS)
                  .filter(order -> send(producer, order).exceptionally(_ -> null).join() == null)
                  .boxed())
          .as("orders that are refused after the outage; %d of %d failed", failed, sends.size())
          .isEmpty();
    }
  }

  private static CompletableFuture<MessageId> send(Producer producer, int order) {
    CompletableFuture<MessageId> sent;
    try {
      sent = producer.send(Message.of("merchant", "order-" + order, new byte[10]));
    } catch (SendException refused) {
      sent = CompletableFuture.failedFuture(refused);
    }
    return Resends.untilSaved(producer, sent, () -> {});
  }
}
