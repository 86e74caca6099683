package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.KafkaCluster.LIMIT;
import static dev.braid.gateway.kafka.KafkaCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(200)
class ConsumerRightsIT {
  @RegisterExtension static final KafkaCluster cluster = KafkaCluster.forConsumers(1, true);

  private final String topic = cluster.newTopic(1);

  @Test
  void tlsRightsQuotasAndTheAuditApply() {
    cluster.send(topic, 1);
    cluster.copy(topic, 1);
    cluster.authority().addRule("allow sourcer consume " + topic + " group *");
    cluster.authority().addRule("quota reader groups 1");
    cluster.authority().addRule("allow reader consume " + topic + ".partitions group own*");
    String sourcer = cluster.token("sourcer");
    String reader = cluster.token("reader");
    await("the rules", () -> RawClient.accepts(cluster.port(1), cluster.authorityFile(), reader));

    try (var allowed = consumer(reader, "own-1");
        var overQuota = consumer(reader, "own-2");
        var otherGroup = consumer(reader, "theirs");
        var otherTopic = consumer(sourcer, null);
        var stranger = consumer("guess", null)) {
      assertThat(allowed.poll(LIMIT)).hasSize(1);
      allowed.commitSync();
      assertThat(overQuota.poll(LIMIT)).hasSize(1);
      assertThatThrownBy(overQuota::commitSync).hasMessageContaining("policy");
      assertThatThrownBy(() -> otherGroup.poll(LIMIT))
          .isInstanceOf(GroupAuthorizationException.class);
      assertThatThrownBy(() -> otherTopic.poll(LIMIT))
          .isInstanceOf(TopicAuthorizationException.class);
      assertThat(otherTopic.listTopics()).isEmpty();
      assertThatThrownBy(() -> stranger.poll(LIMIT))
          .isInstanceOf(SaslAuthenticationException.class);
    }
    assertThat(contentOf(cluster.processes.node(1).log().toFile()))
        .containsPattern("AUDIT: reader at \\S+ did EnsureGroup")
        .contains("sourcer may not consume topic " + topic + ".partitions");
  }

  private KafkaConsumer<String, String> consumer(String token, String group) {
    Map<String, Object> settings = cluster.javaSettings(token);
    settings.put("bootstrap.servers", cluster.consumerPorts());
    settings.put("auto.offset.reset", "earliest");
    settings.put("enable.auto.commit", "false");
    settings.compute("group.id", (_, _) -> group);
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.assign(Set.of(new TopicPartition(topic, 0)));
    return consumer;
  }
}
