package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.SendException;
import dev.braid.client.Worker;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A topic, or a group, is deleted and created again at once, under busy, idle and paused workers.
 */
@Tag("slow")
class RecreatedUnderLiveClientsIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private enum State {
    BUSY,
    IDLE,
    PAUSED
  }

  @ParameterizedTest(name = "the whole topic: {0}")
  @ValueSource(booleans = {false, true})
  void theOldWorkerStopsAndTheNewGroupGetsWhatItIsOwed(boolean wholeTopic) throws Exception {
    cluster.start(3, Map.of());
    for (int round = 0; round < 6; round++) {
      String topic = "orders" + round;
      cluster.admin.createTopic(topic, 4, TopicSettings.DEFAULT);
      try (Producer producer = cluster.braid.producer(topic)) {
        recreate(topic, producer, State.values()[round % 3], wholeTopic);
      }
    }
  }

  private void recreate(String topic, Producer producer, State state, boolean wholeTopic)
      throws InterruptedException {
    Set<MessageId> seen = ConcurrentHashMap.newKeySet();
    Worker old =
        cluster.braid.worker(
            topic,
            "ledger",
            it -> {
              seen.add(it.id());
              Thread.sleep(state == State.BUSY ? 15 : 0);
            });
    CompletableFuture<Void> stopped = old.stopped();
    Set<MessageId> before = send(producer);
    Wait.until(() -> assertThat(seen.size()).isGreaterThanOrEqualTo(state == State.BUSY ? 1 : 200));
    if (state == State.PAUSED) {
      old.pause();
    }
    Thread.sleep(500);

    if (wholeTopic) {
      cluster.admin.deleteTopic(topic);
      cluster.admin.createTopic(topic, 4, TopicSettings.DEFAULT);
    } else {
      cluster.admin.deleteGroup(topic, "ledger");
    }
    cluster.admin.ensureGroup(topic, "ledger", GroupSettings.DEFAULT);
    Set<MessageId> owed = send(producer);
    owed.addAll(wholeTopic ? Set.of() : before);
    try (Producer fresh = cluster.braid.producer(topic)) {
      Set<MessageId> after = send(fresh);
      assertThat(after).hasSize(200);
      owed.addAll(after);
    }

    Wait.until(() -> assertThat(stopped).isCompletedExceptionally());
    assertThat(seen).isSubsetOf(before);
    Set<MessageId> got = ConcurrentHashMap.newKeySet();
    try (Worker _ = cluster.braid.worker(topic, "ledger", it -> got.add(it.id()))) {
      Wait.until(() -> assertThat(got.size()).isGreaterThanOrEqualTo(owed.size()));
      Thread.sleep(300);
    }
    assertThat(got).isEqualTo(owed);
  }

  /** Returns those that were saved. */
  private static Set<MessageId> send(Producer producer) {
    List<CompletableFuture<MessageId>> sends = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      try {
        sends.add(
            producer.send(Message.of("shop-" + i, "order", new byte[8])).exceptionally(_ -> null));
      } catch (SendException refused) {
        // Then it is not owed.
      }
    }
    return new HashSet<>(
        sends.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList());
  }
}
