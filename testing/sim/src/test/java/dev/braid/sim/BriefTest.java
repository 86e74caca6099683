package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/**
 * Promise 5, on default settings: one node fails for good in the middle of a split, and no write
 * waits over 5 s. Computing is free here, so this tests the timeouts and not the speed.
 */
class BriefTest {
  private static final int SEEDS = 12;

  @Test
  void aKill() {
    assertBrief((_, node) -> node.kill());
  }

  @Test
  void aPowerLoss() {
    assertBrief((_, node) -> node.losePower());
  }

  @Test
  void aPause() {
    assertBrief((_, node) -> node.pause());
  }

  @Test
  void aNodeCutOffFromTheOthers() {
    assertBrief(
        (cluster, node) -> cluster.world().network().partition(List.of(node), all(cluster)));
  }

  @Test
  void aNodeThatHearsNoOther() {
    assertBrief(
        (cluster, node) -> all(cluster).forEach(it -> cluster.world().network().cut(it, node)));
  }

  @Test
  void aNodeThatNoOtherHears() {
    assertBrief(
        (cluster, node) -> all(cluster).forEach(it -> cluster.world().network().cut(node, it)));
  }

  @Test
  void aDiskThatHangs() {
    assertBrief((_, node) -> node.disk().syncTime(100 * SECOND));
  }

  @Test
  void aDiskThatFills() {
    assertBrief((_, node) -> node.disk().leaveFree(0));
  }

  private static List<Machine> all(SimCluster cluster) {
    return cluster.nodes().stream().map(SimNode::machine).toList();
  }

  private static void assertBrief(BiConsumer<SimCluster, Machine> fault) {
    for (int seed = 0; seed < SEEDS; seed++) {
      World world = World.scripted(seed);
      SimCluster cluster = SimCluster.start(world, 4, LogSettings.DEFAULT, Tuning.DEFAULT);
      cluster.admin().createTopic("orders", 4, TopicSettings.DEFAULT);
      LaneInfo lane = cluster.admin().laneOf("orders", "merchant", "");
      SimProducer direct = cluster.producer("orders");
      SimProducer relayed =
          cluster.startProducer("orders", ProducerOptions.DEFAULT.withDirectConnections(2));
      Machine victim = all(cluster).get(seed % 4);
      world.watch(
          (_, line) -> {
            if (line.startsWith("sealing") && line.contains("operator")) {
              world.after(
                  world.dice().between(0, 4 * MILLISECOND), () -> fault.accept(cluster, victim));
            }
          });
      world.after(
          SECOND, () -> cluster.admin().start(new Operation.SplitLane(lane.id(), 8), _ -> {}));

      for (int i = 0; i < 400; i++) {
        (i % 2 == 0 ? direct : relayed).send("merchant" + i % 37, "order");
        world.runFor(20 * MILLISECOND);
      }
      cluster.await("every answer", () -> cluster.history().pending() == 0);

      List<Sent> sends = cluster.history().sends();
      assertThat(sends).as("seed %d", seed).allMatch(Sent::isSaved);
      long longest = sends.stream().mapToLong(Sent::waitNanos).max().orElseThrow();
      assertThat(longest).as("the longest wait, seed %d", seed).isLessThan(5 * SECOND);
    }
  }
}
