package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Producers of a topic that is at its quota offer more than their principal's memory holds. */
class FullTopicIT {
  @RegisterExtension static final KafkaCluster CLUSTER = new KafkaCluster(1, false);

  private static final String LARGE = "x".repeat(900_000);

  /** Less than the time after which the gateway drops the connections that wait. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Test
  void anotherTopicsRecordsAreStored() {
    CLUSTER.admin.createTopic("clicks", 1, TopicSettings.DEFAULT.withQuotaBytes(1 << 20));
    String payments = CLUSTER.newTopic(1);
    List<KafkaProducer<String, String>> waiting = new ArrayList<>();
    try {
      while (waiting.size() < 40) {
        waiting.add(producer());
        for (int i = 0; i < 5; i++) {
          var _ = waiting.getLast().send(new ProducerRecord<>("clicks", "merchant", LARGE));
        }
        try (var payer = producer()) {
          assertThat(payer.send(new ProducerRecord<>(payments, "merchant", LARGE)))
              .succeedsWithin(PATIENCE);
        }
      }
    } finally {
      waiting.forEach(it -> it.close(Duration.ZERO));
    }
  }

  private static KafkaProducer<String, String> producer() {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", CLUSTER.port(1).toString());
    return KafkaCluster.producer(settings);
  }
}
