package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A producer has ten seconds' worth of its quota to send, and a minute to do it in. */
@Tag("slow")
class KafkaQuotaIT {
  @RegisterExtension static final KafkaCluster CLUSTER = new KafkaCluster(1, true);

  private static final List<String> VALUES =
      IntStream.range(0, 200).mapToObj("%0950d"::formatted).toList();

  /** The control. */
  @Test
  void smallBatchesAreStored() {
    assertStoredOnceAndInOrder("small", 4_000);
  }

  @Test
  void soIsOneThatTakesLongerThanARequestMay() {
    assertStoredOnceAndInOrder("large", 1_000_000);
  }

  @ParameterizedTest
  @CsvSource({"JAVA, true", "JAVA, false", "PYTHON, true", "PYTHON, false"})
  void soAreSeveralInFlight(StockClient.Kind kind, boolean idempotent) throws Exception {
    StockClient client = kind == StockClient.Kind.JAVA ? StockClient.JAVA : StockClient.PYTHON;
    String token = limit(kind + "-" + idempotent);
    Map<String, Object> settings = CLUSTER.javaSettings(token);
    if (client == StockClient.PYTHON) {
      settings
          .keySet()
          .retainAll(Set.of("bootstrap.servers", "security.protocol", "sasl.mechanism"));
      settings.putAll(Map.of("sasl.username", "any", "sasl.password", token));
      settings.put("ssl.ca.location", CLUSTER.authorityFile());
      settings.put("topic.request.timeout.ms", 3_000);
    }
    settings.putAll(Map.of("batch.size", 80_000, "linger.ms", 5_000, "request.timeout.ms", 3_000));
    settings.put("enable.idempotence", idempotent);
    String topic = CLUSTER.newTopic(1);
    try (Program producer = client.start(CLUSTER, topic, settings)) {
      for (String value : VALUES) {
        producer.send("merchant", value);
      }
      producer.finish();
    }
    List<String> stored = CLUSTER.storedValues(topic);
    assertThat(idempotent ? stored : stored.stream().distinct().sorted().toList())
        .isEqualTo(VALUES);
  }

  /** Told of the rejection while it owes a retry, the client would renumber the first batch. */
  @Test
  void soIsOneWithARejectedBatchBehindIt() throws Exception {
    Map<String, Object> settings = CLUSTER.javaSettings(limit("rejected"));
    settings.putAll(Map.of("batch.size", 250_000, "linger.ms", 5_000, "request.timeout.ms", 3_000));
    settings.put("max.request.size", 2 << 20);
    String topic = CLUSTER.newTopic(1);
    try (Program producer = StockClient.JAVA.start(CLUSTER, topic, settings)) {
      for (String value : VALUES) {
        producer.send("merchant", value);
      }
      producer.send("merchant", "x".repeat(Limits.MESSAGE_BYTES));
      assertThat(producer.awaitOutput()).containsOnlyOnce("Delivery failed");
    }
    assertThat(CLUSTER.storedValues(topic).size()).isEqualTo(VALUES.size());
    assertThat(CLUSTER.storedValues(topic)).isEqualTo(VALUES);
  }

  /** The first batch is given up. The last has the same bytes, since its records bring a time. */
  @Test
  void anEqualBatchBehindAnAcknowledgedOneIsNoRetry() throws Exception {
    Map<String, Object> settings = CLUSTER.javaSettings(limit("equal"));
    settings.putAll(
        Map.of("batch.size", 250_000, "linger.ms", 60_000, "request.timeout.ms", 6_000));
    settings.putAll(Map.of("enable.idempotence", false, "retries", 0));
    String topic = CLUSTER.newTopic(1);
    var between = new ProducerRecord<>(topic, "merchant", "between");
    List<String> values = VALUES.subList(0, 160);
    try (var producer = KafkaCluster.producer(settings)) {
      assertThat(sendAsOne(producer, topic, values)).failsWithin(KafkaCluster.LIMIT);
      KafkaCluster.await("its write", () -> CLUSTER.storedValues(topic).equals(values));
      var _ = producer.send(between);
      producer.flush();
      var _ = sendAsOne(producer, topic, values);
      KafkaCluster.await("a new write", () -> CLUSTER.stored(topic).size() > values.size() + 1);
    }
  }

  private static Future<?> sendAsOne(
      KafkaProducer<String, String> producer, String topic, List<String> values) {
    var answers =
        values.stream()
            .map(it -> producer.send(new ProducerRecord<>(topic, 0, 1L, "merchant", it)))
            .toList();
    producer.flush();
    return answers.getLast();
  }

  @ParameterizedTest
  @CsvSource({"24000", "34000"})
  void soIsOneOfMegabytes(int recordBytes) {
    var settings = CLUSTER.javaSettings(limit("huge-" + recordBytes, recordBytes / 50));
    settings.putAll(
        Map.of("batch.size", 8 << 20, "linger.ms", 20_000, "request.timeout.ms", 3_000));
    settings.putAll(Map.of("compression.type", "gzip", "delivery.timeout.ms", 60_000));
    String topic = CLUSTER.newTopic(1);
    try (var producer = KafkaCluster.producer(settings)) {
      var _ = sendAsOne(producer, topic, Collections.nCopies(200, "x".repeat(recordBytes)));
    }
    assertThat(CLUSTER.stored(topic).size()).isEqualTo(200);
  }

  /** Its connection has no room for the others, which must not keep it from reading the retry. */
  @Test
  void soIsOneOfMegabytesWithOthersBehindIt() throws IOException {
    String token = limit("followed", 2_000);
    String topic = CLUSTER.newTopic(1);
    var huge = new SimpleRecord[200];
    Arrays.fill(huge, new SimpleRecord(0, "merchant".getBytes(UTF_8), new byte[34_000]));
    var gzip = Compression.gzip().build();
    MemoryRecords[] batches = {
      MemoryRecords.withIdempotentRecords(gzip, 1, (short) 0, 0, huge),
      RawClient.batch(1, 200, List.of("a")),
      RawClient.batch(1, 201, List.of("b")),
      RawClient.batch(1, 202, List.of("x".repeat(600_000)))
    };
    try (RawClient client = RawClient.overTls(CLUSTER.port(1), CLUSTER.authorityFile())) {
      client.callItself("librdkafka", "2.0.2").authenticate(token);
      client.timeoutMillis = 200;
      assertThat(client.produce(topic, batches)).containsOnly(Errors.REQUEST_TIMED_OUT);
      assertThat(client.retry(topic, batches))
          .containsExactly(Errors.NONE, Errors.NONE, Errors.NONE, Errors.MESSAGE_TOO_LARGE);
    }
    assertThat(CLUSTER.storedValues(topic).stream().skip(200)).containsExactly("a", "b");
  }

  private static String limit(String principal) {
    return limit(principal, 20);
  }

  /** Returns its token. */
  private static String limit(String principal, int kibibytes) {
    CLUSTER.authority().addRule("quota " + principal + " bytes-per-second " + kibibytes + "KiB");
    CLUSTER.authority().addRule("allow " + principal + " produce open*");
    String token = CLUSTER.token(principal);
    KafkaCluster.await(
        "the new rules", () -> RawClient.accepts(CLUSTER.port(1), CLUSTER.authorityFile(), token));
    return token;
  }

  private static void assertStoredOnceAndInOrder(String principal, int batchBytes) {
    String token = limit(principal);
    String topic = CLUSTER.newTopic(1);
    Map<String, Object> settings = CLUSTER.javaSettings(token);
    settings.put("batch.size", batchBytes);
    settings.put("linger.ms", 5_000);
    settings.put("request.timeout.ms", 3_000);
    settings.put("delivery.timeout.ms", 60_000);

    try (var producer = KafkaCluster.producer(settings)) {
      for (String value : VALUES) {
        var _ = producer.send(new ProducerRecord<>(topic, "merchant", value));
      }
    }

    List<String> stored = CLUSTER.storedValues(topic);
    assertThat(stored.size()).as("messages stored").isEqualTo(VALUES.size());
    assertThat(stored).isEqualTo(VALUES);
  }
}
