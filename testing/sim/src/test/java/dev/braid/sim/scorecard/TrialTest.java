package dev.braid.sim.scorecard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.world.World;
import org.junit.jupiter.api.Test;

/** The scorecard sees what it is meant to measure. */
class TrialTest {
  private static Score play(String load) {
    World world = World.scripted();
    return new Trial(world, Loads.all().get(load).apply(world.dice().fork())).run();
  }

  @Test
  void aCliffIsSplitAndTheSealIsNeeded() {
    Score score = play("cliff");
    assertThat(score.timeToSplit()).isBetween(0.0, 1_000.0);
    assertThat(score.seals()).isPositive();
    assertThat(score.needlessSeals()).isZero();
  }

  @Test
  void aStallOfEveryWorkerShowsInDeliveriesAndNotInAcknowledgements() {
    Score score = play("stall-every-worker");
    assertThat(score.worstSecond()).isGreaterThan(250);
    assertThat(score.longestWait()).isLessThan(50);
  }
}
