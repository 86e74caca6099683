package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node with nothing to do seldom wakes, and is no slower for that when something fails. */
@Execution(ExecutionMode.CONCURRENT)
class IdleTest {
  private static final int NODES = 3;
  private static final int SECONDS = 10;

  /** Ten for its own heartbeats, ten for each peer's, and the rest for answers. */
  @Test
  void anIdleNodeWorksInFewerThanFiftyMillisecondsOfEachSecond() {
    Shop shop = new Shop(NODES, NODES);
    shop.run(3);
    Map<SimNode, Set<Long>> awake = new HashMap<>();
    for (SimNode node : shop.cluster.nodes()) {
      awake.put(node, new HashSet<>());
      node.machine()
          .runTasksWith(
              task -> {
                awake.get(node).add(shop.world.now() / MILLISECOND);
                task.run();
              });
    }
    shop.run(SECONDS);
    assertThat(awake.values()).allSatisfy(it -> assertThat(it.size() / SECONDS).isBetween(10, 49));
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theFirstWritesAfterALullWaitOnlyIfTheirLeaderHasJustFallenSilent(long seed) {
    Shop shop =
        new Shop(seed, NODES, NODES, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT);
    Map<LaneInfo, Traffic> traffic = new HashMap<>();
    for (LaneInfo lane : shop.startingLanes) {
      traffic.put(lane, shop.merchants(Shop.keysIn(lane.range(), 10)));
    }
    shop.run(5 + seed / 200.0);
    int lostLog = shop.startingLanes.get((int) (seed % NODES)).log();
    shop.cluster.leaderOf(lostLog).machine().losePower();
    shop.startingLanes.forEach(lane -> traffic.get(lane).burst(4));
    shop.run(3);
    traffic.forEach(
        (lane, it) ->
            assertThat(it.acknowledgements().longest())
                .isLessThan(lane.log() == lostLog ? 1_500 : Shop.QUIET_MILLIS));
  }
}
