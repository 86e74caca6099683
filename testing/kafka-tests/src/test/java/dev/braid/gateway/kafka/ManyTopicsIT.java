package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A long-lived connection, as of a producer that writes to a topic for each day or tenant. */
@Timeout(300)
class ManyTopicsIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(1, false);

  @Test
  void onlyTheTopicsInUseCountAndAnEarlierOneGoesOnWithNoRepeat() throws IOException {
    try (RawClient client =
        new RawClient(cluster.port(1)).callItself("apache-kafka-java", "4.4.0")) {
      for (int i = 0; i < KafkaSession.MAX_TOPICS + 4; i++) {
        String topic = "day-" + i;
        cluster.admin.createTopic(topic, 1, TopicSettings.DEFAULT);
        assertThat(lookUp(client, topic)).as(topic).isEqualTo(Errors.NONE);
        assertThat(client.retry(topic, batch(0))).as(topic).containsExactly(Errors.NONE);
      }
      assertThat(client.retry("day-0", batch(0), batch(1))).containsOnly(Errors.NONE);
      assertThat(client.retry("day-1", batch(1))).containsOnly(Errors.NONE);
    }
    var view = cluster.admin.cluster().only(it -> it.name().matches("day-[01]"));
    assertThat(view.lanes())
        .map(it -> cluster.admin.locateTimes(it.id(), 0, 0).end())
        .containsExactly(2L, 2L);
  }

  @Test
  void aPartitionedCopyIsNotOneToWriteTo() throws IOException {
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    cluster.admin.createPartitions("pay", 2, Partitioner.KEY);
    try (RawClient client =
        new RawClient(cluster.port(1)).callItself("apache-kafka-java", "4.4.0")) {
      assertThat(client.produce("pay.partitions", batch(0)))
          .containsExactly(Errors.INVALID_TOPIC_EXCEPTION);
    }
  }

  private static MemoryRecords batch(int sequence) {
    return RawClient.batch(7, sequence, List.of("paid-" + sequence));
  }

  private static Errors lookUp(RawClient client, String topic) throws IOException {
    client.send(
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic))), 9);
    return Errors.forCode(
        ((MetadataResponseData) client.receive()).topics().find(topic).errorCode());
  }
}
