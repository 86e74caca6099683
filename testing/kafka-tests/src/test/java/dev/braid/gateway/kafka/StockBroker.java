package dev.braid.gateway.kafka;

import dev.braid.bench.kafka.KafkaNode;
import dev.braid.server.local.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One real Kafka broker, in a process of its own, for one class of tests. */
final class StockBroker implements BeforeAllCallback, AfterAllCallback {
  private final int port = Ports.reserve();
  final String address = "127.0.0.1:" + port;
  private final KafkaCluster beside;
  Program process;
  Admin admin;

  StockBroker(KafkaCluster beside) {
    this.beside = beside;
  }

  @Override
  public void beforeAll(ExtensionContext tests) throws IOException {
    String settings =
        """
        node.id=1
        process.roles=broker,controller
        listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$s
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$s
        broker.session.timeout.ms=600000
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        group.initial.rebalance.delay.ms=0
        log.dirs=%3$s
        """
            .formatted(address, Ports.reserve(), data());
    Path file = Files.writeString(beside.folder.resolve("kafka.properties"), settings);
    process = java(KafkaNode.class, List.of(file.toString(), Uuid.randomUuid().toString()));
    process.send("no", "faults"); // It starts at its first line.
    KafkaCluster.await("Kafka's port", this::isListening);
    int patience = (int) KafkaCluster.LIMIT.toMillis();
    admin = Admin.create(Map.of("bootstrap.servers", address, "default.api.timeout.ms", patience));
  }

  private boolean isListening() {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  Program java(Class<?> main, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(StockClient.JVM, "-Xmx512m"));
    command.addAll(List.of("-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of("-Dbraid.log=warn", "-cp", StockClient.CLASS_PATH, main.getName()));
    command.addAll(arguments);
    return new Program(beside, command);
  }

  void create(String topic, int partitions, Map<String, String> settings)
      throws ExecutionException, InterruptedException {
    var wanted = new NewTopic(topic, partitions, (short) 1).configs(settings);
    admin.createTopics(List.of(wanted)).all().get();
    awaitPartitions(topic, partitions);
  }

  void delete(String topic) throws ExecutionException, InterruptedException {
    admin.deleteTopics(List.of(topic)).all().get();
    KafkaCluster.await(
        "the end of " + topic,
        () ->
            !admin
                .listTopics()
                .names()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .contains(topic));
  }

  /** The controller answers a change before the broker knows of it. */
  void awaitPartitions(String topic, int count) {
    KafkaCluster.await(
        "the partitions of " + topic,
        () ->
            admin
                .describeTopics(List.of(topic))
                .allTopicNames()
                .toCompletionStage()
                .handle(
                    (found, _) -> found != null && found.get(topic).partitions().size() == count)
                .toCompletableFuture()
                .join());
  }

  /** It reads from the beginning. */
  KafkaConsumer<String, String> consumer(String topic, int partitions) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", address, "auto.offset.reset", "earliest");
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.assign(
        IntStream.range(0, partitions).mapToObj(it -> new TopicPartition(topic, it)).toList());
    return consumer;
  }

  private Path data() {
    return beside.folder.resolve("kafka");
  }

  @Override
  public void afterAll(ExtensionContext tests) throws IOException {
    admin.close(Duration.ZERO);
    process.close();
    Utils.delete(data().toFile());
  }
}
