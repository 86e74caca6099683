package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One worker must be able to read any topic that the controller accepts.
 *
 * <p>Trigger: a topic has 20,000 lanes, which is the limit, and its group has one worker, as with
 * {@code braid consume}. There is no fault, and the handler does nothing.
 */
@Tag("slow")
class LoneWorkerIT {
  private static final int MESSAGES = 40_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The smaller topic is the control. */
  @ParameterizedTest(name = "{0} lanes")
  @ValueSource(ints = {4_000, 20_000})
  void oneWorkerReadsTheWholeTopic(int lanes) {
    cluster.start(3, Map.of());
    cluster.admin.createTopic("payments", lanes, TopicSettings.DEFAULT);
    try (Producer producer = cluster.braid.producer("payments")) {
      for (int i = 0; i < MESSAGES; i++) {
        var _ = producer.send(Message.of("merchant-" + i, "order", new byte[10]));
      }
    }

    Set<MessageId> handled = ConcurrentHashMap.newKeySet();
    Worker worker = cluster.braid.worker("payments", "ledger", it -> handled.add(it.id()));
    try {
      Wait.until(() -> assertThat(handled.size()).as("messages handled").isEqualTo(MESSAGES));
    } finally {
      worker.abort();
    }
  }
}
