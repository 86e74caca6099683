package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A failure is not retriable "if the producer has stopped, the topic is gone, [or] the right to
 * write is denied", so a loop that resends while it is retriable ends.
 *
 * <p>Trigger: the topic is missing or deleted, and the application sends a second event of an order
 * whose first has failed.
 */
@Tag("slow")
class RetriableForEverIT {
  private static final int MOST_ATTEMPTS = 1_000_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The second event being of another order is the control. */
  @ParameterizedTest(name = "the topic is {0}, and the second event is of {1}")
  @CsvSource({"missing, order-2", "deleted, order-2", "missing, order-1", "deleted, order-1"})
  void aLoopThatResendsWhileItMayEnds(String topic, String second) {
    cluster.start(1, Map.of());
    if (topic.equals("deleted")) {
      cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    }
    try (Producer producer = cluster.braid.producer("payments")) {
      if (topic.equals("deleted")) {
        producer.send(event("order-0")).join();
        cluster.admin.deleteTopic("payments");
      }
      assertThat(attemptsAt(producer, "order-1")).isEqualTo(1);

      assertThat(attemptsAt(producer, second)).as("attempts at the second event").isLessThan(10);
    }
  }

  private static int attemptsAt(Producer producer, String order) {
    int attempts = 1;
    for (SendException failure = failureOf(() -> producer.send(event(order)));
        failure != null && failure.isRetriable() && attempts < MOST_ATTEMPTS;
        attempts++) {
      SendException last = failure;
      failure = failureOf(() -> producer.resend(last));
    }
    return attempts;
  }

  /** Null if it is saved. One that is thrown "is a failed send like any other". */
  private static SendException failureOf(Supplier<CompletableFuture<?>> send) {
    try {
      send.get().join();
      return null;
    } catch (SendException refused) {
      return refused;
    } catch (CompletionException failed) {
      return (SendException) failed.getCause();
    }
  }

  private static Message event(String order) {
    return Message.of("merchant", order, new byte[1]);
  }
}
