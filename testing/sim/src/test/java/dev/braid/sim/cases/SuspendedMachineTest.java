package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine sleeps while others take its work over, and wakes with no way to hear of that. */
class SuspendedMachineTest {
  private final Shop shop = Shop.byHand(3, 1);
  private final Crew ledger = shop.ledger(1, 5 * MILLISECOND);
  private final SimWorker first = ledger.workers.getFirst();

  SuspendedMachineTest() {
    shop.merchant("shop").ofOneOrder("order").burst(4_000);
    shop.cluster.await("it has begun", () -> first.handled().size() > 200);
  }

  @Test
  void aWorkerBeginsNoCallUnderALeaseThatRanOutMeanwhile() {
    first.machine().suspend();
    shop.world.network().isolate(first.machine());
    int handled = first.handled().size();
    awaitTakeOver();

    first.machine().resume();
    shop.run(3);

    assertThat(first.handled().size()).as("one call was under way").isBetween(handled, handled + 1);
  }

  @Test
  void aLeaderRenewsNoLeaseOnceItWakes() {
    Machine leader = shop.cluster.leaderOf(shop.startingLanes.getFirst().log()).machine();
    leader.suspend();
    for (SimNode node : shop.cluster.nodes()) {
      if (node.machine() != leader) {
        shop.world.network().partition(List.of(node.machine()), List.of(leader, first.machine()));
      }
    }
    awaitTakeOver();
    int handled = first.handled().size();

    leader.resume();
    shop.run(3);

    assertThat(first.handled()).hasSize(handled);
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 3_600_000, -3_600_000, 10_000_000_000_000L})
  void aWallClockThatIsSetCostsItsWorkerNoSlice(long skewMillis) {
    ledger.hire(1, 5 * MILLISECOND);
    first.machine().skewWallClock(skewMillis);
    shop.close();

    assertThat(ledger.group.redeliveries()).isZero();
  }

  private void awaitTakeOver() {
    ledger.hire(1, 5 * MILLISECOND);
    shop.run(10);
    assertThat(ledger.workers.getLast().handled()).isNotEmpty();
  }
}
