package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.net.Tls;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real clients over TLS, with no faults. */
@Timeout(120)
class StockClientsIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(1, true);

  /** They compress well, or librdkafka would send them as they are. */
  private static final List<String> VALUES =
      IntStream.range(0, 2_000).mapToObj(i -> i + " captured".repeat(10)).toList();

  private final String topic = cluster.newTopic(4);
  private final Map<String, Object> settings =
      cluster.javaSettings(cluster.token(KafkaCluster.PRODUCER));

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void java(String codec) throws Exception {
    settings.put("compression.type", codec);
    sendAllFromJava();
  }

  @ParameterizedTest
  @CsvSource({"none,false", "gzip,true", "snappy,true", "lz4,true", "zstd,true"})
  void kcat(String codec, boolean idempotent) throws Exception {
    try (var kcat =
        librdkafka(
            StockClient.KCAT,
            Map.of("compression.type", codec, "enable.idempotence", idempotent, "debug", "msg"))) {
      sendAll(kcat);
      assertThat(kcat.awaitOutput()).contains(codec.equals("none") ? "uncompressed)" : codec + ")");
    }
  }

  @Test
  void javaWithACertificate() throws Exception {
    Path credentials = cluster.authority().client(KafkaCluster.CERTIFIED_PRODUCER);
    settings.put("security.protocol", "SSL");
    settings.put("ssl.keystore.type", "PEM");
    settings.put("ssl.keystore.key", Files.readString(credentials.resolve(Tls.KEY)));
    settings.put(
        "ssl.keystore.certificate.chain", Files.readString(credentials.resolve(Tls.CERTIFICATE)));
    sendAllFromJava();
  }

  @Test
  void pythonWithAToken() throws Exception {
    Map<String, String> more = new HashMap<>();
    more.put("security.protocol", "SASL_SSL");
    more.put("sasl.mechanism", "PLAIN");
    more.put("sasl.username", "any");
    more.put("sasl.password", cluster.token(KafkaCluster.PRODUCER));
    try (var python = librdkafka(StockClient.PYTHON, more)) {
      sendAll(python);
    }
  }

  @Test
  void anUntestedLibrdkafkaSaysThatItCannotBeIdempotent() throws Exception {
    var more = Map.of("enable.idempotence", "true", "client.software.version", "99.0");
    try (var kcat = librdkafka(StockClient.KCAT, more)) {
      kcat.send("merchant", "captured");
      assertThat(kcat.awaitOutput()).contains("Idempotent producer not supported");
    }
    assertThat(cluster.stored(topic)).isEmpty();
  }

  /** With a certificate. */
  private Program librdkafka(StockClient client, Map<String, ?> more) throws IOException {
    Path credentials = cluster.authority().client(KafkaCluster.CERTIFIED_PRODUCER);
    Map<String, Object> all = new HashMap<>();
    all.put("bootstrap.servers", cluster.port(1));
    all.put("security.protocol", "SSL");
    all.put("ssl.ca.location", cluster.authorityFile());
    all.put("ssl.certificate.location", credentials.resolve(Tls.CERTIFICATE));
    all.put("ssl.key.location", credentials.resolve(Tls.KEY));
    all.putAll(more);
    return client.start(cluster, topic, all);
  }

  @Test
  void whatIsSentWithoutAcksIsStoredThoughTheClientHangsUp() throws Exception {
    try (RawClient client = RawClient.overTls(cluster.port(1), cluster.authorityFile())) {
      client
          .callItself("apache-kafka-java", "4.4.0")
          .authenticate(cluster.token(KafkaCluster.PRODUCER));
      for (String value : VALUES.subList(0, 200)) {
        client.send(
            RawClient.request(topic, RawClient.batch(1, VALUES.indexOf(value), List.of(value)))
                .setAcks((short) 0),
            RawClient.PRODUCE_VERSION);
      }
    }
    KafkaCluster.await("every record", () -> cluster.stored(topic).size() == 200);
  }

  private void assertStoredInOrder() {
    List<Delivery> stored = cluster.stored(topic);
    assertThat(stored).map(KafkaCluster::valueOf).isEqualTo(VALUES);
    for (Delivery delivery : stored) {
      assertThat(delivery.message().key()).isEqualTo("merchant");
      assertThat(delivery.message().subKey()).isEqualTo("order");
      assertThat(delivery.message().headers()).isEmpty();
    }
  }

  private void sendAll(Program client) throws Exception {
    for (String value : VALUES) {
      client.send("merchant", value);
    }
    client.finish();
    assertStoredInOrder();
  }

  private void sendAllFromJava() {
    try (var producer = KafkaCluster.producer(settings)) {
      for (String value : VALUES) {
        var record = new ProducerRecord<>(topic, "merchant", value);
        record.headers().add(MessageBuilder.SUB_KEY_HEADER, "order".getBytes(UTF_8));
        var _ = producer.send(record);
      }
    }
    assertStoredInOrder();
  }

  @Test
  void aKeyHasSeveralSubKeysOnlyWithTheHeader() throws Exception {
    String one = cluster.newTopic(1);
    try (var producer = KafkaCluster.producer(settings)) {
      for (int i = 0; i < 100; i++) {
        var withHeader = new ProducerRecord<>(one, "with", "");
        withHeader.headers().add(MessageBuilder.SUB_KEY_HEADER, ("order-" + i).getBytes(UTF_8));
        var _ = producer.send(withHeader);
        var _ = producer.send(new ProducerRecord<>(one, "without", ""));
        var _ = producer.send(new ProducerRecord<>(one, "no key " + i));
      }
    }
    Map<String, Integer> subKeys = Map.of("with", 100, "without", 1, "", 100);
    List<Message> stored = cluster.stored(one).stream().map(Delivery::message).toList();
    subKeys.forEach(
        (key, count) ->
            assertThat(
                    stored.stream()
                        .filter(it -> it.key().equals(key))
                        .map(Message::subKey)
                        .distinct())
                .hasSize(count));
  }

  @Test
  void whatAMessageHasNoPlaceForIsKeptInHeaders() throws Exception {
    byte[] binary = {(byte) 0xFF, 0};
    var record = new ProducerRecord<byte[], byte[]>(topic, binary, null);
    record.headers().add("trace", new byte[] {1}).add("trace", new byte[] {2}).add("flag", null);
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      assertThat(producer.send(record).get().hasOffset()).isFalse();
    }
    Message stored = cluster.stored(topic).getFirst().message();
    assertThat(stored.key()).matches("sha256:[0-9a-f]{64}");
    assertThat(stored.headers())
        .containsEntry(MessageBuilder.ORIGINAL_KEY_HEADER, binary)
        .containsEntry("trace", new byte[] {1})
        .containsEntry("trace#2", new byte[] {2})
        .containsKeys("flag", MessageBuilder.NULL_VALUE_HEADER);
  }

  @ParameterizedTest
  @ValueSource(ints = {Limits.MESSAGE_BYTES + 1, 20_000_000})
  void aRejectedRecordLeavesTheBatchesBehindItStoredOnceAndInOrder(int bytes) throws Exception {
    settings.put("max.request.size", 2 * bytes);
    settings.put("batch.size", 1_000);
    try (var producer = KafkaCluster.producer(settings)) {
      Future<?> tooLarge = null;
      for (String value : VALUES) {
        var _ = producer.send(new ProducerRecord<>(topic, "merchant", value));
        if (value.startsWith("50 ")) {
          tooLarge = producer.send(new ProducerRecord<>(topic, "x".repeat(bytes)));
        }
      }
      assertThatThrownBy(tooLarge::get).hasCauseInstanceOf(RecordTooLargeException.class);
    }
    assertThat(cluster.storedValues(topic)).isEqualTo(VALUES);
  }

  @Test
  void aProducerTakesANewEpochBeforeItsSequenceWraps() throws Exception {
    settings.put("batch.size", 1_000);
    try (var producer = KafkaCluster.producer(settings)) {
      producer.send(new ProducerRecord<>(topic, "merchant", VALUES.getFirst())).get();
      skipSequences(producer, SequenceCheck.MAX_SEQUENCE - 100);
      // A gap is accepted only at the start of a connection.
      cluster.processes.node(1).stop();
      cluster.processes.start();
      for (String value : VALUES.subList(1, VALUES.size())) {
        var _ = producer.send(new ProducerRecord<>(topic, "merchant", value));
      }
    }
    List<Delivery> stored = cluster.stored(topic);
    assertThat(stored).map(KafkaCluster::valueOf).isEqualTo(VALUES);
    assertThat(stored.getLast().id().counter())
        .isBetween(
            new ProducerEpoch(0, (short) 1).number(0), new ProducerEpoch(0, (short) 2).number(0));
  }

  private void skipSequences(KafkaProducer<?, ?> producer, int count) throws Exception {
    Field field = KafkaProducer.class.getDeclaredField("transactionManager");
    field.setAccessible(true);
    Method skip =
        field
            .getType()
            .getDeclaredMethod("incrementSequenceNumber", TopicPartition.class, int.class);
    skip.setAccessible(true);
    skip.invoke(field.get(producer), new TopicPartition(topic, 0), count);
  }

  @Test
  void transactionsAreRefused() throws Exception {
    settings.put("transactional.id", "outbox");
    try (var producer = KafkaCluster.producer(settings)) {
      assertThatThrownBy(producer::initTransactions)
          .hasStackTraceContaining(Refusals.NO_TRANSACTIONS);
    }
    try (var kcat = librdkafka(StockClient.KCAT, Map.of("transactional.id", "outbox"))) {
      assertThat(kcat.awaitOutput()).contains(Refusals.NO_TRANSACTIONS);
    }
  }

  @Test
  void consumersAreRefused() throws Exception {
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      consumer.seek(new TopicPartition(topic, 0), 0);
      assertThatThrownBy(() -> consumer.poll(KafkaCluster.LIMIT))
          .isInstanceOf(TopicAuthorizationException.class);
    }
    settings.put("group.id", "ledger");
    var member = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    member.subscribe(List.of(topic));
    assertThatThrownBy(() -> member.poll(KafkaCluster.LIMIT))
        .isInstanceOf(PolicyViolationException.class); // It logs the message, at DEBUG.
    member.close(CloseOptions.timeout(Duration.ZERO));
  }

  @Test
  void theAccessRulesApply() throws Exception {
    cluster.admin.createTopic("vault", 1, TopicSettings.DEFAULT);
    try (var producer = KafkaCluster.producer(settings)) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("vault", "x")).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
    settings.putAll(cluster.javaSettings("wrong"));
    try (var producer = KafkaCluster.producer(settings)) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, "x")).get())
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
    try (RawClient stranger = RawClient.overTls(cluster.port(1), cluster.authorityFile())) {
      stranger.send(new MetadataRequestData(), 12);
      assertThatThrownBy(stranger::receive).isInstanceOf(IOException.class);
    }
    assertThat(cluster.stored("vault")).isEmpty();
  }

  @Test
  void aReaderCannotProduceAndARevokedTokenIsCutOff() throws Exception {
    cluster.authority().addRule("allow reader consume " + topic + " group ledger");
    String token = cluster.token("reader");
    KafkaCluster.await(
        "the new rules", () -> RawClient.accepts(cluster.port(1), cluster.authorityFile(), token));
    try (var reader = KafkaCluster.producer(cluster.javaSettings(token))) {
      assertThatThrownBy(() -> reader.send(new ProducerRecord<>(topic, "x")).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
    assertThat(cluster.stored(topic)).isEmpty();
    try (RawClient reader = RawClient.overTls(cluster.port(1), cluster.authorityFile())) {
      assertThat(reader.authenticate(token)).isEqualTo(Errors.NONE);
      Path rules = cluster.authority().rules();
      Files.writeString(rules, Files.readString(rules).replaceAll("token reader .*", ""));
      assertThatThrownBy(reader::receiveFrame).isInstanceOf(EOFException.class);
    }
  }
}
