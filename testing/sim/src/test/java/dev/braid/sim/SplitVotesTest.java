package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader falls silent, and both of its followers are slow to save a vote. */
class SplitVotesTest {
  @ParameterizedTest(name = "every fsync takes {0} ms")
  @ValueSource(ints = {40, 80})
  void aFailoverTakesUnderFiveSecondsOnEverySeed(int syncMillis) {
    for (int seed = 1; seed <= 100; seed++) {
      assertThat(failOver(seed, syncMillis, 0)).as("seed " + seed).isLessThan(5 * SECOND);
    }
  }

  @Test
  void onABusyNetworkAVoteSplitsOnlyOnce() {
    for (int seed = 1; seed <= 30; seed++) {
      assertThat(failOver(seed, 1, 60)).as("seed " + seed).isLessThan(2 * SECOND);
    }
  }

  private static long failOver(long seed, int syncMillis, int delayMillis) {
    World world = World.scripted(seed);
    SimCluster cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
    SimProducer producer = cluster.producer("orders");
    int log = cluster.admin().openLanes("orders").getFirst().log();
    cluster.nodes().forEach(it -> it.machine().disk().syncTime(syncMillis * MILLISECOND));
    if (delayMillis > 0) {
      cluster
          .nodes()
          .forEach(it -> world.network().impair(it.machine(), delayMillis * MILLISECOND, 0));
    }
    world.runFor(SECOND);

    cluster.leaderOf(log).machine().pause();
    Sent sent = producer.send("merchant", "order");
    cluster.await("it is saved", sent::isSaved);
    return sent.waitNanos();
  }
}
