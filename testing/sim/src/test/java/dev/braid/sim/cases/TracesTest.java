package dev.braid.sim.cases;

import static dev.braid.protocol.model.NodeReport.Count.TRACE_MILLIS;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Stage;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A delay is counted in the stage that caused it. */
class TracesTest {
  private final Shop shop = Shop.byHand(3, 1);

  @Test
  void aSlowHandlerShowsInTheWorker() {
    shop.ledger(1, 60 * MILLISECOND);
    sendInTurn(10);

    assertThat(shop.marks("traces.other.50.count")).isEqualTo(10);
    assertThat(shop.marks("traces.other.50.worker") / 10_000).isBetween(59L, 65L);
  }

  @Test
  void slowDisksShowInTheCommit() {
    shop.cluster.nodes().forEach(node -> node.machine().disk().steadySyncTime(60 * MILLISECOND));
    sendInTurn(10);

    assertThat(longestStageFrom(50)).isEqualTo(Stage.COMMIT);
  }

  @Test
  void aParentsBacklogShowsInTheGate() {
    shop.ledger(1, 10 * MILLISECOND);
    Traffic burst = shop.everyone().at(2_000);
    shop.run(0.1);
    burst.stop();
    shop.admin.split(shop.startingLanes.getFirst().id(), 8);
    shop.everyone().at(100);
    shop.run(0.5);
    shop.close();

    assertThat(longestStageFrom(500)).isEqualTo(Stage.GATE);
  }

  @Test
  void retriesAfterAFrozenLeaderShowInTheProducer() {
    shop.everyone().at(100);
    shop.run(1);
    shop.cluster.leaderOf(shop.startingLanes.getFirst().log()).machine().pause();
    shop.run(3);

    assertThat(longestStageFrom(500)).isEqualTo(Stage.PRODUCER);
  }

  @Test
  void aLaneIsSampledAHundredTimesASecondAtMost() {
    shop.everyone().at(3_000);
    shop.run(1);

    assertThat(
            TRACE_MILLIS.stream()
                .mapToLong(it -> shop.marks("traces.other." + it + ".count"))
                .sum())
        .isBetween(90L, 101L);
  }

  private void sendInTurn(int messages) {
    for (int i = 0; i < messages; i++) {
      shop.producers.getFirst().send("merchant", "order", 16);
      shop.run(0.3);
    }
  }

  private Stage longestStageFrom(int millis) {
    String prefix = "traces.other." + millis + ".";
    assertThat(shop.marks(prefix + "count")).isPositive();
    return Stream.of(Stage.values())
        .max(Comparator.comparingLong(stage -> shop.marks(prefix + stage.label())))
        .orElseThrow();
  }
}
