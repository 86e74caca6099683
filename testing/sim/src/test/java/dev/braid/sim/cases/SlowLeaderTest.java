package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.world.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A leader sheds lanes when its producers see delay, though it has no more load than the rest. */
@Execution(ExecutionMode.CONCURRENT)
class SlowLeaderTest {
  private final Shop shop = new Shop(6, 24);
  private final Traffic everyone = shop.everyone().at(3_000);
  private final Machine leader =
      shop.cluster.leaderOf(shop.startingLanes.getFirst().log()).machine();

  @Test
  void oneThatIsShortOfCpuShedsWithinASecond() {
    shop.run(6);
    leader.limitCpu(900);
    assertRelieved();
  }

  /** Too little for its echoes to count as late. */
  @Test
  void oneWhoseNetworkIsALittleSlowShedsWithinASecond() {
    shop.run(6);
    shop.world.network().impair(leader, 15 * MILLISECOND, 0);
    assertRelieved();
  }

  @Test
  void nothingMovesWhenEveryDiskIsALittleSlow() {
    shop.run(6);
    shop.cluster.nodes().forEach(it -> it.machine().disk().syncTime(25 * MILLISECOND));
    shop.run(10);
    shop.close();

    assertThat(everyone.acknowledgements().lastSecond().p99()).isGreaterThan(40);
    assertThat(shop.seals()).isEmpty();
  }

  private void assertRelieved() {
    long slowedAt = shop.world.now();
    shop.run(1);
    assertThat(shop.marks("seal.move")).isPositive();
    shop.run(6);
    shop.close();
    assertThat(everyone.acknowledgements().since(slowedAt + 4 * SECOND).worstSecondP99())
        .isLessThan(Shop.QUIET_MILLIS);
  }
}
