package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Braid;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Partitioning;
import dev.braid.server.disk.DeclaredRestore;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It also shows that each client stops at the error which the port takes to be fatal for it. */
@Timeout(300)
class KafkaRestoreIT {
  @RegisterExtension static final KafkaCluster cluster = KafkaCluster.forConsumers(1, false);

  private final Map<String, Program> byTopic = new LinkedHashMap<>();

  @AfterEach
  void stopClients() {
    byTopic.values().forEach(Program::close);
  }

  @Test
  void aProducerThatRunsThroughARestoreIsStoppedAndANewOneIsServed() throws Exception {
    for (StockClient client : StockClient.chosen()) {
      start(client);
    }
    restore();

    for (var each : byTopic.entrySet()) {
      send(each.getValue(), "after");
      KafkaCluster.await(
          "a fatal error",
          () -> each.getValue().outputSoFar().matches("(?is).*(fatal|ProducerFenced).*"));
      assertThat(cluster.storedValues(each.getKey())).noneMatch(it -> it.startsWith("after"));
    }
    start(StockClient.JAVA).finish();
  }

  /** Its partitions may have gone back, behind offsets that consumers have kept. */
  @Test
  void aCopyFromBeforeARestoreIsRefusedAndANewOneIsServed() throws Exception {
    String topic = cluster.newTopic(1);
    cluster.admin.createPartitions(topic, 2, Partitioner.KEY);
    restore();

    Map<String, Object> settings = Map.of("bootstrap.servers", cluster.consumerPorts());
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      assertThatThrownBy(() -> consumer.partitionsFor(topic))
          .isInstanceOf(InvalidTopicException.class);
      cluster.admin.deleteTopic(topic + Partitioning.SUFFIX);
      cluster.admin.createPartitions(topic, 3, Partitioner.KEY);
      assertThat(consumer.partitionsFor(topic)).hasSize(3);
    }
  }

  private static void restore() throws IOException {
    cluster.processes.stop();
    cluster.braid.close();
    DeclaredRestore.declare(
        cluster.processes.nodes().stream().map(LocalNode::data).toList(), Optional.empty());
    cluster.processes.start();
    cluster.braid = Braid.builder().seeds(cluster.processes.seeds()).build();
    cluster.admin = cluster.braid.admin();
    cluster.awaitHealthy();
  }

  private Program start(StockClient client) throws IOException {
    String topic = cluster.newTopic(1);
    Map<String, ?> settings =
        Map.of("bootstrap.servers", cluster.port(1), "enable.idempotence", true);
    Program program = client.start(cluster, topic, settings);
    byTopic.put(topic, program);
    send(program, "before");
    KafkaCluster.await("a first record", () -> !cluster.stored(topic).isEmpty());
    return program;
  }

  /** kcat reads a kilobyte at a time, so a long line follows. */
  private static void send(Program program, String value) throws IOException {
    program.send("merchant", value + "\nmerchant:" + " ".repeat(2_000));
  }
}
