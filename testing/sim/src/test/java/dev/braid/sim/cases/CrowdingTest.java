package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What a flooding key is made to wait for, so that the others need not. */
@Execution(ExecutionMode.CONCURRENT)
class CrowdingTest {
  private static final String HOT = "hot";

  @Test
  void aQuietLaneOvertakesAFloodInItsLog() {
    Shop shop = Shop.byHand(3, 9);
    shop.ledger(3, 2_000);
    LaneInfo flooded = shop.lanesOf(HOT).getFirst();
    LaneInfo other =
        shop.startingLanes.stream()
            .filter(lane -> lane.log() == flooded.log() && lane.id() != flooded.id())
            .findFirst()
            .orElseThrow();
    shop.cluster.nodes().forEach(node -> node.machine().disk().syncTime(12 * MILLISECOND));
    Traffic quiet = shop.merchants(Shop.keysIn(other.range(), 10)).at(2_000);
    shop.run(1);
    Traffic flood = shop.merchant(HOT).ofBytes(10_000).burst(600);
    shop.run(0.2);
    quiet.stop();
    shop.close();

    assertThat(flood.acknowledgements().longest()).isGreaterThan(QUIET_MILLIS);
    assertThat(quiet.acknowledgements().longest()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void aHeavyLaneGetsItsShareOfALogThatLightOnesKeepFull() {
    Shop shop = Shop.byHand(3, 150);
    shop.ledger(3, 2_000);
    LaneInfo heavy = shop.lanesOf(HOT).getFirst();
    shop.cluster.nodes().forEach(node -> node.machine().disk().steadySyncTime(40 * MILLISECOND));
    List<Traffic> light =
        shop.startingLanes.stream()
            .filter(lane -> lane.log() == heavy.log() && lane.id() != heavy.id())
            .map(lane -> shop.merchants(Shop.keysIn(lane.range(), 1)).ofBytes(50_000).oneAtATime())
            .toList();
    shop.run(0.5);
    Traffic flood = shop.merchant(HOT).ofBytes(50_000).burst(40);
    shop.run(6);
    shop.close();

    assertThat(flood.acknowledgements().longest()).isLessThan(500);
    light.forEach(each -> assertThat(each.acknowledgements().longest()).isLessThan(300));
  }

  @Test
  void aProducerSendsNoMoreToALaneThatIsOverdue() {
    Shop shop = Shop.byHand(3, 1);
    shop.ledger(3, 2_000);
    Traffic traffic = shop.merchant(HOT).at(2_000);
    shop.run(1);
    Machine leader = shop.cluster.leaderOf(shop.startingLanes.getFirst().log()).machine();
    leader.pause();
    shop.run(0.04);
    Trap appends = shop.cluster.aim().atRequest(Request.Append.class, _ -> true).always();
    shop.run(0.08);
    long whileOverdue = appends.count();
    leader.resume();
    shop.run(1);
    shop.close();

    assertThat(whileOverdue).isZero();
    assertThat(appends.count()).isGreaterThan(1_000);
    assertThat(traffic.acknowledgements().longest()).isLessThan(120 + QUIET_MILLIS);
  }

  @Test
  void aCrowdIsRedirectedAtAPaceAndALaneMateAheadOfIt() {
    Shop shop = new Shop(3, 1);
    var crowd = Stream.generate(() -> shop.cluster.producer(Shop.TOPIC)).limit(600).toList();
    splitTheKey(shop);
    long before = shop.marks("intake.redirected");
    long start = shop.world.now();
    var hot =
        IntStream.range(0, 3_600).mapToObj(i -> crowd.get(i / 6).send(HOT, "order-" + i)).toList();
    shop.run(0.005);
    var mate = crowd.getLast().send("mate", "order", 16);

    shop.world.runUntil(mate::isSaved, 200 * MILLISECOND);
    assertThat(shop.world.now() - start).isLessThan(20 * MILLISECOND);
    assertThat(shop.marks("intake.redirected") - before).isLessThan(200);
    shop.world.runUntil(() -> hot.stream().allMatch(it -> it.isSaved()), 500 * MILLISECOND);
    assertThat(shop.world.now() - start).isBetween(100 * MILLISECOND, 200 * MILLISECOND);
    shop.close();
  }

  @Test
  void onlyAFloodThatHasBeenReadLeavesThePageCache() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(1, 2_000);
    Traffic traffic = shop.merchant(HOT).ofBytes(50_000).at(40);
    shop.run(4);
    assertThat(shop.marks("log.evicted")).as("of ordinary traffic").isZero();

    ledger.workers.forEach(worker -> worker.setPaused(true));
    traffic.at(400);
    shop.run(0.6);
    assertThat(shop.marks("log.evicted")).as("of a backlog").isZero();

    ledger.workers.forEach(worker -> worker.setPaused(false));
    shop.run(0.8);
    shop.close();
    assertThat(shop.marks("log.evicted")).isPositive();
  }

  private static Shop splitTheKey(Shop shop) {
    shop.ledger(12, MILLISECOND);
    Traffic sale = shop.merchant(HOT).at(100);
    shop.run(4);
    sale.at(2_000);
    shop.run(1);
    sale.stop();
    shop.run(6);
    assertThat(shop.lanesOf(HOT)).hasSizeGreaterThan(2);
    return shop;
  }
}
