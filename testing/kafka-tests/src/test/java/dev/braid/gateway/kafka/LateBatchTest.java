package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A client gives up on a batch, and stores a later one through another gateway, in the same epoch
 * or the next. The first batch must never be stored after it.
 */
@Timeout(120)
class LateBatchTest {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(3, false);

  private final String topic = cluster.newTopic(1);

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void itsGatewayWasFrozen(short epoch, int sequence) throws Exception {
    cluster.awaitHealthy();
    try (RawClient stale = connect(1)) {
      stale.produce(topic, batch((short) 0, 0, "created"));
      cluster.processes.node(1).pause();
      var late = RawClient.request(topic, batch((short) 0, 1, "authorized"));
      stale.send(late, RawClient.PRODUCE_VERSION);
    }
    try (RawClient current = connect(2)) {
      current.produce(topic, batch(epoch, 2 * sequence, "captured"));
    } finally {
      cluster.processes.node(1).resume();
    }
    assertThatNothingFollows("captured");
  }

  /** The gateway does not see the client hang up, as when it is cut off from the client too. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void itsGatewayReachesTheLeaderAfterTheRequestsTimeout(short epoch, int sequence)
      throws Exception {
    try (RawClient stale = connect(1);
        RawClient current = connect(2)) {
      current.produce(topic, batch(epoch, sequence, "captured"));
      var late = RawClient.request(topic, batch((short) 0, 0, "authorized")).setTimeoutMs(1);
      stale.send(late, RawClient.PRODUCE_VERSION);
      assertThatThrownBy(stale::receive).isInstanceOf(IOException.class);
    }
    assertThatNothingFollows("captured");
  }

  private void assertThatNothingFollows(String last) throws InterruptedException {
    cluster.awaitHealthy();
    Thread.sleep(2_000);
    assertThat(cluster.storedValues(topic)).endsWith(last);
  }

  private static MemoryRecords batch(short epoch, int sequence, String value) {
    var record = new SimpleRecord(0, "merchant".getBytes(UTF_8), value.getBytes(UTF_8));
    return MemoryRecords.withIdempotentRecords(Compression.NONE, 1, epoch, sequence, record);
  }

  private static RawClient connect(int node) throws IOException {
    return new RawClient(cluster.port(node)).callItself("apache-kafka-java", "4.4.0");
  }
}
