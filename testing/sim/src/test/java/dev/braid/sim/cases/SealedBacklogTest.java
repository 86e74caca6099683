package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A lane is sealed while its producers hold a backlog behind narrowed windows. That is the usual
 * state of a lane that is shed, or split again, on a cluster that is short of CPU.
 *
 * <p>The queue that the windows kept in the producers must not land in front of the child's leader
 * and all its other keys.
 */
class SealedBacklogTest {
  private static final int EVENTS_PER_SECOND = 4_000;

  private int elections;

  @Test
  void aBacklogStaysInItsProducersWhenItsLaneIsSealed() {
    int runsWithElections = 0;
    for (int seed = 1; seed <= 3; seed++) {
      assertNoFlood(seed, 2 * EVENTS_PER_SECOND, true);
      runsWithElections += Integer.signum(elections);
    }
    assertThat(runsWithElections).isLessThan(2);
  }

  @ParameterizedTest(name = "the lane is sealed: {0}")
  @ValueSource(booleans = {false, true})
  void aBacklogCausesNoElection(boolean move) {
    assertNoFlood(2 * EVENTS_PER_SECOND, move);
    assertThat(elections).isZero();
  }

  @ParameterizedTest(name = "the lane is sealed: {0}")
  @ValueSource(booleans = {false, true})
  void onMostSeedsItCausesNone(boolean move) {
    assertNoFlood(2, 2 * EVENTS_PER_SECOND, move);
    assertThat(elections).isZero();
  }

  @Test
  void aLoadOfFourTimesWhatALeaderCanTakeCausesNoElection() {
    for (int seed = 1; seed <= 3; seed++) {
      assertNoFlood(seed, 4 * EVENTS_PER_SECOND, true);
      assertThat(elections).isZero();
    }
  }

  @Test
  void controlTheLaneIsNotSealed() {
    assertNoFlood(2 * EVENTS_PER_SECOND, false);
  }

  @Test
  void controlThereIsNoBacklog() {
    assertNoFlood(EVENTS_PER_SECOND / 4, true);
    assertThat(elections).isZero();
  }

  private void assertNoFlood(int peak, boolean move) {
    assertNoFlood(1, peak, move);
  }

  private void assertNoFlood(long seed, int peak, boolean move) {
    TopicSettings byHand = TopicSettings.DEFAULT.withSplitting(false);
    Shop shop = new Shop(seed, 6, 6, byHand, LogSettings.DEFAULT, Tuning.DEFAULT);
    LaneInfo lane = shop.startingLaneOf("hot");
    LaneInfo elsewhere =
        shop.startingLanes.stream().filter(it -> it.log() != lane.log()).findFirst().orElseThrow();
    elections = 0;
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, ProducerOptions.DEFAULT))
            .limit(100)
            .toList();
    shop.run(1);
    shop.cluster.nodes().forEach(it -> it.machine().limitCpu(EVENTS_PER_SECOND));
    shop.world.watch((_, line) -> elections += line.contains("leading in term") ? 1 : 0);
    Traffic hot = shop.merchant("hot").from(producers).ofOrdersAtOnce(100_000).at(peak);
    Traffic others = shop.merchants(Shop.keysIn(elsewhere.range(), 20)).at(50);
    shop.run(5);
    hot.at(EVENTS_PER_SECOND / 4);

    Trap appends = shop.cluster.aim().atAppendsTo(id -> Ids.logOf(id) == elsewhere.log()).always();
    if (move) {
      shop.admin.start(new Operation.MoveLane(lane.id(), elsewhere.log()), _ -> {});
    }
    shop.run(1);
    int appendsInASecond = appends.count();
    shop.run(15);
    shop.close();

    assertThat(appendsInASecond)
        .as(
            "appends in a second; %d elections followed, and other keys waited %.0f ms",
            elections, others.acknowledgements().longest())
        .isLessThan(2 * EVENTS_PER_SECOND);
  }
}
