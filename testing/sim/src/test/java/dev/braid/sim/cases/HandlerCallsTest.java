package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Handlers that batch, run concurrently, hang and fail. The checker watches for overlaps. */
@Execution(ExecutionMode.CONCURRENT)
class HandlerCallsTest {
  private static final int BUFFER_BYTES = 100_000;
  private static final String KEY = "slow";

  private final Shop shop = Shop.byHand(3, 8);
  private final Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);

  /** What happens while a call is under way. None of it is a failure of its worker. */
  enum Meanwhile {
    NOTHING,
    THE_WORKER_PAUSES,
    THE_WORKER_LEAVES,
    THE_LEADER_CRASHES,
    ALL_NODES_STALL,
    THE_LANE_SPLITS,
    THE_GROUP_IS_REWOUND,
    THE_GROUP_IS_REWOUND_AND_THE_LEADER_STOPS
  }

  @ParameterizedTest
  @EnumSource
  void aLiveWorkerKeepsASubKeyUntilItsCallReturns(Meanwhile meanwhile) {
    ledger.hire(4, 2 * MILLISECOND);
    shop.everyone().at(400);
    shop.run(3);
    LaneInfo lane = shop.startingLaneOf(KEY);
    SimWorker worker = ledger.readerOf(lane);
    List<Sent> order = sendOrderWithSlowStart(10 * SECOND);
    shop.run(1);
    switch (meanwhile) {
      case NOTHING -> {}
      case THE_WORKER_PAUSES -> worker.setPaused(true);
      case THE_WORKER_LEAVES -> worker.leave();
      case THE_LEADER_CRASHES -> restart(shop.cluster.leaderOf(lane.log()));
      case ALL_NODES_STALL -> stallAllNodes();
      case THE_LANE_SPLITS -> shop.admin.split(lane.id(), 3);
      case THE_GROUP_IS_REWOUND -> rewind();
      case THE_GROUP_IS_REWOUND_AND_THE_LEADER_STOPS -> {
        rewind();
        shop.cluster.leaderOf(lane.log()).stop();
      }
    }
    shop.run(12);
    shop.cluster.nodes().stream().filter(node -> !node.machine().isUp()).forEach(SimNode::start);
    shop.close();

    assertThat(ledger.handledAt(order.get(1)) - ledger.handledAt(order.get(0)))
        .isGreaterThanOrEqualTo(10 * SECOND);
  }

  private void restart(SimNode node) {
    node.machine().kill();
    node.start();
  }

  private void stallAllNodes() {
    shop.cluster.nodes().forEach(node -> node.machine().pause());
    shop.run(5);
    shop.cluster.nodes().forEach(node -> node.machine().resume());
  }

  private void rewind() {
    shop.admin.call(
        new Operation.SeekGroup(Shop.TOPIC, "ledger", GroupSettings.BEGINNING), Result.Done.class);
  }

  @Test
  void aCallThatTimesOutLosesItsSlice() {
    ledger.hire(2, MILLISECOND);
    shop.run(2);
    List<Sent> order = sendOrderWithSlowStart(50 * SECOND);
    shop.run(35);

    assertThat(ledger.handledAt(order.get(2)) - ledger.handledAt(order.get(0)))
        .isBetween(SimWorker.HANDLER_TIMEOUT_NANOS, SimWorker.HANDLER_TIMEOUT_NANOS + SECOND);
    shop.close();
  }

  /** The hung call outlasts the slice's credit several times over, while workers come and go. */
  @Test
  void aHungCallDelaysOnlyItsOwnSubKeyAndNothingIsRepeated() {
    ledger.hire(2, SimWorker.limits(1, 128), 10 * MILLISECOND, 0);
    shop.run(2);
    Traffic others = shop.merchant(KEY).ofOrdersAtOnce(5_000).ofBytes(1_000).at(1_500);
    shop.run(2);
    SimWorker worker = ledger.readerOf(shop.startingLaneOf(KEY));
    sendOrderWithSlowStart(6 * SECOND);
    shop.run(1);
    ledger.hire(6, SimWorker.limits(1, 128), 10 * MILLISECOND, 0);
    shop.run(7);
    worker.leave();
    shop.run(1);
    shop.close();

    assertThat(others.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
    assertThat(ledger.group.redeliveries()).isZero();
  }

  @Test
  void batchesGrowWithTheLoadAndNeverWaitToFill() {
    ledger.hire(1, SimWorker.limits(500, 1), 3 * MILLISECOND, 20_000);
    shop.run(2);
    Traffic trickle = shop.everyone().at(20);
    shop.run(2);
    trickle.stop();
    Traffic flood = shop.everyone().at(10_000);
    shop.run(2);
    shop.close();

    assertThat(trickle.deliveriesTo(ledger).longest()).isLessThan(15);
    assertThat(flood.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
  }

  @ParameterizedTest(name = "batches of {0}, {1} at once")
  @CsvSource({"1, 1", "500, 1", "1, 16", "50, 4"})
  void aBadMessageIsFoundAndHoldsUpOnlyItsSubKey(int batch, int concurrency) {
    Traffic backlog = shop.matesOf(KEY).burst(300);
    List<Sent> order = sendOrder();
    backlog.burst(300);
    List<Integer> attempts = new ArrayList<>();
    ledger.throwOn(it -> it.id().equals(order.get(1).id()) && attempts.add(it.attempt()));
    ledger.hire(1, SimWorker.limits(batch, concurrency), MILLISECOND, 20_000);
    shop.run(2);
    Traffic later = shop.matesOf(KEY).at(200);
    shop.run(3);
    later.stop();
    shop.run(0.1);

    assertThat(backlog.sends()).allMatch(ledger::hasHandled);
    assertThat(later.deliveriesTo(ledger).longest()).isLessThan(QUIET_MILLIS);
    assertThat(order).map(ledger::hasHandled).containsExactly(true, false, false);
    assertThat(attempts).isSorted().startsWith(1).contains(2, 3, 4).hasSizeLessThan(20);
    ledger.throwOn(_ -> false);
    shop.close();
    assertThat(ledger.group.redeliveries()).isZero();
  }

  @ParameterizedTest(name = "messages of {0} bytes")
  @CsvSource({"500, 8000", "30000, 150", "60000, 75"})
  void aBacklogStaysWithinTheBuffer(int bytes, int count) {
    assertThat(mostHeldOfABacklog(bytes, count)).isLessThanOrEqualTo(BUFFER_BYTES);
  }

  @ParameterizedTest(name = "messages of {0} bytes")
  @CsvSource({"30000, 150", "60000, 75"})
  void aBacklogOverrunsTheBufferByLessThanTwoMessages(int bytes, int count) {
    assertThat(mostHeldOfABacklog(bytes, count)).isLessThan(BUFFER_BYTES + 2L * bytes);
  }

  /** Large messages overrun their slices' shares, while small ones grow as they are decoded. */
  @ParameterizedTest(name = "a buffer of {0} KB")
  @CsvSource({"100, 60000", "2048, 900000", "4096, 200000"})
  void largeAndSmallMessagesShareTheBuffer(int kilobytes, int largeBytes) {
    ledger.hire(1, new HandlerLimits(500, 4, 30 * SECOND, kilobytes << 10), 50 * MILLISECOND, 0);
    Traffic small = shop.everyone().ofBytes(8).at(1_000);
    Traffic large = shop.everyone().ofBytes(largeBytes).burst(40);
    long most = 0;
    for (int i = 0; i < 3_000; i++) {
      shop.run(0.005);
      most = Math.max(most, ledger.workers.getFirst().heldBytes());
    }

    assertThat(most).isLessThanOrEqualTo(kilobytes << 10);
    assertThat(large.sends()).as("small ones do not keep them out").allMatch(ledger::hasHandled);
    small.stop();
    shop.close();
  }

  /** The failing messages are each within their slice's share, and are never freed. */
  @Test
  void aLargeMessageGetsPastSmallFailingOnes() {
    ledger.hire(1, new HandlerLimits(1, 1, 30 * SECOND, BUFFER_BYTES), 0, MILLISECOND);
    ledger.throwOn(it -> it.message().subKey().equals("bad"));
    for (int i = 0; i < 8; i++) {
      shop.producers.getFirst().send("buggy" + i, "bad", 1_000);
    }
    shop.run(5);
    Sent large = shop.producers.getFirst().send("shop", "order", 2 * BUFFER_BYTES);
    Traffic others = shop.everyone().burst(100);
    shop.run(10);

    assertThat(ledger.hasHandled(large)).isTrue();
    assertThat(others.sends()).allMatch(ledger::hasHandled);
    ledger.throwOn(_ -> false);
    shop.close();
  }

  private long mostHeldOfABacklog(int bytes, int count) {
    LongAccumulator most = new LongAccumulator(Math::max, 0);
    shop.everyone().ofBytes(bytes).burst(count);
    shop.run(1);
    ledger.hire(1, new HandlerLimits(20, 4, 30 * SECOND, BUFFER_BYTES), 5 * MILLISECOND, 0);
    shop.cluster.await(
        "the backlog is read",
        () -> {
          most.accumulate(ledger.workers.getFirst().heldBytes());
          return ledger.group.hasCaughtUp();
        });
    shop.close();
    assertThat(ledger.workers.getFirst().heldBytes()).isZero();
    return most.get();
  }

  /** Only the first call for the order's first message is slow, as on a row lock. */
  private List<Sent> sendOrderWithSlowStart(long nanos) {
    List<Sent> order = sendOrder();
    Sent first = order.getFirst();
    for (SimWorker worker : ledger.workers) {
      worker.delaying(it -> it.id().equals(first.id()) && !ledger.hasHandled(first) ? nanos : 0);
    }
    return order;
  }

  private List<Sent> sendOrder() {
    List<Sent> order = new ArrayList<>();
    for (int step = 0; step < 3; step++) {
      order.add(shop.producers.getFirst().send(KEY, "the order"));
    }
    return order;
  }
}
