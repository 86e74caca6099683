package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A producer's retry never creates a second copy, and a duplicate carries its original ID.
 *
 * <p>Trigger: a node is frozen for longer than a send's deadline, so the outcome is unknown, and
 * the application retries as {@link Producer} says is safe.
 *
 * <p>Under a second ID, a ledger that drops duplicates by ID would book it twice.
 */
@Tag("slow")
class RetryAfterUnknownIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The longer deadline outlasts the outage, and is the control. */
  @ParameterizedTest(name = "a deadline of {0} s")
  @ValueSource(ints = {60, 5})
  void aRetryStoresNoSecondCopyUnderAnotherId(int deadlineSeconds) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    long lane = cluster.admin.cluster().lanes().getFirst().id();
    ProducerOptions options =
        ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(deadlineSeconds));
    try (Producer producer = cluster.braid.producer("payments", options)) {
      sendUntilSaved(producer, "authorised").join();
      cluster.processes.node(1).pause();
      CompletableFuture<MessageId> sent = sendUntilSaved(producer, "captured");
      Wait.millis(7_000);
      cluster.processes.node(1).resume();
      sent.join();
    }
    assertThat(
            cluster.admin.readLane(lane, Range.ALL, 0).deliveries().stream()
                .map(it -> it.id().counter() + " " + new String(it.message().value(), UTF_8)))
        .as("the stored messages, each with the counter of its ID")
        .hasSize(2);
  }

  private static CompletableFuture<MessageId> sendUntilSaved(Producer producer, String event) {
    return Resends.untilSaved(producer, Message.of("merchant", "order", event.getBytes(UTF_8)));
  }
}
