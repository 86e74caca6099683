package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.server.disk.DeclaredRestore;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It also shows that each client stops at the error which the port takes to be fatal for it. */
@Timeout(300)
class KafkaRestoreIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(1, false);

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
    cluster.processes.stop();
    cluster.braid.close();
    DeclaredRestore.declare(
        cluster.processes.nodes().stream().map(LocalNode::data).toList(), Optional.empty());
    cluster.processes.start();
    cluster.braid = Braid.builder().seeds(cluster.processes.seeds()).build();
    cluster.admin = cluster.braid.admin();
    cluster.awaitHealthy();

    for (var each : byTopic.entrySet()) {
      send(each.getValue(), "after");
      KafkaCluster.await(
          "a fatal error",
          () -> each.getValue().outputSoFar().matches("(?is).*(fatal|ProducerFenced).*"));
      assertThat(cluster.storedValues(each.getKey())).noneMatch(it -> it.startsWith("after"));
    }
    start(StockClient.JAVA).finish();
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
