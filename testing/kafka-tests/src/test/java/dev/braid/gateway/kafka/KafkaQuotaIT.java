package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A producer has ten seconds' worth of its quota to send, and a minute to do it in. */
@Tag("slow")
class KafkaQuotaIT {
  @RegisterExtension static final KafkaCluster CLUSTER = new KafkaCluster(1, true);

  /** The control. */
  @Test
  void smallBatchesAreStored() {
    assertStoredOnceAndInOrder("small", 4_000);
  }

  @KnownBug("kafka-batch-over-quota")
  @Test
  void soIsOneThatTakesLongerThanARequestMay() {
    assertStoredOnceAndInOrder("large", 1_000_000);
  }

  private static void assertStoredOnceAndInOrder(String principal, int batchBytes) {
    CLUSTER.authority().addRule("quota " + principal + " bytes-per-second 20KiB");
    CLUSTER.authority().addRule("allow " + principal + " produce open*");
    String token = CLUSTER.token(principal);
    KafkaCluster.await(
        "the new rules", () -> RawClient.accepts(CLUSTER.port(1), CLUSTER.authorityFile(), token));
    String topic = CLUSTER.newTopic(1);
    Map<String, Object> settings = CLUSTER.javaSettings(token);
    settings.put("batch.size", batchBytes);
    settings.put("linger.ms", 5_000);
    settings.put("request.timeout.ms", 3_000);
    settings.put("delivery.timeout.ms", 60_000);
    List<String> values = IntStream.range(0, 200).mapToObj("%0950d"::formatted).toList();

    try (var producer = KafkaCluster.producer(settings)) {
      for (String value : values) {
        var _ = producer.send(new ProducerRecord<>(topic, "merchant", value));
      }
    }

    List<String> stored = CLUSTER.storedValues(topic);
    assertThat(stored.size()).as("messages stored").isEqualTo(values.size());
    assertThat(stored).isEqualTo(values);
  }
}
