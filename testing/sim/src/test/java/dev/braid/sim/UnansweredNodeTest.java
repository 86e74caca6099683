package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A second node is started with a live one's ID, in a cluster with 20,000 lanes. With no directory,
 * it sends a heartbeat to each seed at every tick. The answers go to the live node of that ID, on
 * the connection that carries its logs, so they must not hold the whole directory.
 */
class UnansweredNodeTest {
  private final World world = World.scripted();
  private final SimCluster cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);

  @ParameterizedTest(name = "a second node has its ID: {0}")
  @ValueSource(booleans = {false, true})
  void aNodeThatIsIgnoredCostsLittle(boolean twin) {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 20_000, TopicSettings.DEFAULT.withSplitting(false));
    world.runFor(2 * SECOND);
    SimNode live = cluster.nodes().getLast();
    if (twin) {
      cluster.replace(live);
    }
    world.runFor(3 * SECOND);

    long[] bytes = {0};
    cluster
        .aim()
        .atPeerFrame(frame -> frame.to() == live.machine())
        .always()
        .then(frame -> bytes[0] += frame.bytes().length);
    world.runFor(2 * SECOND);

    assertThat(bytes[0] / 2).as("bytes a second to the idle, live node").isLessThan(1 << 20);
  }
}
