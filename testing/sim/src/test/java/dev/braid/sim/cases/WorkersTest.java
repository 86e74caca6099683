package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Workers come, go, die and stall, and the rest of the group does not notice. */
@Execution(ExecutionMode.CONCURRENT)
class WorkersTest {
  private final Shop shop = new Shop(3, 6);
  private final Crew ledger = shop.ledger(3, MILLISECOND);
  private final Map<LaneInfo, Traffic> traffic = new LinkedHashMap<>();

  WorkersTest() {
    for (LaneInfo lane : shop.startingLanes) {
      traffic.put(lane, shop.merchants(Shop.keysIn(lane.range(), 10)).at(100));
    }
    shop.run(4);
  }

  @Test
  void aDeadWorkersRangesMoveWithinThreeSeconds() {
    SimWorker victim = ledger.workers.getFirst();
    List<LaneInfo> its = lanesOf(victim);
    victim.crash();
    shop.run(6);
    shop.close();

    assertOnlyTheseWaited(its, 3_000);
  }

  @Test
  void aStalledWorkerThatWakesIsFencedAndThenTakesWorkAgain() {
    SimWorker victim = ledger.workers.getFirst();
    List<LaneInfo> its = lanesOf(victim);
    victim.machine().pause();
    shop.run(5);
    int redeliveries = ledger.group.redeliveries();
    victim.machine().resume();
    List<Integer> shares = ledger.sharesDuring(() -> shop.run(8));
    shop.close();

    assertThat(ledger.group.redeliveries()).as("the pages that it held").isEqualTo(redeliveries);
    assertThat(shares.getFirst()).isPositive();
    assertOnlyTheseWaited(its, 3_000);
  }

  @Test
  void aWorkerThatLeavesDelaysNobodyAndRepeatsNothing() {
    ledger.workers.getFirst().leave();
    shop.run(3);
    shop.close();

    assertThat(ledger.workers.getFirst().isStopped()).isTrue();
    assertThat(ledger.group.redeliveries()).isZero();
    assertOnlyTheseWaited(List.of(), 0);
  }

  @Test
  void workersThatJoinTakeTheirShareAndDelayNobody() {
    ledger.hire(3, MILLISECOND);
    shop.run(5);
    long moves = shop.marks("group.moved");
    List<Integer> shares = ledger.sharesDuring(() -> shop.run(5));
    shop.close();

    assertThat(shares).allMatch(share -> share > 400 && share < 600);
    assertThat(shop.marks("group.moved")).as("it has settled").isEqualTo(moves);
    assertThat(ledger.group.redeliveries()).isZero();
    assertOnlyTheseWaited(List.of(), 0);
  }

  @Test
  void twoLanesThatWarmUpInOneWorkerAreParted() {
    List<LaneInfo> pair = lanesOf(ledger.workers.getFirst()).subList(0, 2);
    pair.forEach(lane -> traffic.get(lane).rampTo(450, 2));
    shop.run(5);

    assertThat(shop.seals()).isEmpty();
    assertThat(ledger.readerOf(pair.getFirst())).isNotSameAs(ledger.readerOf(pair.getLast()));
    shop.close();
  }

  @Test
  void aMessageOnWhichTheHandlerThrowsIsOfferedAgainAndHoldsUpOnlyItsLane() {
    LaneInfo lane = shop.startingLanes.getFirst();
    Sent poison = shop.producers.getFirst().send(Shop.keysIn(lane.range(), 1).getFirst(), "bad");
    List<Long> offers = new ArrayList<>();
    ledger.throwOn(delivery -> delivery.id().equals(poison.id()) && offers.add(shop.world.now()));
    shop.run(20);

    assertThat(ledger.hasHandled(poison)).isFalse();
    assertThat(offers).as("offers, ever further apart").hasSizeBetween(5, 100);
    assertThat(shop.cursorOf(lane).lagMillis()).isGreaterThan(19_000);
    ledger.throwOn(_ -> false);
    shop.close();
    assertThat(ledger.hasHandled(poison)).isTrue();
    assertOnlyTheseWaited(List.of(lane), 30_000);
  }

  private List<LaneInfo> lanesOf(SimWorker worker) {
    List<LaneInfo> lanes =
        shop.startingLanes.stream().filter(lane -> ledger.readerOf(lane) == worker).toList();
    assertThat(lanes).hasSize(2);
    return lanes;
  }

  private void assertOnlyTheseWaited(List<LaneInfo> lanes, double millis) {
    for (LaneInfo lane : shop.startingLanes) {
      assertThat(traffic.get(lane).deliveriesTo(ledger).longest())
          .as("the longest delay in lane %d", lane.id())
          .isLessThan(lanes.contains(lane) ? millis : QUIET_MILLIS);
    }
  }
}
