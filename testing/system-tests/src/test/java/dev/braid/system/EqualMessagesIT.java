package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sub-key has no gaps, whether the application retries a failed send or not.
 *
 * <p>Trigger: a send fails in an outage, the application does not retry it, and a later message of
 * that sub-key has the same contents, as two instalments of one amount do.
 *
 * <p>It must not pass for a retry of the first, or the order is closed with one missing.
 */
@Tag("slow")
class EqualMessagesIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The instalment that differs is the control. */
  @ParameterizedTest(name = "the second instalment is \"{0}\"")
  @ValueSource(strings = {"paid 6.00", "paid 5.00"})
  void nothingIsStoredAfterAFailedMessageThatWasNotSentAgain(String second) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    long lane = cluster.admin.cluster().lanes().getFirst().id();
    List<String> events = List.of("opened", "paid 5.00", second, "closed");
    ProducerOptions options = ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(5));
    try (Producer producer = cluster.braid.producer("payments", options)) {
      assertThat(isSaved(producer, events.get(0))).isTrue();
      cluster.processes.kill();
      Wait.millis(500);
      assertThat(isSaved(producer, events.get(1))).isFalse();
      cluster.processes.start();
      cluster.awaitHealthy();
      events.subList(2, 4).forEach(event -> isSaved(producer, event));
    }

    List<String> stored = new ArrayList<>();
    for (Page page = cluster.admin.readLane(lane, Range.ALL, 0);
        page.from() < page.to();
        page = cluster.admin.readLane(lane, Range.ALL, page.to())) {
      page.deliveries().forEach(it -> stored.add(new String(it.message().value(), UTF_8)));
    }
    assertThat(stored).as("what is stored").isEqualTo(events.subList(0, stored.size()));
  }

  private static boolean isSaved(Producer producer, String event) {
    try {
      producer.send(Message.of("merchant", "order", event.getBytes(UTF_8))).join();
      return true;
    } catch (SendException | CompletionException failed) {
      return false;
    }
  }
}
