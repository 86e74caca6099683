package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hanging up must not free a principal's memory while the work that it began goes on. */
@Timeout(240)
class AbandonedWorkTest {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(1, true);

  private static final String KEY = "merchant";
  private static final int FIRST_SEQUENCE = 1_000_000;

  private final String token = cluster.token(KafkaCluster.PRODUCER);

  /** It is then restarted, so that the next case begins with no memory charged. */
  @AfterEach
  void theNodeStillServes() {
    assertThat(cluster.processes.node(1).process()).as("the node").isPresent();
    String topic = cluster.newTopic(1);
    KafkaCluster.await(
        "a write",
        () -> {
          try (RawClient client = connect()) {
            return client.produce(topic, RawClient.batch(1, 0, List.of(KEY))).contains(Errors.NONE);
          } catch (IOException noRoomYet) {
            return false;
          }
        });
    cluster.processes.node(1).kill();
    cluster.processes.node(1).start();
    cluster.processes.node(1).awaitReady(KafkaCluster.LIMIT);
    cluster.awaitHealthy();
  }

  /** Each topic's lookup needs a handshake, and waits in the queue that all principals share. */
  @ParameterizedTest
  @ValueSource(ints = {1, Session.MAX_TOPICS})
  void lookupsOfTopicsAreBoundedByTheBudget(int topicsPerConnection) {
    boolean refused = false;
    for (int i = 0; i < 100 && !refused; i++) {
      try (RawClient client = connect()) {
        client.send(requestFor("open-absent-" + i, topicsPerConnection), RawClient.PRODUCE_VERSION);
      } catch (IOException noRoom) {
        refused = true;
      }
    }
    assertThat(refused).as("a connection was refused").isEqualTo(topicsPerConnection > 1);
  }

  private static ProduceRequestData requestFor(String prefix, int topics) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    for (int i = 0; i < topics; i++) {
      var partition = new PartitionProduceData().setRecords(RawClient.batch(1, 0, List.of(KEY)));
      var topic = new TopicProduceData().setName(prefix + "-" + i);
      request.topicData().add(topic.setPartitionData(List.of(partition)));
    }
    return request;
  }

  /** Each abandoned batch is 2 KB on the wire, and 7 MB while it waits for a search. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatWaitForASearchAreBoundedByTheBudget(boolean behindSlowSearches) throws Exception {
    String topic = cluster.newTopic(behindSlowSearches ? 1_000 : 1);
    List<RawClient> searching = new ArrayList<>();
    try (var threads = Executors.newFixedThreadPool(4)) {
      try (RawClient client = connect()) {
        client.produce(topic, RawClient.batch(1, FIRST_SEQUENCE, List.of(KEY)));
      }
      for (int i = 0; behindSlowSearches && i < 8; i++) {
        searching.add(connect());
        var keys = IntStream.range(0, 2_000).mapToObj(n -> n == 0 ? KEY : KEY + n).toList();
        var spread = RawClient.request(topic, RawClient.batch(1, 0, keys));
        searching.getLast().send(spread, RawClient.PRODUCE_VERSION);
      }
      SimpleRecord[] large = new SimpleRecord[7];
      Arrays.fill(large, new SimpleRecord(0, KEY.getBytes(UTF_8), new byte[1_000_000]));
      large[0] = new SimpleRecord(0, KEY.getBytes(UTF_8), new byte[1]);
      MemoryRecords late =
          MemoryRecords.withIdempotentRecords(Compression.zstd().build(), 1, (short) 0, 0, large);
      List<Future<?>> attacks = new ArrayList<>();
      for (int i = 0; i < (behindSlowSearches ? 200 : 20); i++) {
        attacks.add(threads.submit(() -> sendAndHangUp(topic, late)));
      }
      for (Future<?> attack : attacks) {
        attack.get();
      }
    } finally {
      for (RawClient client : searching) {
        client.close();
      }
    }
  }

  private Void sendAndHangUp(String topic, MemoryRecords batch) throws InterruptedException {
    try (RawClient client = connect()) {
      client.send(RawClient.request(topic, batch), RawClient.PRODUCE_VERSION);
      Thread.sleep(150);
    } catch (IOException noRoom) {
      // The right answer, once the principal's memory is used.
    }
    return null;
  }

  private RawClient connect() throws IOException {
    RawClient client = RawClient.overTls(cluster.port(1), cluster.authorityFile());
    client.authenticate(token);
    return client.callItself("apache-kafka-java", "4.4.0");
  }
}
