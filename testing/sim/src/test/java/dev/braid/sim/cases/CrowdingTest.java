package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /**
   * One rare slow fsync alone can take 420 ms. So waits are judged in entries on any disk, and in
   * time too on a steady one, where an entry takes 40 ms.
   */
  @ParameterizedTest(name = "steady disks: {0}")
  @ValueSource(booleans = {true, false})
  void aHeavyLaneGetsItsShareOfALogThatLightOnesKeepFull(boolean steady) {
    Shop shop = Shop.byHand(3, 150);
    shop.ledger(3, 2_000);
    LaneInfo heavy = shop.lanesOf(HOT).getFirst();
    BiConsumer<SimDisk, Long> pace = steady ? SimDisk::steadySyncTime : SimDisk::syncTime;
    shop.cluster.nodes().forEach(node -> pace.accept(node.machine().disk(), 40 * MILLISECOND));
    NavigableSet<Long> commits = new TreeSet<>();
    noteCommits(shop, shop.cluster.leaderOf(heavy.log()), heavy.log(), 0, commits);
    List<Traffic> light =
        shop.startingLanes.stream()
            .filter(lane -> lane.log() == heavy.log() && lane.id() != heavy.id())
            .map(lane -> shop.merchants(Shop.keysIn(lane.range(), 1)).ofBytes(50_000).oneAtATime())
            .toList();
    shop.run(0.5);
    Traffic flood = shop.merchant(HOT).ofBytes(50_000).burst(40);
    long floodedAt = shop.world.now();
    shop.run(6);
    for (long at : commits.tailSet(floodedAt)) {
      assertThat(at - commits.lower(at)).as("between commits").isLessThan(500 * MILLISECOND);
    }
    shop.close();

    assertThat(flood.acknowledgements().mostOf(commits)).isBetween(1, 500 / 40);
    light.forEach(
        each -> assertThat(each.acknowledgements().mostOf(commits)).isBetween(1, 300 / 40));
    if (steady) {
      assertThat(flood.acknowledgements().longest()).isLessThan(500);
      light.forEach(each -> assertThat(each.acknowledgements().longest()).isLessThan(300));
    }
  }

  private static void noteCommits(Shop shop, SimNode leader, int log, long known, Set<Long> times) {
    long applied =
        leader.broker().report().replicas().stream()
            .filter(it -> it.log() == log)
            .mapToLong(NodeReport.OfReplica::appliedIndex)
            .sum();
    if (applied > known) {
      times.add(shop.world.now());
    }
    shop.world.after(5 * MILLISECOND, () -> noteCommits(shop, leader, log, applied, times));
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
    Trap appends = shop.cluster.aim().atRequest(Request.Appends.class, _ -> true).always();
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
