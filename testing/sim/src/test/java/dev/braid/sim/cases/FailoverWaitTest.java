package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import dev.braid.sim.world.Machine;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader fails that is the controller too, so only its followers know who succeeds it. */
class FailoverWaitTest {
  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {6, 9, 15})
  void aKilledLeadersKeysWaitUnderHalfASecond(int nodes) {
    assertThat(longestWaitAfter(Machine::kill, nodes)).isLessThan(500);
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {6, 9, 15})
  void aFrozenLeadersKeysWaitUnderOneAndAHalf(int nodes) {
    assertThat(longestWaitAfter(Machine::pause, nodes)).isLessThan(1_500);
  }

  private static double longestWaitAfter(Consumer<Machine> fault, int nodes) {
    Shop shop = new Shop(nodes, 3 * nodes);
    var crowd = Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(40).toList();
    Traffic traffic = shop.everyone().from(crowd).at(1_500);
    shop.run(1);
    fault.accept(shop.cluster.leaderOf(Ids.CONTROLLER_LOG).machine());
    shop.run(1);
    traffic.stop();
    shop.cluster.await("every send is answered", () -> shop.cluster.history().pending() == 0);
    return traffic.acknowledgements().longest();
  }
}
