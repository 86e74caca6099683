package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.KafkaCluster.LIMIT;
import static dev.braid.gateway.kafka.KafkaCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import java.util.List;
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

  @Test
  void aGroupsMembersAreOnePrincipalsAndAnotherMayUseItsNameElsewhere() {
    String other = cluster.newTopic(1);
    for (String each : List.of(topic, other)) {
      cluster.send(each, 1);
      cluster.copy(each, 1);
    }
    cluster.authority().addRule("allow rival consume " + topic + ".partitions group shared");
    cluster.authority().addRule("allow tenant consume " + other + ".partitions group shared");
    cluster.authority().addRule("quota owner groups 1");
    cluster.authority().addRule("allow owner consume " + topic + ".partitions group shared*");
    String rival = cluster.token("rival");
    String tenant = cluster.token("tenant");
    String owner = cluster.token("owner");
    await("the rules", () -> RawClient.accepts(cluster.port(1), cluster.authorityFile(), owner));

    try (var first = member(owner, "shared", topic);
        var elsewhere = member(tenant, "shared", other);
        var second = member(rival, "shared", topic);
        var otherGroup = member(owner, "theirs", topic);
        var overQuota = member(owner, "shared-2", topic)) {
      assertThat(first.poll(LIMIT)).hasSize(1);
      var generation = first.groupMetadata();
      assertThat(elsewhere.poll(LIMIT)).hasSize(1);
      for (var denied : List.of(second, otherGroup)) {
        assertThatThrownBy(() -> denied.poll(LIMIT))
            .isInstanceOf(GroupAuthorizationException.class);
      }
      assertThatThrownBy(() -> overQuota.poll(LIMIT)).hasMessageContaining("policy");
      first.commitSync();
      assertThat(first.groupMetadata()).isEqualTo(generation);
    }
  }

  private KafkaConsumer<String, String> member(String token, String group, String of) {
    var member = consumer(token, group);
    member.unsubscribe();
    member.subscribe(List.of(of));
    return member;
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
