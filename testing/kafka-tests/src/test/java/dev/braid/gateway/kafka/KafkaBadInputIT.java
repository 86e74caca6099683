package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.braid.protocol.model.TopicSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Bad input to a node with the default heap, which would exit if that ran out. */
@Timeout(180)
class KafkaBadInputIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(1, true);

  private static final int FUZZED_REQUESTS = Integer.getInteger("braid.fuzz.requests", 1_500);
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int ATTRIBUTES_AT = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;

  private final String topic = cluster.newTopic(1);
  private final String token = cluster.token(KafkaCluster.PRODUCER);

  @AfterEach
  void anHonestClientIsStillServed() throws Exception {
    Map<String, Object> settings = cluster.javaSettings(token);
    String fresh = cluster.newTopic(1);
    try (var producer = KafkaCluster.producer(settings)) {
      producer.send(new ProducerRecord<>(fresh, "x".repeat(900_000))).get();
    }
    assertThat(cluster.stored(fresh)).hasSize(1);
  }

  @Test
  void bombsAndFalseCountsAreRejectedAndStoreNothing() throws IOException {
    List<MemoryRecords> batches = new ArrayList<>();
    for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
      batches.add(records(codec, new SimpleRecord(new byte[20 << 20])));
    }
    batches.add(batch(CompressionType.ZSTD, 1, Zstd.compress(new byte[200 << 20], 1)));
    batches.add(batch(CompressionType.NONE, Integer.MAX_VALUE, new byte[10]));
    batches.add(records("zstd", new SimpleRecord(0, (byte[]) null, null, headers(1_000_000))));
    SimpleRecord[] manyHeaders = new SimpleRecord[10_000];
    Arrays.fill(manyHeaders, new SimpleRecord(0, (byte[]) null, null, headers(100)));
    batches.add(records("zstd", manyHeaders));
    for (MemoryRecords batch : batches) {
      try (RawClient client = connect()) {
        assertThat(client.produce(topic, batch)).containsOnly(Errors.MESSAGE_TOO_LARGE);
      }
    }
    byte[] declaresTwoGigabytes = {-1, -1, -1, -1, 7, 0, 0};
    try (RawClient client = connect()) {
      assertThat(client.produce(topic, batch(CompressionType.SNAPPY, 1, declaresTwoGigabytes)))
          .containsOnly(Errors.INVALID_RECORD);
    }
    assertThat(cluster.stored(topic)).isEmpty();
  }

  @Test
  void aHeadersNameThatIsNotUtf8KeepsItsBytes() throws IOException {
    Header[] named = {new RecordHeader("a?", new byte[0])};
    var record = new SimpleRecord(0, (byte[]) null, new byte[0], named);
    ByteBuffer batch = records("none", record).buffer();
    batch.put(batch.limit() - 2, (byte) 0xE9);
    try (RawClient client = connect()) {
      assertThat(client.produce(topic, withChecksum(batch))).containsOnly(Errors.NONE);
    }
    assertThat(cluster.stored(topic).getFirst().message().headers()).containsOnlyKeys("hex:61e9");
  }

  @Test
  void aListingHasTheTopicsThatItsCallerMaySee() throws IOException {
    cluster.admin.createTopic("hidden", 1, TopicSettings.DEFAULT);
    try (RawClient client = connect()) {
      // A lookup by name brings the node's copy up to date.
      var byName = List.of(new MetadataRequestTopic().setName(topic));
      assertThat(listed(client, new MetadataRequestData().setTopics(byName), 9)).hasSize(1);
      assertThat(listed(client, new MetadataRequestData().setTopics(null), 9))
          .contains(topic)
          .doesNotContain("hidden");
      assertThat(listed(client, new MetadataRequestData(), 0)).contains(topic);
      assertThat(listed(client, new MetadataRequestData(), 9)).isEmpty();
    }
  }

  private static List<String> listed(RawClient client, MetadataRequestData request, int version)
      throws IOException {
    client.send(request, version);
    return ((MetadataResponseData) client.receive())
        .topics().stream().map(MetadataResponseData.MetadataResponseTopic::name).toList();
  }

  @Test
  void aGzipOfManyEmptyMembersIsRejected() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    for (int i = 0; i < 90_000; i++) {
      new GZIPOutputStream(members).close();
    }
    try (RawClient client = connect()) {
      assertThat(client.produce(topic, batch(CompressionType.GZIP, 1, members.toByteArray())))
          .containsOnly(Errors.INVALID_RECORD);
    }
  }

  @Test
  void aNameThatNoResponseCouldRepeatClosesTheConnection() throws IOException {
    var named = new MetadataRequestTopic().setName("x".repeat(30_000));
    byte[] request = RawClient.encode(new MetadataRequestData().setTopics(List.of(named)), 9);
    Arrays.fill(request, 100, 29_000, (byte) 0xFF);
    try (RawClient client = connect()) {
      client.sendFrame(request);
      assertThatThrownBy(client::receiveFrame).isInstanceOf(IOException.class);
    }
  }

  @Test
  void hugeRequestsAndHugeArraysCloseTheConnection() throws IOException {
    try (RawClient client = connect()) {
      client.sendBytes(ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE).array());
      assertThatThrownBy(client::receiveFrame).isInstanceOf(IOException.class);
    }
    try (RawClient client = connect()) {
      var names = IntStream.range(0, 500_000).mapToObj(_ -> new MetadataRequestTopic());
      client.send(new MetadataRequestData().setTopics(names.toList()), 9);
      assertThatThrownBy(client::receiveFrame).isInstanceOf(IOException.class);
    }
  }

  /** It is refused only if it outruns the node's lookups. In {@link HangUpTest} it always does. */
  @Test
  void aClientThatStartsLookupsAndHangsUpStopsNoOther() {
    cluster.authority().addRule("allow restless produce open*");
    String restless = cluster.token("restless");
    KafkaCluster.await(
        "the new rules",
        () -> RawClient.accepts(cluster.port(1), cluster.authorityFile(), restless));
    var request = RawClient.widestRequest(topic, records("none", new SimpleRecord(new byte[1])));
    int sent = 0;
    for (int i = 0; i < 100; i++) {
      try (var client = RawClient.overTls(cluster.port(1), cluster.authorityFile())) {
        client.authenticate(restless);
        client.send(request, RawClient.PRODUCE_VERSION);
        sent++;
      } catch (IOException refused) {
        break;
      }
    }
    assertThat(sent).isPositive();
  }

  /** Uncharged, they would take 800 MB. */
  @Test
  void unfinishedRequestsTakeOnlyTheirPrincipalsMemory() throws Exception {
    cluster.authority().addRule("allow hog produce " + topic);
    String hog = cluster.token("hog");
    KafkaCluster.await(
        "the new rules", () -> RawClient.accepts(cluster.port(1), cluster.authorityFile(), hog));
    List<RawClient> clients = new ArrayList<>();
    try {
      for (int i = 0; i < 400; i++) {
        clients.add(RawClient.overTls(cluster.port(1), cluster.authorityFile()));
        assertThat(clients.getLast().authenticate(hog)).isEqualTo(Errors.NONE);
      }
      for (RawClient client : clients) {
        client.sendBytes(ByteBuffer.allocate(100).putInt(RequestReader.MAX_BYTES).array());
      }
      anHonestClientIsStillServed();
    } finally {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  /** Each is 2 KB, and valid. All at once, they would take 700 MB. */
  @Test
  void validBatchesThatExpandWaitForRoom() throws Exception {
    SimpleRecord[] large = new SimpleRecord[7];
    Arrays.fill(large, new SimpleRecord(new byte[1_000_000]));
    MemoryRecords expands = records("zstd", large);
    try (RawClient first = connect();
        RawClient second = connect()) {
      for (int i = 0; i < 50; i++) {
        first.send(RawClient.request(topic, expands), RawClient.PRODUCE_VERSION);
        second.send(RawClient.request(topic, expands), RawClient.PRODUCE_VERSION);
      }
      first.receive();
    }
  }

  @Test
  void mutatedRequestsNeverStopThePort() throws Exception {
    long seed = new Random().nextLong();
    System.out.println("fuzzing with seed " + seed);
    try (var threads = Executors.newFixedThreadPool(4)) {
      var runs =
          IntStream.range(0, 4)
              .mapToObj(i -> threads.submit(() -> fuzz(new Random(seed + i), FUZZED_REQUESTS / 4)))
              .toList();
      for (var run : runs) {
        assertThat(run.get()).as("requests that were answered").isPositive();
      }
    }
  }

  /** An ApiVersions request follows each, since one with acks=0 has no answer of its own. */
  private int fuzz(Random random, int requests) throws IOException {
    byte[] marker = RawClient.encode(new ApiVersionsRequestData(), 0);
    ByteBuffer.wrap(marker).putInt(4, Integer.MIN_VALUE + 7); // The correlation ID.
    int answered = 0;
    for (int sent = 0; sent < requests; ) {
      try (RawClient client = connect()) {
        client.callItself("apache-kafka-java", random.nextBoolean() ? "4.4.0" : "0");
        for (; sent < requests; answered++) {
          sent++;
          client.sendFrame(mutatedRequest(random));
          client.sendFrame(marker);
          while (!Arrays.equals(client.receiveFrame(), 0, 4, marker, 4, 8)) {}
        }
      } catch (SocketTimeoutException neitherAnsweredNorClosed) {
        throw neitherAnsweredNorClosed;
      } catch (IOException closed) {
        // The right answer to a request that cannot be parsed.
      }
    }
    return answered;
  }

  private byte[] mutatedRequest(Random random) {
    var named = new MetadataRequestTopic().setName(topic);
    return switch (random.nextInt(16)) {
      case 0 -> mutate(random, new ApiVersionsRequestData(), 6);
      case 1 -> mutate(random, new MetadataRequestData().setTopics(List.of(named)), 13);
      case 2 -> mutate(random, new InitProducerIdRequestData(), 5);
      case 3 -> mutate(random, new FindCoordinatorRequestData(), 5);
      case 4 -> mutate(random, new SaslHandshakeRequestData(), 2);
      case 5 -> mutate(random, new SaslAuthenticateRequestData(), 3);
      case 6 -> mutate(random, RawClient.encode(new FetchRequestData(), 4 + random.nextInt(7)));
      case 7, 8 -> mutate(random, produceRequest(random, validBatch(random)));
      default -> {
        byte[] batch = mutate(random, Utils.toArray(validBatch(random).buffer()));
        yield produceRequest(random, withChecksum(ByteBuffer.wrap(batch)));
      }
    };
  }

  private byte[] produceRequest(Random random, MemoryRecords batch) {
    return RawClient.encode(RawClient.request(topic, batch), 3 + random.nextInt(7));
  }

  /** Few are compressed, because each that fails is charged as a bomb, and slows the test. */
  private static MemoryRecords validBatch(Random random) {
    CompressionType codec = CompressionType.forId(random.nextInt(20) == 0 ? random.nextInt(5) : 0);
    byte[] text = "merchant".getBytes(UTF_8);
    Header[] headers = {new RecordHeader(MessageBuilder.SUB_KEY_HEADER, text), headers(1)[0]};
    SimpleRecord record = new SimpleRecord(0, text, text, headers);
    return MemoryRecords.withIdempotentRecords(
        Compression.of(codec).build(), random.nextInt(3), (short) 0, 0, record, record);
  }

  private static byte[] mutate(Random random, ApiMessage request, int versions) {
    return mutate(random, RawClient.encode(request, random.nextInt(versions)));
  }

  private static byte[] mutate(Random random, byte[] bytes) {
    byte[] extremes = {0, 1, 0x7F, (byte) 0x80, -1};
    for (int changes = random.nextInt(3); changes > 0; changes--) {
      int at = random.nextInt(bytes.length);
      int end = Math.min(bytes.length, at + 1 + random.nextInt(4));
      boolean extreme = random.nextBoolean();
      Arrays.fill(bytes, at, end, extreme ? extremes[random.nextInt(5)] : (byte) random.nextInt());
    }
    return bytes;
  }

  private static Header[] headers(int count) {
    Header[] headers = new Header[count];
    Arrays.fill(headers, new RecordHeader("", null));
    return headers;
  }

  private static MemoryRecords records(String codec, SimpleRecord... records) {
    return MemoryRecords.withRecords(Compression.of(codec).build(), records);
  }

  /** A sound header, before any bytes. */
  private static MemoryRecords batch(CompressionType codec, int count, byte[] body) {
    ByteBuffer batch = ByteBuffer.allocate(HEADER_BYTES + body.length);
    batch
        .put(records("none", new SimpleRecord(body)).buffer().limit(HEADER_BYTES))
        .put(body)
        .flip();
    batch.putInt(Long.BYTES, batch.limit() - Long.BYTES - Integer.BYTES);
    batch.putShort(ATTRIBUTES_AT, codec.id).putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, count);
    return withChecksum(batch);
  }

  private static MemoryRecords withChecksum(ByteBuffer batch) {
    long crc = Crc32C.compute(batch, ATTRIBUTES_AT, batch.limit() - ATTRIBUTES_AT);
    return MemoryRecords.readableRecords(batch.putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc));
  }

  private RawClient connect() throws IOException {
    RawClient client = RawClient.overTls(cluster.port(1), cluster.authorityFile());
    client.authenticate(token);
    return client;
  }
}
