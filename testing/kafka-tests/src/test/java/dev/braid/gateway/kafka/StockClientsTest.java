package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.api.Delivery;
import dev.braid.api.Message;
import dev.braid.api.TopicSettings;
import dev.braid.net.Tls;
import dev.braid.protocol.Limits;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
class StockClientsTest {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(1, true);

  /** They compress well, or librdkafka would send them as they are. */
  private static final List<String> VALUES =
      IntStream.range(0, 2_000).mapToObj(i -> i + " captured".repeat(10)).toList();

  private final String topic = cluster.newTopic(4);
  private final Map<String, Object> settings = StockClient.javaSettings(cluster, cluster.port(1));

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void java(String codec) throws Exception {
    settings.put("compression.type", codec);
    assertStoredInOrder(StockClient.java(settings, topic));
  }

  @ParameterizedTest
  @CsvSource({"none,false", "gzip,true", "snappy,true", "lz4,true", "zstd,true"})
  void kcat(String codec, boolean idempotent) throws Exception {
    String[] more = {"-z", codec, "-Xenable.idempotence=" + idempotent, "-dmsg"};
    try (var kcat = StockClient.kcatProducer(cluster, cluster.port(1), topic, more)) {
      assertStoredInOrder(kcat);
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
    assertStoredInOrder(StockClient.java(settings, topic));
  }

  @Test
  void kcatWithAToken() throws Exception {
    String[] more = {
      "-Xsecurity.protocol=SASL_SSL",
      "-Xsasl.mechanism=PLAIN",
      "-Xsasl.username=any",
      "-Xsasl.password=" + cluster.token(KafkaCluster.PRODUCER)
    };
    assertStoredInOrder(StockClient.kcatProducer(cluster, cluster.port(1), topic, more));
  }

  @Test
  void kafkajs() throws Exception {
    sendAll(StockClient.kafkajs(cluster, cluster.port(1), topic));
    assertThat(cluster.storedValues(topic)).hasSameSizeAs(VALUES).containsAll(VALUES);
  }

  @Test
  void whatIsSentWithoutAcksIsStoredThoughTheClientHangsUp() throws Exception {
    try (RawClient client = RawClient.overTls(cluster.port(1), cluster.authorityFile())) {
      client.authenticate(cluster.token(KafkaCluster.PRODUCER));
      for (String value : VALUES.subList(0, 200)) {
        client.send(
            RawClient.request(topic, RawClient.batch(1, 0, List.of(value))).setAcks((short) 0),
            RawClient.PRODUCE_VERSION);
      }
    }
    KafkaCluster.await("every record", () -> cluster.stored(topic).size() == 200);
  }

  private void assertStoredInOrder(StockClient client) throws Exception {
    sendAll(client);
    List<Delivery> stored = cluster.stored(topic);
    assertThat(stored).map(KafkaCluster::valueOf).isEqualTo(VALUES);
    for (Delivery delivery : stored) {
      assertThat(delivery.message().key()).isEqualTo("merchant");
      assertThat(delivery.message().subKey()).isEqualTo("order");
      assertThat(delivery.message().headers()).isEmpty();
    }
  }

  private static void sendAll(StockClient client) throws Exception {
    try (client) {
      for (String value : VALUES) {
        client.send("merchant", value);
      }
      client.finish();
    }
  }

  @Test
  void aKeyHasSeveralSubKeysOnlyWithTheHeader() throws Exception {
    String one = cluster.newTopic(1);
    try (var producer = StockClient.producer(settings)) {
      for (int i = 0; i < 100; i++) {
        var withHeader = new ProducerRecord<>(one, "with", "");
        withHeader.headers().add(Messages.SUB_KEY_HEADER, ("order-" + i).getBytes(UTF_8));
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
        .containsEntry(Messages.ORIGINAL_KEY_HEADER, binary)
        .containsEntry("trace", new byte[] {1})
        .containsEntry("trace#2", new byte[] {2})
        .containsKeys("flag", Messages.NULL_VALUE_HEADER);
  }

  @Test
  void aRejectedRecordLeavesTheBatchesBehindItStoredOnceAndInOrder() throws Exception {
    settings.put("max.request.size", KafkaConnection.MAX_REQUEST_BYTES);
    settings.put("batch.size", 1_000);
    try (var producer = StockClient.producer(settings)) {
      Future<?> tooLarge = null;
      for (String value : VALUES) {
        var _ = producer.send(new ProducerRecord<>(topic, "merchant", value));
        if (value.startsWith("50 ")) {
          tooLarge =
              producer.send(new ProducerRecord<>(topic, "x".repeat(Limits.MESSAGE_BYTES + 1)));
        }
      }
      assertThatThrownBy(tooLarge::get).hasCauseInstanceOf(RecordTooLargeException.class);
    }
    assertThat(cluster.storedValues(topic)).isEqualTo(VALUES);
  }

  @Test
  void kcatGoesOnPastARejectedRecord() throws Exception {
    String[] more = {
      "-Xenable.idempotence=true", "-Xmessage.max.bytes=2000000", "-Xbatch.num.messages=1"
    };
    try (var kcat = StockClient.kcatProducer(cluster, cluster.port(1), topic, more)) {
      for (String value : VALUES.subList(0, 100)) {
        kcat.send("merchant", value);
        if (value.startsWith("50 ")) {
          kcat.send("merchant", "x".repeat(Limits.MESSAGE_BYTES));
        }
      }
      assertThat(kcat.awaitOutput()).containsOnlyOnce("Delivery failed").contains("too large");
    }
    assertThat(cluster.storedValues(topic)).isEqualTo(VALUES.subList(0, 100));
  }

  @Test
  void aProducerTakesANewEpochBeforeItsSequenceWraps() throws Exception {
    settings.put("batch.size", 1_000);
    try (var producer = StockClient.producer(settings)) {
      producer.send(new ProducerRecord<>(topic, "merchant", VALUES.getFirst())).get();
      skipSequences(producer, ProducerEpoch.MAX_SEQUENCE - 100);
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
            new ProducerEpoch(0, (short) 1).number(0, 0),
            new ProducerEpoch(0, (short) 2).number(0, 0));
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
    try (var producer = StockClient.producer(settings)) {
      assertThatThrownBy(producer::initTransactions)
          .hasStackTraceContaining(Refusals.NO_TRANSACTIONS);
    }
    try (var kcat =
        StockClient.kcatProducer(cluster, cluster.port(1), topic, "-Xtransactional.id=outbox")) {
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
    try (var kcat = StockClient.kcat(cluster, cluster.port(1), "-G", "ledger", topic)) {
      assertThat(kcat.awaitOutput()).contains(Refusals.NO_CONSUMERS);
    }
  }

  @Test
  void theAccessRulesApply() throws Exception {
    cluster.admin.createTopic("vault", 1, TopicSettings.DEFAULT);
    try (var producer = StockClient.producer(settings)) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("vault", "x")).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
    settings.put("sasl.jaas.config", StockClient.login("wrong"));
    try (var producer = StockClient.producer(settings)) {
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
    for (String version : List.of("4.4.0", "0.1")) {
      try (RawClient reader = RawClient.overTls(cluster.port(1), cluster.authorityFile())) {
        reader.callItself("apache-kafka-java", version).authenticate(token);
        assertThat(reader.produce(topic, RawClient.batch(1, 0, List.of("x"))))
            .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
      }
    }
    assertThat(cluster.stored(topic)).isEmpty();
    try (RawClient reader = RawClient.overTls(cluster.port(1), cluster.authorityFile())) {
      assertThat(reader.authenticate(token)).isEqualTo(Errors.NONE);
      cluster.authority().rotate("reader");
      cluster.authority().retireOldTokens("reader");
      assertThatThrownBy(reader::receiveFrame).isInstanceOf(EOFException.class);
    }
  }
}
