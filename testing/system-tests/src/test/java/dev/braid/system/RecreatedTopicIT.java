package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer that starts after a topic is deleted and created again writes to the new topic. */
@Tag("slow")
class RecreatedTopicIT {
  private static final String TOPIC = "payments";
  private static final int ROUNDS = 100;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The pause is the control. */
  @ParameterizedTest(name = "the producer starts {0} ms later")
  @ValueSource(ints = {0, 200})
  void aNewProducerWritesToTheNewTopic(int pauseMillis) {
    cluster.start(3, Map.of());
    cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT);
    Map<String, Integer> outcomes = new TreeMap<>();
    for (int round = 0; round < ROUNDS; round++) {
      cluster.admin.deleteTopic(TOPIC);
      cluster.admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT);
      Wait.millis(pauseMillis);
      outcomes.merge(sendOne(), 1, Integer::sum);
    }
    assertThat(outcomes).containsOnlyKeys("acknowledged and stored");
  }

  private String sendOne() {
    try (Producer producer = cluster.braid.producer(TOPIC)) {
      producer.send(Message.of("merchant", "order", new byte[16])).join();
    } catch (CompletionException failure) {
      Wait.millis(100);
      return failure.getCause().getMessage();
    }
    Wait.millis(100);
    ClusterView view = cluster.admin.cluster();
    int topic = view.topic(TOPIC).orElseThrow().id();
    boolean stored =
        view.lanes().stream()
            .filter(lane -> lane.topic() == topic)
            .anyMatch(lane -> cluster.admin.readLane(lane.id(), Range.ALL, 0).to() > 0);
    return stored ? "acknowledged and stored" : "acknowledged and lost";
  }
}
