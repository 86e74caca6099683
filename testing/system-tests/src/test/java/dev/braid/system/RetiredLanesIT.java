package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * As {@code RetiredLanesTest}, on real processes: 150 producers wake, and each sends 100 messages
 * to a range whose 32 lanes have since been merged and retired. The topic has 2,000 lanes.
 *
 * <p>The producer window is short only so that the lanes retire soon.
 */
@Tag("slow")
class RetiredLanesIT {
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final int PRODUCERS = 150;
  private static final int SENDS_EACH = 100;
  private static final int PROMISED_MILLIS = 5_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void relayedProducersThatWakeAfterTheirLanesAreRetiredWaitAtMostFiveSeconds() {
    wake(true, 1);
  }

  @Test
  void directProducersThatWakeAfterTheirLanesAreRetiredWaitAtMostFiveSeconds() {
    wake(true, 32);
  }

  @Test
  void controlTheLanesAreSealedButNotRetired() {
    wake(false, 32);
  }

  private void wake(boolean retired, int connections) {
    cluster.start(3, Map.of("producer-window-millis", "8000"));
    cluster.admin.createTopic(
        "payments", 2_000, retired ? BY_HAND.withRetention(Duration.ofSeconds(1)) : BY_HAND);
    cluster.admin.createTopic("clicks", 3, BY_HAND);
    Producer bystander = cluster.braid.producer("clicks");
    LaneInfo lane = lanesIn(Range.ALL).getFirst();
    cluster.admin.splitLane(lane.id(), 32);
    Wait.until(() -> assertThat(lanesIn(lane.range())).hasSize(32));
    ProducerOptions options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    try (Braid stale = Braid.builder().seeds(cluster.processes.seeds()).threads(2).build()) {
      List<Producer> producers =
          Stream.generate(() -> stale.producer("payments", options)).limit(PRODUCERS).toList();
      producers.forEach(producer -> producer.ready().join());
      cluster.admin.mergeLanes(lanesIn(lane.range()).stream().map(LaneInfo::id).toList());
      Wait.millis(25_000);
      if (retired) {
        Wait.until(() -> assertThat(cluster.admin.cluster().seals()).isEmpty());
      }

      List<String> keys =
          Stream.iterate(0, i -> i + 1)
              .map(i -> "merchant-" + i)
              .filter(key -> lane.range().overlaps(Range.ofKey(key)))
              .limit(SENDS_EACH)
              .toList();
      List<CompletableFuture<Long>> waits = new ArrayList<>();
      for (Producer producer : producers) {
        keys.forEach(key -> waits.add(timed(producer, key)));
      }
      List<CompletableFuture<Long>> othersWaits = new ArrayList<>();
      for (int i = 0; i < 50; i++) {
        othersWaits.add(timed(bystander, "visitor-" + i));
        Wait.millis(100);
      }

      assertThat(longestOf(waits))
          .as("the longest wait, in ms; another topic's was %d", longestOf(othersWaits))
          .isLessThan(PROMISED_MILLIS);
    }
  }

  private static long longestOf(List<CompletableFuture<Long>> waits) {
    return waits.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
  }

  private static CompletableFuture<Long> timed(Producer producer, String key) {
    long began = System.nanoTime();
    return producer
        .send(Message.of(key, "order", new byte[8]))
        .handle((_, _) -> (System.nanoTime() - began) / 1_000_000);
  }

  private List<LaneInfo> lanesIn(Range range) {
    var view = cluster.admin.cluster();
    return view.openLanes(view.topic("payments").orElseThrow().id()).stream()
        .filter(lane -> lane.range().overlaps(range))
        .toList();
  }
}
