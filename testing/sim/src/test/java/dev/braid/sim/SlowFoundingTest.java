package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node that has joined is given up for lost while the cluster still waits for its last founding
 * node. The case of 20 s is the control.
 */
class SlowFoundingTest {
  @ParameterizedTest(name = "node 4 is down for {0} s")
  @ValueSource(ints = {20, 40})
  void aClusterIsFoundedThoughANodeIsStoppedMeanwhile(int seconds) {
    World world = new World(1);
    SimCluster cluster = SimCluster.launch(world, 5, 1, Tuning.DEFAULT);
    SimNode fourth = cluster.nodes().get(3);
    SimNode fifth = cluster.nodes().get(4);
    fifth.machine().kill();
    world.runFor(10 * SECOND);

    fourth.machine().kill();
    world.runFor(seconds * SECOND);
    fourth.start();
    fifth.start();

    cluster.awaitWhole();
  }
}
