package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections, hand-overs, probes, dials and seals together add nothing when every node is late. */
class PeerTrafficTest {
  private long frames;

  @ParameterizedTest(name = "by {0} ms")
  @ValueSource(ints = {30, 150, 500, 1_500})
  void nodesThatAreLateSendEachOtherLess(int millis) {
    Shop shop = new Shop(12, 96);
    List<Machine> nodes = shop.cluster.nodes().stream().map(SimNode::machine).toList();
    shop.everyone().at(600);
    shop.run(2);
    shop.world
        .network()
        .tap(
            frame -> {
              frames += nodes.contains(frame.from()) && nodes.contains(frame.to()) ? 1 : 0;
              return 0;
            });
    long healthy = framesInASecond(shop);

    nodes.forEach(node -> shop.world.network().impair(node, millis * MILLISECOND, 0));

    for (int second = 0; second < 10; second++) {
      assertThat(framesInASecond(shop)).as("in second %d", second).isLessThan(healthy);
    }
  }

  private long framesInASecond(Shop shop) {
    frames = 0;
    shop.run(1);

    return frames;
  }
}
