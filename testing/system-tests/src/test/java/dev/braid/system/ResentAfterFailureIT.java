package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage outlasts the deadline, and the application sends each failed message again. */
@Tag("slow")
class ResentAfterFailureIT {
  private static final List<String> EVENTS = List.of("authorised", "captured", "refunded");

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The longer deadline outlasts the outage, and is the control. */
  @ParameterizedTest(name = "a deadline of {0} s")
  @ValueSource(ints = {10, 60})
  void anOrdersEventsAreStoredInOrder(int deadlineSeconds) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    long lane = cluster.admin.cluster().lanes().getFirst().id();
    ProducerOptions options =
        ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(deadlineSeconds));
    try (Producer producer = cluster.braid.producer("payments", options)) {
      producer.ready().join();
      cluster.processes.node(1).kill();
      Wait.millis(500);
      var sends = EVENTS.stream().map(event -> sendUntilSaved(producer, event)).toList();
      Wait.millis(10_500);
      cluster.processes.start();
      sends.forEach(CompletableFuture::join);
    }

    List<Delivery> stored = cluster.admin.readLane(lane, Range.ALL, 0).deliveries();
    assertThat(stored.stream().map(it -> new String(it.message().value(), UTF_8)))
        .containsExactlyElementsOf(EVENTS);
  }

  private static CompletableFuture<MessageId> sendUntilSaved(Producer producer, String event) {
    return Resends.untilSaved(producer, Message.of("merchant", "order", event.getBytes(UTF_8)));
  }
}
