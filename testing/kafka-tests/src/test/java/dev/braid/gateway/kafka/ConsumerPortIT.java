package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.KafkaCluster.LIMIT;
import static dev.braid.gateway.kafka.KafkaCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.contentOf;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Partitioning;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What docs/kafka-consumers.md says of one node's port. */
@Timeout(200)
class ConsumerPortIT {
  @RegisterExtension static final KafkaCluster cluster = KafkaCluster.forConsumers(1, false);

  private static final Duration MOMENT = Duration.ofMillis(200);
  private static final String REFUSED_FETCH = "error code " + Errors.POLICY_VIOLATION.code();
  private static final ByteArrayDeserializer BYTES = new ByteArrayDeserializer();

  private final String topic = cluster.newTopic(1);
  private final String copy = topic + Partitioning.SUFFIX;
  private final TopicPartition first = new TopicPartition(topic, 0);

  @Test
  void aRecordComesBackAsItsKafkaProducerSentIt() throws Exception {
    byte[] binary = {(byte) 0xFF, 1};
    var odd = new ProducerRecord<byte[], byte[]>(topic, binary, null);
    odd.headers().add("trace", bytes("abc")).add("braid-sub-key", binary);
    var large = new ProducerRecord<>(topic, bytes("shop"), new byte[1_000_000]);
    var plain = new ByteArraySerializer();
    Map<String, Object> settings = Map.of("bootstrap.servers", "" + cluster.port(1));
    try (var producer = new KafkaProducer<>(settings, plain, plain)) {
      for (var record : List.of(odd, large, large, large)) {
        producer.send(record).get();
      }
    }
    cluster.copy(topic, 1);
    try (var consumer = consumer("max.partition.fetch.bytes", "100")) {
      var records = read(consumer, 4);
      assertThat(records.getFirst().key()).isEqualTo(binary);
      assertThat(records.getFirst().value()).isNull();
      assertThat(records.getFirst().headers())
          .map(Header::key)
          .containsExactly("trace", "braid-sub-key", "braid-id");
      assertThat(records.getFirst().headers().lastHeader("braid-sub-key").value())
          .isEqualTo(binary);
      assertThat(records.subList(1, 4)).allMatch(it -> it.value().length == 1_000_000);
      assertThat(records)
          .map(it -> new String(it.headers().lastHeader("braid-id").value(), UTF_8))
          .isEqualTo(cluster.stored(topic).stream().map(it -> "" + it.id()).toList());
    }
  }

  @Test
  void offsetsAreListedByPlaceAndTime() {
    cluster.send(topic, 1);
    cluster.copy(topic, 1);
    try (var consumer = consumer()) {
      var early = read(consumer, 1).getFirst();
      await("a later time", () -> System.currentTimeMillis() > early.timestamp() + 1_000);
      cluster.send(topic, 2);
      var late = read(consumer, 2).getFirst();

      assertThat(consumer.listTopics()).containsKey(topic).doesNotContainKey(copy);
      assertThat(consumer.beginningOffsets(Set.of(first))).containsEntry(first, early.offset());
      assertThat(consumer.endOffsets(Set.of(first))).containsEntry(first, early.offset() + 3);
      var found = consumer.offsetsForTimes(Map.of(first, early.timestamp() + 1)).get(first);
      assertThat(List.of(found.offset(), found.timestamp()))
          .containsExactly(late.offset(), late.timestamp());
      assertThat(consumer.offsetsForTimes(Map.of(first, Long.MAX_VALUE)).get(first)).isNull();
      consumer.seek(first, 0);
      assertThat(read(consumer, 3).getFirst().offset()).isEqualTo(early.offset());
    }
  }

  @Test
  void theMostPartitionsAreReadAndCommittedByOneConsumer() {
    cluster.send(topic, 5_000);
    cluster.copy(topic, Partitioning.MOST_PARTITIONS);
    try (var consumer = consumer()) {
      assertThat(read(consumer, 5_000)).hasSize(5_000);
      consumer.commitSync();
      assertThat(consumer.committed(consumer.assignment()).values())
          .hasSize(Partitioning.MOST_PARTITIONS)
          .doesNotContainNull();
    }
  }

  /** With the default {@code auto.offset.reset}, at which Kafka's own answer would skip. */
  @Test
  void anOffsetThatTheCopyLacksIsReportedAndNeverSkipped() throws Exception {
    cluster.send(topic, 3);
    cluster.copy(topic, 1);
    try (var consumer = consumer("auto.offset.reset", "latest")) {
      consumer.seekToBeginning(Set.of(first));
      long start = read(consumer, 3).getFirst().offset();
      for (long wrong : List.of(start + 4, start - 1, 2L)) {
        consumer.seek(first, wrong);
        assertRefused(
            polling(consumer),
            REFUSED_FETCH,
            wrong + " of partition 0 of " + topic + " is not of this copy");
        assertKcatSays("Policy violation", "-C", "-t", topic, "-p", "0", "-o", "" + wrong);
      }
      consumer.seek(first, start + 2);
      read(consumer, 1);
      cluster.admin.deleteTopic(copy);
      cluster.copy(topic, 1);
      cluster.send(topic, 3);
      assertRefused(polling(consumer), REFUSED_FETCH, start + 3 + " of partition 0");
      assertThatThrownBy(consumer::commitSync).hasMessageContaining("configured policy");
    }
  }

  @Test
  void aCommitHoldsRetentionAndShowsAsLag() throws Exception {
    cluster.send(topic, 10);
    cluster.copy(topic, 1);
    try (var consumer = consumer()) {
      long start = read(consumer, 10).getFirst().offset();
      assertThat(consumer.committed(Set.of(first)).get(first)).isNull();
      for (long offset : List.of(start + 10, start + 4)) {
        var place = new OffsetAndMetadata(offset, "row 17");
        consumer.commitSync(Map.of(first, place));
        assertThat(consumer.committed(Set.of(first))).containsEntry(first, place);
      }
      await("the lag", () -> cluster.lagOf(copy, "reports") == 6);
      var wordy = Map.of(first, new OffsetAndMetadata(start, "x".repeat(257)));
      assertThatThrownBy(() -> consumer.commitSync(wordy))
          .isInstanceOf(OffsetMetadataTooLarge.class);

      cluster.keepBriefly(copy);
      cluster.admin.limitGroup(copy, "reports", Optional.of(Duration.ofSeconds(1)));
      await("a trim", () -> consumer.beginningOffsets(Set.of(first)).get(first) == start + 10);
      assertRefused(() -> consumer.committed(Set.of(first)), "policy", "fell further behind");
      assertKcatSays(
          "Policy violation", "-C", "-t", topic, "-p", "0", "-o", "stored", "-Xgroup.id=reports");
      for (long expired : List.of(start + 4, 0L)) {
        consumer.seek(first, expired);
        assertRefused(polling(consumer), REFUSED_FETCH, topic + " has expired");
      }
      cluster.admin.seekGroup(copy, "reports", GroupSettings.END);
      assertThat(consumer.committed(Set.of(first)).get(first).offset()).isEqualTo(start + 10);
    }
  }

  @Test
  void aGroupHasOffsetsOnlyWhereItHasCommitted() throws Exception {
    cluster.copy(topic, 2);
    var place = Map.of(first, new OffsetAndMetadata(0));
    try (var consumer = consumer("group.id", "few");
        Admin kafka = Admin.create(Map.of("bootstrap.servers", cluster.consumerPorts()))) {
      kafka.alterConsumerGroupOffsets("few", place).all().get();
      long start = consumer.beginningOffsets(Set.of(first)).get(first);
      assertThat(kafka.listConsumerGroupOffsets("few").partitionsToOffsetAndMetadata().get())
          .isEqualTo(Map.of(first, new OffsetAndMetadata(start)));
      assertThat(consumer.committed(Set.of(new TopicPartition(topic, 1))).values())
          .containsOnlyNulls();
      assertThat(kafka.describeTopics(Set.of(topic)).allTopicNames().get().get(topic).partitions())
          .hasSize(2);
    }
  }

  /**
   * A node cannot tell how long a request was on its way, only whether its client sends another.
   */
  @Test
  void aCommitThatMayBeLateChangesNothingUntilItIsSentAgain() throws Exception {
    cluster.send(topic, 9);
    cluster.copy(topic, 1);
    try (var consumer = consumer();
        RawClient old = new RawClient(cluster.consumerPort());
        RawClient unused = new RawClient(cluster.consumerPort())) {
      long start = read(consumer, 9).getFirst().offset();
      assertThat(List.of(commit(old, start), commit(old, start + 1))).containsOnly(Errors.NONE);
      consumer.commitSync(Map.of(first, new OffsetAndMetadata(start + 1)));

      assertThat(List.of(commit(old, start + 9), commit(unused, start + 9)))
          .containsOnly(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      assertThat(consumer.committed(Set.of(first)).get(first).offset()).isEqualTo(start + 1);
      assertThat(commit(old, start + 9)).isEqualTo(Errors.NONE);

      var behind = new MetadataRequestData(); // As Sarama's next fetch always is.
      assertThat(commit(unused, start, behind)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      assertThat(commit(unused, start, behind)).isEqualTo(Errors.NONE);
    }
    StockClient.PYTHON.assumeInstalled();
    String blind =
        "from confluent_kafka import *; print(Consumer({'bootstrap.servers': '%s', 'group.id': 'reports'}).commit(offsets=[TopicPartition('%s', 0, 0)], asynchronous=False))"
            .formatted(cluster.consumerPorts(), topic);
    try (Program program = new Program(cluster, List.of(StockClient.PYTHON.path(), "-c", blind))) {
      assertThat(program.awaitOutput()).contains("error=None");
    }
  }

  private Errors commit(RawClient client, long offset, ApiMessage... behind) throws Exception {
    var place = new OffsetCommitRequestPartition().setCommittedOffset(offset);
    var places = new OffsetCommitRequestTopic().setName(topic).setPartitions(List.of(place));
    client.send(new OffsetCommitRequestData().setGroupId("reports").setTopics(List.of(places)), 8);
    for (ApiMessage next : behind) {
      client.send(next, 8);
    }
    var answer = (OffsetCommitResponseData) client.receive();
    for (var _ : behind) {
      client.receive();
    }
    return Errors.forCode(answer.topics().getFirst().partitions().getFirst().errorCode());
  }

  @Test
  void librdkafkaGoesOnFromItsCommit() throws Exception {
    cluster.send(topic, 5);
    cluster.copy(topic, 1);
    StockClient.KCAT.assumeInstalled();
    String kcat =
        "kcat -b %s -C -q -t %s -p 0 -o stored -c 2 -Xgroup.id=cat -Xtopic.auto.offset.reset=earliest"
            .formatted(cluster.consumerPorts(), topic);
    List<String> read = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      try (Program program = new Program(cluster, List.of(kcat.split(" ")))) {
        read.addAll(program.awaitOutput().lines().toList());
      }
    }
    assertThat(read).isEqualTo(cluster.storedValues(copy).subList(0, 4));
  }

  @Test
  void aWorkerGoesOnFromACommitAndNoCommitTakesItsPartition() {
    cluster.send(topic, 3);
    cluster.copy(topic, 1);
    try (var consumer = consumer()) {
      var place = Map.of(first, new OffsetAndMetadata(read(consumer, 3).getLast().offset()));
      consumer.commitSync(place);
      List<Long> handled = new CopyOnWriteArrayList<>();
      try (var _ = cluster.braid.worker(copy, "reports", it -> handled.add(it.offset()))) {
        await("the worker", () -> !handled.isEmpty());
        assertRefused(() -> consumer.commitSync(place), "policy", "the group has workers");
      }
      assertThat(handled).containsExactly(2L);
    }
  }

  @Test
  void saramasCommitIsTaken() throws Exception {
    cluster.copy(topic, 1);
    ByteBuffer frame = ByteBuffer.allocate(200);
    frame.putShort(ApiKeys.OFFSET_COMMIT.id).putShort((short) 1).putInt(7).putShort((short) -1);
    frame.putShort((short) 7).put(bytes("reports")).putInt(-1).putShort((short) 0);
    frame.putInt(1).putShort((short) topic.length()).put(bytes(topic));
    frame.putInt(1).putInt(0).putLong(0).putLong(-1).putShort((short) 2).put(bytes("go"));
    try (RawClient client = new RawClient(cluster.consumerPort());
        var consumer = consumer()) {
      client.sendFrame(Arrays.copyOf(frame.array(), frame.position()));
      assertThat(client.receiveFrame()).startsWith(0, 0, 0, 7, 0, 0, 0, 1).endsWith(0, 0);
      assertThat(consumer.committed(Set.of(first)).get(first).metadata()).isEqualTo("go");
    }
  }

  @Test
  void whatCannotWorkIsReported() throws Exception {
    try (var consumer = consumer()) {
      assertRefused(
          () -> consumer.partitionsFor(topic),
          "InvalidTopicException",
          "braid partitions create " + topic);
    }
    assertKcatSays("Invalid topic", "-C", "-t", topic);
    cluster.copy(topic, 1);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", cluster.consumerPorts(), "group.id", "reports");
    try (var sharer = new KafkaShareConsumer<>(settings, BYTES, BYTES)) {
      sharer.subscribe(List.of(topic));
      assertRefused(() -> sharer.poll(MOMENT), "policy", Refusals.NO_SHARE_GROUPS);
    }
    for (String idempotence : List.of("true", "false")) {
      Map<String, Object> wrongPort =
          Map.of("bootstrap.servers", cluster.consumerPorts(), "enable.idempotence", idempotence);
      try (var producer = KafkaCluster.producer(wrongPort)) {
        assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, "paid")).get())
            .hasStackTraceContaining(
                idempotence.equals("true") ? "INIT_PRODUCER_ID" : "for consumers only");
      }
    }
  }

  /** Each is told of a partition that exists, one that does not, and a topic that does not. */
  @Test
  void everyVersionThatIsOfferedIsAnswered() throws Exception {
    cluster.send(topic, 1);
    cluster.copy(topic, 1);
    var metadata = new MetadataRequestData();
    var fetch = new FetchRequestData();
    var list = new ListOffsetsRequestData();
    var commit = new OffsetCommitRequestData().setGroupId("reports");
    var asked = new OffsetFetchRequestGroup().setGroupId("reports");
    for (String name : List.of(topic, "absent")) {
      metadata.topics().add(new MetadataRequestTopic().setName(name));
      fetch.topics().add(new FetchTopic().setTopic(name));
      list.topics().add(new ListOffsetsTopic().setName(name));
      commit.topics().add(new OffsetCommitRequestTopic().setName(name));
      asked.topics().add(new OffsetFetchRequestTopics().setName(name));
      for (int i : List.of(0, -1)) {
        fetch.topics().getLast().partitions().add(new FetchPartition().setPartition(i));
        list.topics().getLast().partitions().add(new ListOffsetsPartition().setPartitionIndex(i));
        commit
            .topics()
            .getLast()
            .partitions()
            .add(new OffsetCommitRequestPartition().setPartitionIndex(i));
        asked.topics().getLast().partitionIndexes().add(i);
      }
    }
    var offsets = new OffsetFetchRequestData().setGroups(List.of(asked));
    try (RawClient client = new RawClient(cluster.consumerPort())) {
      for (var api : Side.CONSUMERS.versions.entrySet()) {
        int oldest = Math.max(api.getValue().oldest(), api.getKey().oldestVersion());
        for (int version = oldest; version <= api.getValue().newest(); version++) {
          client.send(
              switch (api.getKey()) {
                case METADATA -> metadata;
                case FETCH -> fetch;
                case LIST_OFFSETS -> list;
                case OFFSET_COMMIT -> commit;
                case OFFSET_FETCH ->
                    OffsetFetchRequest.Builder.forTopicNames(offsets, false)
                        .build((short) version)
                        .data();
                case PRODUCE -> RawClient.request(topic, RawClient.batch(1, 0, List.of("paid")));
                default -> api.getKey().messageType.newRequest();
              },
              version);
          assertThat(client.receive().apiKey()).isEqualTo(api.getKey().id);
        }
      }
    }
  }

  @Test
  void theGuidesCodeRuns() throws Exception {
    cluster.send(topic, 1);
    cluster.copy(topic, 4);
    String imports =
        "import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.*;"
            + " import org.apache.kafka.common.serialization.*;";
    Path source = cluster.folder.resolve("Guide.java");
    Files.writeString(source, imports + " void main() { " + code("java") + " }");
    StockClient.PYTHON.assumeInstalled();
    for (List<String> command :
        List.of(
            List.of("sh", "-c", code("bash")),
            StockClient.java("" + source),
            List.of(StockClient.PYTHON.path(), "-c", code("python")))) {
      try (Program program = new Program(cluster, command)) {
        await(command.getFirst(), () -> program.outputSoFar().contains("shop event0"));
      }
    }
  }

  private String code(String language) {
    String guide = contentOf(Path.of("../../docs/kafka-consumers.md").toFile());
    int from = guide.indexOf('\n', guide.indexOf("```" + language));
    return guide
        .substring(from, guide.indexOf("```", from))
        .replaceAll("localhost:1140\\d", cluster.consumerPorts())
        .replace("payments", topic)
        .replace("ledger.db", "" + cluster.folder.resolve("ledger.db"));
  }

  /** It has been assigned the first partition. */
  private KafkaConsumer<byte[], byte[]> consumer(String... more) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", cluster.consumerPorts());
    settings.putAll(Map.of("group.id", "reports", "auto.offset.reset", "earliest"));
    settings.put("enable.auto.commit", "false");
    for (int i = 0; i < more.length; i += 2) {
      settings.put(more[i], more[i + 1]);
    }
    var consumer = new KafkaConsumer<>(settings, BYTES, BYTES);
    consumer.assign(Set.of(first));
    return consumer;
  }

  /** From every partition. */
  private List<ConsumerRecord<byte[], byte[]>> read(KafkaConsumer<byte[], byte[]> from, int count) {
    from.assign(
        from.partitionsFor(topic).stream()
            .map(it -> new TopicPartition(topic, it.partition()))
            .toList());
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    while (records.size() < count) {
      assertThat(from.poll(LIMIT)).isNotEmpty().allMatch(records::add);
    }
    return records;
  }

  private static ThrowingCallable polling(KafkaConsumer<?, ?> consumer) {
    return () -> assertThat(consumer.poll(MOMENT)).isEmpty();
  }

  /** It may take several calls: a poll is short, and a node logs only so many refusals a second. */
  private static void assertRefused(ThrowingCallable call, String said, String logged) {
    await(
        "an error",
        () -> {
          Throwable error = catchThrowable(call);
          Optional.ofNullable(error).ifPresent(it -> assertThat(it).hasStackTraceContaining(said));
          return error != null;
        });
    await(
        logged,
        () -> log().contains(logged) || (catchThrowable(call) != null && log().contains(logged)));
  }

  private static void assertKcatSays(String text, String... arguments) throws Exception {
    StockClient.KCAT.assumeInstalled();
    List<String> command = new ArrayList<>(List.of("kcat", "-b", cluster.consumerPorts()));
    command.addAll(List.of(arguments));
    try (Program kcat = new Program(cluster, command)) {
      await("kcat " + command, () -> kcat.outputSoFar().contains(text));
    }
  }

  private static String log() {
    return contentOf(cluster.processes.node(1).log().toFile());
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
