package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.KafkaCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.BraidMain;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.server.local.Ports;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs {@code braid bridge} between a real node and a real Kafka broker. */
@Timeout(400)
class BridgeIT {
  @Order(1)
  @RegisterExtension
  static final KafkaCluster cluster = new KafkaCluster(1, false);

  @Order(2)
  @RegisterExtension
  static final StockBroker kafka = new StockBroker(cluster);

  private static final int PARTITIONS = 3;
  private static final int ORDERS = 50;

  private final String topic = cluster.newTopic(1);
  private final Producer producer =
      cluster.braid.producer(topic, ProducerOptions.DEFAULT.withDeadline(KafkaCluster.LIMIT));
  private final List<Program> programs = new ArrayList<>();
  private final List<ConsumerRecord<String, String>> copies = new ArrayList<>();
  private final FutureTask<Void> load = new FutureTask<>(this::sendUntilStopped);
  private KafkaConsumer<String, String> consumer;
  private volatile boolean sending = true;

  @AfterEach
  void stop() {
    sending = false;
    kafka.process.signal("CONT");
    programs.forEach(Program::close);
    producer.close();
    if (consumer != null) {
      consumer.close();
    }
  }

  @Test
  void firstCopiesKeepTheirOrderThroughKillsSplitsAndMerges() throws Exception {
    createInKafka(Map.of());
    Program bridge = startBridge();
    Thread.ofPlatform().daemon().start(load);
    for (int round = 0; round < 2; round++) {
      Program next = startBridge();
      awaitCopyOfAllSoFar();
      kafka.process.signal("STOP"); // So that it dies with sends in flight.
      cluster.admin.splitLane(cluster.openLanes(topic).getFirst().id(), 3);
      sendToEachOrder();
      bridge.close();
      kafka.process.signal("CONT");
      cluster.admin.mergeLanes(cluster.openLanes(topic).stream().map(LaneInfo::id).toList());
      bridge = next;
    }
    finishLoad();
    assertFirstCopiesAreWhatIsStored();
  }

  @Tag("slow")
  @Test
  void soTheyDoWhenTheNodeIsKilled() throws Exception {
    createInKafka(Map.of());
    startBridge();
    startBridge();
    Thread.ofPlatform().daemon().start(load);
    sendToEachOrder();
    awaitCopyOfAllSoFar();
    kafka.process.signal("STOP");
    sendToEachOrder();
    cluster.admin.splitLane(cluster.openLanes(topic).getFirst().id(), 3);
    cluster.processes.node(1).kill();
    kafka.process.signal("CONT");
    cluster.processes.start();
    finishLoad();
    assertFirstCopiesAreWhatIsStored();
  }

  @Test
  void aFrozenBridgeThatWakesAfterItsSuccessorAddsOnlyRepeats() throws Exception {
    createInKafka(Map.of());
    Path entered = cluster.folder.resolve(topic + ".frozen");
    Program frozen =
        startBridge(
            config(
                "interceptor.classes=" + Freezer.class.getName(),
                "mark=" + entered,
                "max.block.ms=90000"));
    send("order-0", "authorized");
    await("the freeze", () -> Files.exists(entered));
    send("order-0", "captured");
    cluster.admin.splitLane(cluster.stored(topic).getFirst().lane(), 2);
    send("order-0", "settled");
    Program successor = startBridge();
    awaitCopyOfAllSoFar();

    int before = copies.size();
    frozen.signal("CONT");
    await("the late copy", () -> values().subList(before, copies.size()).contains("authorized"));
    successor.close();
    send("order-0", "refunded");

    assertFirstCopiesAreWhatIsStored();
    assertGuidesReaderSeesTheWholeOrder();
  }

  private void assertGuidesReaderSeesTheWholeOrder() throws IOException {
    Program reader = startGuidesReader();
    await("the guide's reader", () -> reader.outputSoFar().contains("refunded\n"));
    assertThat(reader.outputSoFar().lines().filter(it -> it.startsWith("merchant/order-0 ")))
        .map(line -> line.substring(line.indexOf(' ') + 1))
        .containsExactly("authorized", "captured", "settled", "refunded");
  }

  @Test
  void aMessageThatKafkaRefusesHoldsUpOnlyItsSubKeyUntilKafkaTakesIt() throws Exception {
    createInKafka(Map.of("max.message.bytes", "100000"));
    send("order-0", "x".repeat(Limits.MESSAGE_BYTES - "merchantorder-0".length()));
    sendToEachOrder();
    Program bridge = startBridge();
    await("a retry", () -> bridge.outputSoFar().split("RecordTooLargeException", -1).length > 2);
    await(
        "the others",
        () -> read().stream().map(ConsumerRecord::key).distinct().count() >= ORDERS - 1);
    assertThat(copies).map(ConsumerRecord::key).doesNotContain("merchant/order-0");

    var limit = new ConfigEntry("max.message.bytes", "2097152");
    var raise = List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET));
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    kafka.admin.incrementalAlterConfigs(Map.of(resource, raise)).all().get();
    assertFirstCopiesAreWhatIsStored();
  }

  @Test
  void sendsThatTimeOutWhileKafkaIsFrozenAreNeitherLostNorOvertaken() throws Exception {
    createInKafka(Map.of());
    Program bridge = startBridge(config("request.timeout.ms=2000", "delivery.timeout.ms=2000"));
    Thread.ofPlatform().daemon().start(load);
    sendToEachOrder();
    awaitCopyOfAllSoFar();
    kafka.process.signal("STOP");
    await("a failed send", () -> bridge.outputSoFar().contains("which will be retried"));
    kafka.process.signal("CONT");
    finishLoad();
    assertFirstCopiesAreWhatIsStored();
  }

  /** Its sends would outlast the test. */
  @Test
  void aBridgeThatKafkaDoesNotAnswerGivesUpItsSlices() throws Exception {
    createInKafka(Map.of());
    startBridge(config("request.timeout.ms=300000"));
    sendToEachOrder();
    awaitCopyOfAllSoFar();
    await("a slice", this::aBridgeHasASlice);
    kafka.process.signal("STOP");
    sendToEachOrder();
    await("the slices' return", () -> !aBridgeHasASlice());
    kafka.process.signal("CONT");
    sendToEachOrder();
    assertFirstCopiesAreWhatIsStored();
  }

  private boolean aBridgeHasASlice() {
    Snapshot now = Snapshot.take(cluster.admin);
    return now.groupsOf(now.topic(topic))
        .flatMap(group -> GroupLag.of(now, now.topic(topic), group).workers().stream())
        .anyMatch(worker -> worker.slices() > 0);
  }

  @Test
  void addedPartitionsMoveNoSubKey() throws Exception {
    kafka.create(topic, PARTITIONS, Map.of());
    sendToEachOrder();
    startBridge().close();
    kafka.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(7))).all().get();
    kafka.awaitPartitions(topic, 7);
    consumer = kafka.consumer(topic, 7);
    sendToEachOrder();
    startBridge();
    assertFirstCopiesAreWhatIsStored();
    assertThat(copies).map(ConsumerRecord::partition).containsOnly(0, 1, 2);
  }

  @Tag("slow")
  @Test
  void aTopicThatIsMadeAgainGetsNoOlderMessageBehindANewerOne() throws Exception {
    kafka.create(topic, PARTITIONS, Map.of());
    Program old = startBridge();
    kafka.delete(topic);
    kafka.create(topic, PARTITIONS, Map.of());
    assertThat(old.awaitOutput())
        .contains("braid: Kafka's topic " + topic + " has been made again");

    // As a send would that the old bridge still had under way.
    try (var late = KafkaCluster.producer(Map.of("bootstrap.servers", kafka.address))) {
      late.send(new ProducerRecord<>(topic, "merchant/order-0", "late")).get();
    }
    sendToEachOrder();
    assertThat(launch().awaitOutput()).contains("older ones would follow them");

    kafka.delete(topic);
    createInKafka(Map.of());
    startBridge();
    assertFirstCopiesAreWhatIsStored();
  }

  @Tag("slow")
  @Test
  void theGuidesReaderPassesOverWhatWasMeantForADeletedTopic() throws Exception {
    createInKafka(Map.of());
    send("order-0", "authorized");
    Program old = startBridge();
    send("order-0", "captured");
    awaitCopyOfAllSoFar();
    old.close();
    var newer = copies.stream().filter(it -> it.value().equals("captured")).findAny().orElseThrow();
    var groups = cluster.admin.cluster().only(it -> it.name().equals(topic)).groups();
    cluster.admin.deleteGroup(topic, groups.getFirst().name());
    consumer.close();
    consumer = null;
    kafka.delete(topic);
    kafka.create(topic, PARTITIONS, Map.of());

    // As a frozen bridge would that woke before the new one had copied the older message.
    try (var late = KafkaCluster.producer(Map.of("bootstrap.servers", kafka.address))) {
      late.send(
              new ProducerRecord<>(
                  topic, newer.partition(), newer.key(), newer.value(), newer.headers()))
          .get();
    }
    startBridge();
    send("order-0", "settled");
    send("order-0", "refunded");
    assertGuidesReaderSeesTheWholeOrder();
  }

  @Test
  void eachDestinationGetsEveryPartOfEveryMessage() throws Exception {
    kafka.create(topic, 1, Map.of());
    startBridge();
    kafka.create(topic + ".other", 1, Map.of());
    consumer = kafka.consumer(topic + ".other", 1);
    Map<String, byte[]> headers = Map.of("note", "é".getBytes(UTF_8), "braid-id", new byte[1]);
    producer.send(new Message("a/b", "c", headers, new byte[0])).join();
    producer.send(new Message("a", "b/c", headers, new byte[0])).join();
    producer.send(new Message("100%", "", headers, new byte[0])).join();
    startBridge("--to=" + topic + ".other", config("\ufeffcompression.type = zstd \r"));
    awaitCopyOfAllSoFar();

    assertThat(copies).map(ConsumerRecord::key).containsOnly("a%2Fb/c", "a/b/c", "100%25");
    for (Delivery it : cluster.stored(topic)) {
      assertThat(copies)
          .filteredOn(copy -> idOf(copy).equals(it.id().toString()))
          .allSatisfy(
              copy -> {
                assertThat(header(copy, "braid-key")).isEqualTo(it.message().key());
                assertThat(header(copy, "braid-sub-key")).isEqualTo(it.message().subKey());
                assertThat(header(copy, "note")).isEqualTo("é");
                assertThat(copy.timestamp()).isEqualTo(it.timeMillis());
              });
    }
  }

  @Test
  void aMistakeIsNamedAndCreatesNoGroup() throws Exception {
    assertThat(launch().awaitOutput()).contains("has no topic " + topic + ": create it first");
    createInKafka(Map.of("cleanup.policy", "compact"));
    assertThat(launch().awaitOutput()).contains("is compacted");
    assertThat(launch(config("acks=1")).awaitOutput()).contains("acks must be all");
    assertThat(launch(config("linger.ms=soon")).awaitOutput()).contains("braid: ", "linger.ms");
    var nowhere =
        List.of("bridge", topic, "--kafka=127.0.0.1:" + Ports.reserve(), "--timeout=1s", seeds());
    programs.add(kafka.java(BraidMain.class, nowhere));
    assertThat(programs.getLast().awaitOutput()).contains("did not answer");
    assertThat(cluster.admin.cluster().only(it -> it.name().equals(topic)).groups()).isEmpty();
  }

  private void createInKafka(Map<String, String> settings) throws Exception {
    kafka.create(topic, PARTITIONS, settings);
    consumer = kafka.consumer(topic, PARTITIONS);
  }

  private static String config(String... lines) throws IOException {
    Path file = Files.createTempFile(cluster.folder, "producer", ".properties");
    return "--kafka-config=" + Files.write(file, List.of(lines));
  }

  private static String seeds() {
    return "--seeds=" + cluster.processes.seeds().getFirst();
  }

  private Program launch(String... options) throws IOException {
    var words = new ArrayList<>(List.of("bridge", topic, "--kafka=" + kafka.address));
    words.addAll(List.of(seeds(), "--timeout=90s"));
    words.addAll(List.of(options));
    programs.add(kafka.java(BraidMain.class, words));
    return programs.getLast();
  }

  private Program startBridge(String... options) throws IOException {
    Program bridge = launch(options);
    await("a bridge", () -> bridge.outputSoFar().matches("(?sm).*^(Copying|braid:) .*"));
    assertThat(bridge.outputSoFar()).contains("Copying ");
    return bridge;
  }

  private Program startGuidesReader() throws IOException {
    String guide = Files.readString(Path.of("../../docs/bridge.md"));
    String code = guide.split("```java\n", -1)[1].split("```", -1)[0];
    String source =
        """
        import static java.nio.charset.StandardCharsets.UTF_8;
        import org.apache.kafka.clients.admin.Admin;
        import org.apache.kafka.clients.consumer.*;
        import org.apache.kafka.common.serialization.*;
        void main() throws Exception { %s }
        """
            .formatted(code.replace("localhost:9092", kafka.address).replace("payments", topic));
    Path file = Files.writeString(cluster.folder.resolve("Guide.java"), source);
    var command = List.of(StockClient.JVM, "-cp", StockClient.CLASS_PATH, file.toString());
    programs.add(new Program(cluster, command));
    return programs.getLast();
  }

  private void send(String order, String value) {
    producer.send(Message.of("merchant", order, value.getBytes(UTF_8))).join();
  }

  private void sendToEachOrder() {
    IntStream.range(0, ORDERS)
        .mapToObj(it -> producer.send(Message.of("merchant", "order-" + it, new byte[20])))
        .toList()
        .forEach(sent -> sent.join());
  }

  private Void sendUntilStopped() throws InterruptedException {
    for (; sending; Thread.sleep(50)) {
      sendToEachOrder();
    }
    return null;
  }

  private void finishLoad() throws Exception {
    sending = false;
    load.get();
    sendToEachOrder();
  }

  private List<ConsumerRecord<String, String>> read() {
    for (int before = -1; before < copies.size(); ) {
      before = copies.size();
      consumer.poll(Duration.ofMillis(10)).forEach(copies::add);
    }
    return copies;
  }

  private List<String> values() {
    return read().stream().map(ConsumerRecord::value).toList();
  }

  private void awaitCopyOfAllSoFar() {
    List<String> ids = cluster.stored(topic).stream().map(it -> it.id().toString()).toList();
    await(
        "a copy of each message",
        () -> read().stream().map(BridgeIT::idOf).collect(toSet()).containsAll(ids));
  }

  private void assertFirstCopiesAreWhatIsStored() {
    awaitCopyOfAllSoFar();
    Map<String, List<String>> stored =
        cluster.stored(topic).stream()
            .collect(
                groupingBy(
                    it -> "merchant/" + it.message().subKey(),
                    mapping(it -> it.id() + " " + KafkaCluster.valueOf(it), toList())));
    var byKey = copies.stream().collect(groupingBy(ConsumerRecord::key));
    assertThat(byKey.keySet()).isEqualTo(stored.keySet());
    byKey.forEach(
        (key, ofKey) -> {
          assertThat(ofKey.stream().map(ConsumerRecord::partition).distinct()).hasSize(1);
          assertThat(ofKey.stream().map(it -> idOf(it) + " " + it.value()).distinct().toList())
              .as(key)
              .isEqualTo(stored.get(key));
        });
  }

  private static String idOf(ConsumerRecord<?, ?> copy) {
    return header(copy, "braid-id");
  }

  private static String header(ConsumerRecord<?, ?> copy, String name) {
    return new String(copy.headers().lastHeader(name).value(), UTF_8);
  }
}
