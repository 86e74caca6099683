package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane that is behind is read by the whole group. */
@Execution(ExecutionMode.CONCURRENT)
class BacklogTest {
  private static final String HOT = "hot";

  /** Three times what a log keeps in memory. */
  private static final int BACKLOG_BYTES = 3 * LogSettings.DEFAULT.cacheBytes();

  @Test
  void anOpenLaneIsCutIntoSlicesReadFromFollowersAndRejoined() {
    Shop shop = Shop.byHand(3, 1);
    LaneInfo lane = shop.startingLanes.getFirst();
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Traffic sale = fill(shop, 400);
    List<Long> readBefore = bytesRead(shop);
    sale.at(100);
    ledger.hire(8, MILLISECOND / 2);
    shop.run(0.75);
    assertThat(shop.cursorOf(lane).slices().stream().map(NodeReport.OfSlice::worker).distinct())
        .hasSize(8);
    shop.run(2);
    long caughtUp = shop.world.now(); // One worker would take 16 s, and eight can do it in 2.
    shop.run(3);

    assertThat(shop.cursorOf(lane).slices()).hasSize(1);
    for (int node = 0; node < 3; node++) {
      assertThat(bytesRead(shop).get(node) - readBefore.get(node))
          .isGreaterThan(BACKLOG_BYTES / 20);
    }
    shop.close();
    assertThat(sale.deliveriesTo(ledger).since(caughtUp).longest()).isLessThan(QUIET_MILLIS);
    assertThat(ledger.group.redeliveries()).isZero();
  }

  @Test
  void aSealedParentIsDrainedByTheWholeGroupWithoutDelayingOtherLanes() {
    Shop shop = Shop.byHand(3, 3);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    LaneInfo parent = shop.startingLaneOf(HOT);
    Traffic backlog = fill(shop, 400);
    shop.admin.split(parent.id(), 4);
    long start = shop.world.now();
    ledger.hire(20, MILLISECOND);
    Range elsewhere =
        shop.startingLanes.stream().filter(it -> !it.equals(parent)).findFirst().get().range();
    Traffic live = shop.merchants(Shop.keysIn(elsewhere, 20)).at(100);
    shop.run(4);
    shop.close();

    long end = backlog.sends().stream().mapToLong(ledger::handledAt).max().orElseThrow();
    long ideal = backlog.sends().size() * MILLISECOND / 20;
    assertThat(end - start).isLessThan(ideal * 5 / 3);
    assertThat(live.deliveriesTo(ledger).longest()).isLessThan(QUIET_MILLIS);
  }

  @ParameterizedTest(name = "{0}-byte messages")
  @ValueSource(ints = {1_000, 200})
  void thirtyTwoSlicesCostOneScan(int valueBytes) {
    long one = bytesReadToDrain(1, valueBytes);
    long many = bytesReadToDrain(32, valueBytes);

    assertThat(one).isGreaterThan(BACKLOG_BYTES / 2);
    assertThat((double) many / one).isLessThan(1.2);
  }

  private static long bytesReadToDrain(int workers, int valueBytes) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    int messages = fill(shop, valueBytes).sends().size();
    long before = bytesRead(shop).stream().mapToLong(Long::longValue).sum();
    ledger.hire(workers, 30 * SECOND / messages);
    shop.cluster.await("it has drained", () -> ledger.group.handled().size() == messages);
    assertThat(ledger.workers).noneMatch(worker -> worker.handled().isEmpty());
    return bytesRead(shop).stream().mapToLong(Long::longValue).sum() - before;
  }

  @Test
  void aQuietSliceIsNotStuckBehindAHotOneInTheSameWorker() {
    Shop shop = Shop.byHand(3, 2);
    Crew ledger = shop.ledger(1, MILLISECOND);
    List<Traffic> lanes =
        shop.startingLanes.stream().map(it -> shop.merchants(Shop.keysIn(it.range(), 5))).toList();
    Traffic hot = lanes.getFirst().at(5_000);
    Traffic quiet = lanes.getLast().at(100);
    shop.run(2);
    hot.stop();
    shop.run(5);
    shop.close();

    assertThat(hot.deliveriesTo(ledger).longest()).isGreaterThan(5_000);
    assertThat(quiet.deliveriesTo(ledger).longest()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void aReportShowsLagInMessagesAndTimeAndWhichParentAChildWaitsFor() {
    Shop shop = Shop.byHand(3, 1);
    LaneInfo parent = shop.startingLanes.getFirst();
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    shop.everyone().burst(500);
    shop.run(1);
    LaneInfo child = shop.admin.split(parent.id(), 2).getLast();
    shop.run(9);

    assertThat(shop.cursorOf(parent).lagMessages()).isEqualTo(500);
    assertThat(shop.cursorOf(parent).lagMillis()).isBetween(9_900L, 10_200L);
    assertThat(shop.cursorOf(child).waitingFor()).containsExactly(parent.id());
    ledger.hire(2, 20_000);
    shop.close();
    assertThat(shop.cursorOf(parent).lagMessages()).isZero();
    assertThat(shop.cursorOf(child).waitingFor()).isEmpty();
  }

  private static Traffic fill(Shop shop, int valueBytes) {
    Traffic sale = shop.merchant(HOT).ofBytes(valueBytes);
    while ((long) sale.count() * valueBytes < BACKLOG_BYTES) {
      sale.burst(100);
      shop.run(0.002);
    }
    shop.run(0.5);
    return sale;
  }

  private static List<Long> bytesRead(Shop shop) {
    return shop.cluster.nodes().stream().map(node -> node.machine().disk().bytesRead()).toList();
  }
}
