package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two machines run as one node through random partitions and power cuts, and keep displacing each
 * other. In the end either one is destroyed.
 */
class TwinsTest {
  private static final int STEPS = 12;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("braid.twins", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsLostAndTheClusterRecovers(long seed) {
    World world = World.scripted(seed);
    SimCluster cluster = SimCluster.start(world, 3, LogSettings.DEFAULT, Tuning.DEFAULT);
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT);
    List<SimProducer> producers = List.of(cluster.producer("orders"), cluster.producer("orders"));
    List<SimNode> nodes = new ArrayList<>(cluster.nodes());
    SimNode first = world.dice().pick(nodes);
    SimNode second = cluster.replace(first);
    nodes.add(second);

    for (int step = 0; step < STEPS; step++) {
      partitionAtRandom(world, nodes);
      SimNode victim = world.dice().pick(nodes);
      if (world.dice().chance(0.3)) {
        victim.machine().losePower();
        victim.start();
      }
      for (long sends = world.dice().between(1L, 60L); sends > 0; sends--) {
        world.dice().pick(producers).send("m" + sends, "");
        world.runFor(100 * MILLISECOND);
      }
    }

    boolean keepFirst = world.dice().chance(0.5);
    (keepFirst ? second : first).destroy();
    cluster.reinstate(keepFirst ? first : second);
    world.network().heal();
    world.runFor(5 * SECOND);
    cluster.awaitWhole();
    cluster.finish();
  }

  private static void partitionAtRandom(World world, List<SimNode> nodes) {
    List<Machine> left = new ArrayList<>();
    List<Machine> right = new ArrayList<>();
    nodes.forEach(node -> (world.dice().chance(0.3) ? left : right).add(node.machine()));
    world.network().heal();
    world.network().partition(left, right);
  }
}
