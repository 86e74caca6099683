package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.KafkaCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Partitioner;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Java's consumer, which commits, and a ledger on librdkafka, which keeps its own offsets, read a
 * sale while its lanes split and merge, and nodes, copiers and they themselves are killed.
 */
@Timeout(600)
class ConsumersUnderFaultsIT {
  @RegisterExtension static final KafkaCluster cluster = KafkaCluster.forConsumers(3, false);

  private final String topic = cluster.newTopic(1);
  private final Path database = cluster.folder.resolve("ledger.db");
  private final List<Program> programs = new ArrayList<>();
  private final List<Path> runs = new ArrayList<>();
  private Program ledger;
  private Program reports;

  @AfterEach
  void stop() {
    programs.forEach(Program::close);
  }

  @Test
  void everySubKeyIsWholeAndInOrder() throws Exception {
    StockClient.PYTHON.assumeInstalled();
    cluster.admin.createPartitions(topic, 12, Partitioner.SUB_KEY);
    Program copier = startCopier();
    startReaders();
    Sale sale = new Sale(cluster, topic, 1);
    try (sale) {
      awaitReaders(1);
      for (LocalNode node : List.of(cluster.processes.node(2), cluster.processes.node(3))) {
        cluster.admin.splitLane(cluster.openLanes(topic).getFirst().id(), 2);
        node.kill();
        awaitReaders(sale.sent() + 1);
        node.start();
        copier.close();
        copier = startCopier();
        ledger.close();
        reports.close();
        startReaders();
        cluster.awaitHealthy();
        awaitReaders(sale.sent() + 1);
      }
      await("both splits", () -> cluster.openLanes(topic).size() == 3);
      cluster.admin.mergeLanes(cluster.openLanes(topic).stream().map(LaneInfo::id).toList());
      awaitReaders(sale.sent() + 1);
    }
    awaitReaders(sale.sent());
    programs.forEach(Program::close);
    judge(sale);
  }

  private Program start(List<String> command) throws IOException {
    programs.add(new Program(cluster, command));
    return programs.getLast();
  }

  private Program startCopier() throws IOException {
    return start(cluster.copierCommand());
  }

  private void startReaders() throws IOException {
    String servers = cluster.consumerPorts();
    runs.add(Files.createTempFile(cluster.folder, "run", ".txt"));
    reports =
        start(StockClient.java(JavaConsumer.class.getName(), servers, topic, "" + runs.getLast()));
    ledger = start(List.of(StockClient.PYTHON.path(), "ledger.py", servers, topic, "" + database));
  }

  /** Until each has had so many messages. */
  private void awaitReaders(long messages) {
    await(
        "the readers",
        () -> {
          List.of(ledger, reports).forEach(Program::requireRunning);
          return booked() >= messages && reported() >= messages;
        });
  }

  private long booked() {
    return ledger
        .outputSoFar()
        .lines()
        .filter(it -> it.matches("booked \\d+"))
        .mapToLong(it -> Long.parseLong(it.substring("booked ".length())))
        .max()
        .orElse(0);
  }

  private long reported() {
    return runs.stream()
        .map(it -> contentOf(it.toFile()))
        .flatMap(it -> it.substring(0, it.lastIndexOf('\n') + 1).lines())
        .filter(it -> !it.startsWith("committed"))
        .distinct()
        .count();
  }

  private void judge(Sale sale) throws Exception {
    Path file = sale.record();
    List<String> command = new ArrayList<>(List.of(StockClient.PYTHON.path(), "judge_readers.py"));
    command.addAll(List.of("" + file, "" + database));
    runs.forEach(it -> command.add("" + it));
    assertThat(start(command).awaitOutput().strip())
        .isEqualTo("%1$d sent, %1$d booked, 0 faults", sale.sent());
  }
}
