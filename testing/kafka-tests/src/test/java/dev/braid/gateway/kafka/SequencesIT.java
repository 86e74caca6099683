package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.RawClient.batch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.protocol.Errors.CORRUPT_MESSAGE;
import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_EPOCH;
import static org.apache.kafka.common.protocol.Errors.INVALID_RECORD;
import static org.apache.kafka.common.protocol.Errors.MESSAGE_TOO_LARGE;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.PRODUCER_FENCED;
import static org.apache.kafka.common.protocol.Errors.RECORD_LIST_TOO_LARGE;
import static org.apache.kafka.common.protocol.Errors.REQUEST_TIMED_OUT;
import static org.apache.kafka.common.protocol.Errors.UNSUPPORTED_FOR_MESSAGE_FORMAT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.client.BraidException;
import dev.braid.protocol.Limits;
import dev.braid.server.local.LocalNode;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retries, gaps and late batches, one at a time, on connections to several gateways. */
@Timeout(120)
class SequencesIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(3, false);

  private final String topic = cluster.newTopic(1);

  @Test
  void aRetryAtAnotherGatewayAfterASplitIsStoredOnce() throws IOException {
    MemoryRecords keyed = batch(7, 0, IntStream.range(0, 200).mapToObj(i -> "key-" + i).toList());
    SimpleRecord[] same = new SimpleRecord[100];
    Arrays.fill(same, new SimpleRecord(new byte[1]));
    var keyless = MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 200, same);
    for (int node = 1; node <= 3; node++) {
      try (RawClient client = connect(node)) {
        assertThat(client.produce(topic, keyed, keyless)).containsExactly(NONE, NONE);
      }
      splitTheFirstOf(1 + 3 * (node - 1), 4);
    }
    assertThat(cluster.stored(topic)).hasSize(300);
  }

  /** A split whose log changes leaders is sent again, and may then find its own lane sealed. */
  private void splitTheFirstOf(int lanes, int ways) {
    awaitOpen(lanes);
    try {
      cluster.admin.splitLane(cluster.openLanes(topic).getFirst().id(), ways);
    } catch (BraidException e) {
      assertThat(e).hasMessageContaining("may have been carried out");
      awaitOpen(lanes + ways - 1);
    }
  }

  /** The directory hears of a seal after its caller does. */
  private void awaitOpen(int lanes) {
    KafkaCluster.await(lanes + " open lanes", () -> cluster.openLanes(topic).size() == lanes);
  }

  @Test
  void aClientThatIsNotListedIsRefusedIdempotenceAndNothingElse() throws IOException {
    for (boolean hasName : List.of(true, false)) {
      try (RawClient client = new RawClient(cluster.port(1))) {
        if (hasName) {
          client.callItself("apache-kafka-java", "4.4.0-patched");
        }
        assertThat(client.produce(topic, one(0, 0, "refused")))
            .containsExactly(UNSUPPORTED_FOR_MESSAGE_FORMAT);
        assertThat(client.lastError)
            .contains(
                hasName ? "4.4.0-patched" : "the client (unnamed) is not",
                "enable.idempotence=false");
        assertThat(client.produce(topic, plain("taken"))).containsExactly(NONE);
      }
    }
    assertThat(cluster.storedValues(topic)).containsExactly("taken", "taken");
  }

  @Test
  void onOneConnectionOnlyTheNextBatchOrATrueRepeatIsAcknowledged() throws IOException {
    try (RawClient client = connect(1)) {
      assertThat(client.produce(topic, one(0, 6, "b"), one(0, 5, "a"), one(0, 6, "b")))
          .as("until the oldest is retried")
          .containsOnly(REQUEST_TIMED_OUT);
      assertThat(client.produce(topic, one(0, 5, "a"), one(0, 6, "b"), one(0, 5, "a")))
          .containsOnly(NONE);
      assertThat(client.produce(topic, one(0, 6, "other"), one(0, 4, "older")))
          .containsOnly(INVALID_RECORD);
      assertThat(client.lastError).contains("sequence 4 does not rise: 7 is due");
      assertThat(client.produce(topic, one(0, 8, "gap"), one(1, 1, "ahead")))
          .containsOnly(OUT_OF_ORDER_SEQUENCE_NUMBER);
      assertThat(client.produce(topic, one(1, 0, "c"), one(0, 7, "fenced"), plain("d")))
          .containsExactly(NONE, INVALID_PRODUCER_EPOCH, NONE);
      assertThat(client.produce(topic, one(1, 1, "e"), batch(2, 0, List.of("f"))))
          .containsOnly(NONE);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "b", "c", "d", "e", "f");
  }

  /** The Java client would answer OUT_OF_ORDER_SEQUENCE_NUMBER by renumbering "c". */
  @Test
  void aStoredBatchKeepsItsSequenceWhenTheDeliveryOfAnEarlierOneTimesOut() throws IOException {
    try (RawClient unheard = connect(1);
        RawClient retries = connect(2)) {
      unheard.produce(topic, one(0, 0, "a"), one(0, 1, "given up"), one(0, 2, "c"));
      assertThat(retries.produce(topic, one(0, 0, "a"), one(0, 2, "c"), one(0, 3, "d")))
          .containsExactly(NONE, REQUEST_TIMED_OUT, REQUEST_TIMED_OUT);
      assertThat(retries.produce(topic, one(0, 2, "c"), one(0, 3, "d"))).containsOnly(NONE);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "given up", "c", "d");
  }

  @Test
  void aNewEpochIsRefusedWhileAStoredBatchIsUnanswered() throws IOException {
    try (RawClient unheard = connect(1);
        RawClient retries = connect(2);
        RawClient givesUp = connect(3)) {
      unheard.produce(topic, one(0, 0, "a"), one(0, 1, "given up"), one(0, 2, "c"));
      assertThat(retries.produce(topic, one(0, 0, "a"))).containsExactly(NONE);
      assertThat(retries.produce(topic, one(1, 0, "c"))).containsExactly(PRODUCER_FENCED);
      assertThat(givesUp.produce(topic, one(1, 0, "c"))).containsExactly(PRODUCER_FENCED);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "given up", "c");
  }

  @Test
  void soItIsIfItsFirstBatchWasGivenUp() throws IOException {
    try (RawClient unheard = connect(1);
        RawClient renumbers = connect(2)) {
      unheard.produce(topic, one(0, 0, "a"), one(0, 1, "b"), one(0, 2, "c"));
      assertThat(renumbers.retry(topic, one(1, 1, "c"))).containsExactly(PRODUCER_FENCED);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "b", "c");
  }

  @Test
  void anEpochThatHasBegunGoesOnAtAnotherGateway() throws IOException {
    try (RawClient first = connect(1);
        RawClient next = connect(2)) {
      first.produce(topic, one(1, 0, "a"));
      assertThat(next.retry(topic, one(1, 1, "b"))).containsExactly(NONE);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "b");
  }

  @Test
  void aNewEpochIsTakenIfItCanRepeatNothing() throws IOException {
    try (RawClient first = connect(1);
        RawClient retries = connect(2)) {
      assertThat(first.produce(topic, one(1, 0, "a"))).as("its first").containsExactly(NONE);
      assertThat(first.produce(topic, one(2, 0, "b"))).as("all answered").containsExactly(NONE);
      assertThat(retries.produce(topic, one(2, 0, "b"))).containsExactly(NONE);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "b");
  }

  @Test
  void librdkafkaMayRetryItsOtherTopicsBeforeARejection() throws IOException {
    MemoryRecords tooLarge = batch(2, 0, List.of("x".repeat(600_000)));
    try (RawClient client = new RawClient(cluster.port(1)).callItself("librdkafka", "2.0.2")) {
      assertThat(client.produce(topic, tooLarge)).containsExactly(REQUEST_TIMED_OUT);
    }
  }

  /** Once it has retried a batch, it takes OUT_OF_ORDER_SEQUENCE_NUMBER for a fatal error. */
  @Test
  void librdkafkaIsToldToRetryTheBatchesBehindARejection() throws IOException {
    MemoryRecords tooLarge = one(0, 1, "x".repeat(Limits.MESSAGE_BYTES));
    try (RawClient client = new RawClient(cluster.port(1)).callItself("librdkafka", "2.0.2")) {
      client.produce(topic, one(0, 0, "a"));
      assertThat(client.produce(topic, tooLarge, one(0, 2, "b")))
          .containsExactly(MESSAGE_TOO_LARGE, REQUEST_TIMED_OUT);
      assertThat(client.produce(topic, one(1, 0, "b"))).containsExactly(NONE);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "b");
  }

  @Test
  void aBatchThatIsBeingStoredIsAnsweredBeforeItsClientHangsUp() throws IOException {
    List<String> values = IntStream.range(0, 10_000).mapToObj(Integer::toString).toList();
    int sent = 0;
    try (RawClient client = connect(1)) {
      client.timeoutMillis = 1;
      // The port looks at its batches ten times a second, and one may be quicker than that.
      while (client.produce(topic, batch(1, sent, values)).contains(NONE)) {
        sent += values.size();
        assertThat(sent).as("records with no early answer").isLessThan(500_000);
      }
      assertThat(client.retry(topic, batch(1, sent, values))).containsExactly(NONE);
    }
    assertThat(cluster.stored(topic).size()).isEqualTo(sent + values.size());
  }

  @Test
  void headersThatAMessageHasNoRoomForArePackedIntoOne() throws IOException {
    Header[] headers = new Header[Limits.HEADERS + 1];
    Arrays.setAll(headers, i -> new RecordHeader("h" + i, "v".getBytes(UTF_8)));
    var full =
        new SimpleRecord(0, new byte[1], new byte[1], Arrays.copyOf(headers, Limits.HEADERS));
    var over = new SimpleRecord(0, new byte[1], new byte[1], headers);
    try (RawClient client = connect(1)) {
      assertThat(client.produce(topic, MemoryRecords.withRecords(Compression.NONE, full, over)))
          .containsExactly(NONE);
    }
    var stored = cluster.stored(topic).stream().map(it -> it.message().headers()).toList();
    assertThat(stored.getFirst()).hasSize(Limits.HEADERS).containsKey("h127");
    assertThat(stored.getLast())
        .hasSize(Limits.HEADERS)
        .containsEntry(
            MessageBuilder.MORE_HEADERS_HEADER,
            "\0\0\0\4h127\0\0\0\1v\0\0\0\4h128\0\0\0\1v".getBytes(UTF_8));
  }

  /** The Java client before 4.2 would send it again until its delivery timed out. */
  @Test
  void aBatchThatComesBackUnsplitIsRejectedForGood() throws IOException {
    MemoryRecords tooLarge = batch(1, 0, List.of("a", "x".repeat(600_000)));
    try (RawClient client = connect(1)) {
      assertThat(client.produce(topic, tooLarge, tooLarge))
          .containsExactly(MESSAGE_TOO_LARGE, RECORD_LIST_TOO_LARGE);
    }
  }

  @Test
  void aDefaultBatchOfLibrdkafkaMayHaveManyHeaders() throws IOException {
    Header[] headers = new Header[20];
    Arrays.setAll(headers, i -> new RecordHeader("h" + i, new byte[1]));
    SimpleRecord[] records = new SimpleRecord[10_000];
    Arrays.fill(records, new SimpleRecord(0, new byte[1], new byte[1], headers));
    try (RawClient client = connect(1)) {
      assertThat(client.produce(topic, MemoryRecords.withRecords(Compression.NONE, records)))
          .containsExactly(NONE);
    }
    assertThat(cluster.stored(topic)).hasSize(10_000);
  }

  @Test
  void aProducerThatReturnsAfterAnotherWasRejectedIsJudgedByItsLanes() throws IOException {
    MemoryRecords tooLarge = batch(2, 0, List.of("x".repeat(600_000)));
    try (RawClient client = connect(1)) {
      assertThat(client.produce(topic, one(0, 0, "a"), tooLarge, one(0, 0, "other")))
          .containsExactly(NONE, MESSAGE_TOO_LARGE, INVALID_RECORD);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a");
  }

  /** The late one reuses a sequence, fills a gap, or is of an epoch that has ended. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0"})
  void aBatchThatAnotherGatewayHasPassedGetsAnError(int epoch, int sequence) throws IOException {
    try (RawClient stale = connect(1);
        RawClient current = connect(2)) {
      stale.produce(topic, one(0, 0, "created"));
      if (epoch > 0) {
        current.produce(topic, one(0, 0, "created")); // No epoch may begin while that is in doubt.
      }
      MemoryRecords next = one(epoch, sequence, "captured");
      assertThat(current.produce(topic, next, next)).endsWith(NONE);
      assertThat(stale.produce(topic, one(0, 1, "authorized"))).containsExactly(INVALID_RECORD);
      assertThat(stale.lastError).contains("does not rise");
    }
    assertThat(cluster.storedValues(topic)).containsExactly("created", "captured");
  }

  /** After the split, no lane can compare the contents of sequence 1. */
  @Test
  void aCloneIsNotAcknowledgedWhereATrueRetryIs() throws IOException {
    try (RawClient original = connect(1);
        RawClient retry = connect(2);
        RawClient clone = connect(3)) {
      original.produce(topic, one(0, 0, "a"), one(0, 1, "b"), one(0, 2, "c"));
      splitTheFirstOf(1, 2);
      assertThat(retry.produce(topic, one(0, 1, "b"), one(0, 1, "b"))).endsWith(NONE);
      assertThat(clone.produce(topic, one(0, 1, "x"))).containsExactly(REQUEST_TIMED_OUT);
      assertThatThrownBy(() -> clone.produce(topic, one(0, 1, "x")))
          .isInstanceOf(EOFException.class);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "b", "c");
  }

  /** Its one retry is spent on the timeout, so it gives up the batch that is then asked for. */
  @Test
  void aClientThatRunsOutOfRetriesOnANewConnectionGoesOn() throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", "" + cluster.port(2), "retries", 1, "request.timeout.ms", 2_000);
    List<String> acknowledged = new ArrayList<>();
    try (var producer = KafkaCluster.producer(settings)) {
      BooleanSupplier send =
          () -> {
            String value = "" + System.nanoTime();
            var answer = producer.send(new ProducerRecord<>(topic, "merchant", value));
            producer.flush();
            return isAcknowledged(answer) && acknowledged.add(value);
          };
      KafkaCluster.await("a first record", send);
      cluster.processes.node(2).pause();
      var _ = producer.send(new ProducerRecord<>(topic, "merchant", "given up"));
      Thread.sleep(3_000);
      cluster.processes.node(2).resume();
      producer.flush();
      KafkaCluster.await("a later record", send);
    }
    cluster.awaitHealthy();
    assertThat(cluster.storedValues(topic))
        .containsSubsequence(acknowledged)
        .doesNotHaveDuplicates();
  }

  private static boolean isAcknowledged(Future<?> answer) {
    return catchThrowable(answer::get) == null;
  }

  /** Otherwise the second would pass for the connection's first, and the retry for a duplicate. */
  @Test
  void noBatchOvertakesOneThatWasDamagedOnItsWay() throws IOException {
    MemoryRecords damaged = one(0, 0, "a");
    damaged.buffer().put(damaged.sizeInBytes() - 2, (byte) '?');
    try (RawClient client = connect(1)) {
      assertThat(client.produce(topic, damaged, one(0, 1, "b"))).containsOnly(CORRUPT_MESSAGE);
    }
    try (RawClient client = connect(1)) {
      assertThat(client.produce(topic, one(0, 0, "a"), one(0, 1, "b"))).containsOnly(NONE);
    }
    assertThat(cluster.storedValues(topic)).containsExactly("a", "b");
  }

  @Test
  void aGatewayThatWakesFromALongPauseDropsWhatWaitsInItsSockets() throws Exception {
    try (RawClient client = connect(3)) {
      client.produce(topic, plain("before"));
      cluster.processes.node(3).pause();
      client.send(RawClient.request(topic, plain("late")), RawClient.PRODUCE_VERSION);
      Thread.sleep(5_500);
      cluster.processes.node(3).resume();
      assertThatThrownBy(client::receive).isInstanceOf(IOException.class);
    }
    cluster.awaitHealthy();
    assertThat(cluster.storedValues(topic)).containsExactly("before");
  }

  /** Once greeted, librdkafka asks that node for metadata again and again. */
  @Test
  void aGatewayThatCannotReachTheOthersGreetsNoClient() {
    List<LocalNode> others = cluster.processes.nodes().subList(1, 3);
    others.forEach(LocalNode::pause);
    Throwable thrown = catchThrowable(() -> connect(1).close());
    others.forEach(LocalNode::resume);
    cluster.awaitHealthy();
    assertThat(thrown).isInstanceOf(EOFException.class);
  }

  private static MemoryRecords one(int epoch, int sequence, String value) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, 1, (short) epoch, sequence, record(value));
  }

  private static MemoryRecords plain(String value) {
    return MemoryRecords.withRecords(Compression.NONE, record(value));
  }

  private static SimpleRecord record(String value) {
    return new SimpleRecord(0, "merchant".getBytes(UTF_8), value.getBytes(UTF_8));
  }

  private static RawClient connect(int node) throws IOException {
    return new RawClient(cluster.port(node)).callItself("apache-kafka-java", "4.4.0");
  }
}
