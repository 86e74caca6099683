package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.worker.HandlerEndedException;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that fail only after a long time, or after their timeout. Other sub-keys must go on. */
class SlowFailuresTest {
  private static final long TIMEOUT_NANOS = 3 * SECOND;

  private static boolean isBad(Delivery delivery) {
    return delivery.message().key().startsWith("bad");
  }

  private static HandlerLimits limits(int batch, int concurrency, long timeoutNanos) {
    return new HandlerLimits(batch, concurrency, timeoutNanos, 32 << 20);
  }

  private static Crew failingAfter(long nanos, Shop shop, int workers, HandlerLimits limits) {
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(workers, limits, 0, MILLISECOND);
    ledger.throwOn(SlowFailuresTest::isBad);
    ledger.workers.forEach(worker -> worker.delaying(it -> isBad(it) ? nanos : 0));
    return ledger;
  }

  private static void mendAndClose(Shop shop, Crew ledger) {
    ledger.throwOn(_ -> false);
    ledger.workers.forEach(worker -> worker.delaying(_ -> 0));
    shop.close();
  }

  private static long unhandled(Crew ledger, Traffic traffic) {
    return traffic.sends().stream().filter(it -> !ledger.hasHandled(it)).count();
  }

  @ParameterizedTest(name = "{0} fail after 6 s, {1} calls at once, a timeout of {2} s")
  @CsvSource({"2, 1, 30", "10, 4, 30", "2, 1, 3"})
  void retriesLeaveALoneWorkerTimeForOtherKeys(int bad, int concurrency, int timeout) {
    Shop shop = Shop.byHand(3, 8);
    Crew ledger = failingAfter(6 * SECOND, shop, 1, limits(1, concurrency, timeout * SECOND));
    for (int i = 0; i < bad; i++) {
      shop.producers.getFirst().send("bad" + i, "order");
    }
    shop.run(60);
    Traffic others = shop.everyone().burst(1_000);
    shop.run(15);

    assertThat(unhandled(ledger, others)).isZero();
    mendAndClose(shop, ledger);
  }

  @ParameterizedTest(name = "a timeout of {0} s")
  @ValueSource(ints = {30, 3})
  void aBacklogLeavesTimeForRetries(int timeout) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = failingAfter(6 * SECOND, shop, 1, limits(1, 1, timeout * SECOND));
    Sent bad = shop.producers.getFirst().send("bad", "order");
    shop.run(30);
    ledger.throwOn(_ -> false);
    ledger.workers.getFirst().delaying(_ -> 50 * MILLISECOND);
    Traffic backlog = shop.everyone().burst(1_000);
    shop.run(20);

    assertThat(ledger.hasHandled(bad)).isTrue();
    assertThat(unhandled(ledger, backlog)).isPositive();
    mendAndClose(shop, ledger);
  }

  @ParameterizedTest(name = "{0} workers, batches of {1}, {2} at once")
  @CsvSource({"6, 1, 1", "6, 1, 16", "3, 100, 1", "1, 1, 1", "1, 100, 4"})
  void aMessageThatTimesOutIsIsolatedAndCanBePassed(int workers, int batch, int concurrency) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger =
        failingAfter(4 * SECOND, shop, workers, limits(batch, concurrency, TIMEOUT_NANOS));
    shop.everyone().burst(100);
    shop.run(2);
    Sent bad = shop.producers.getFirst().send("bad", "order");
    shop.run(0.1);
    Traffic others = shop.everyone().burst(100);
    shop.run(20);

    LaneInfo lane = shop.startingLanes.getFirst();
    assertThat(unhandled(ledger, others)).as("in its lane").isZero();
    assertThat(shop.cursorOf(lane).stuck()).singleElement().asString().contains("" + bad.id());

    ledger.group.mayPass(SlowFailuresTest::isBad);
    shop.admin.split(lane.id(), 2);
    shop.admin.call(new Operation.PassStuck(Shop.TOPIC, "ledger", true), Result.Done.class);
    others.burst(100);
    shop.run(20);

    assertThat(unhandled(ledger, others)).as("in its children").isZero();
    mendAndClose(shop, ledger);
  }

  /** Its process leaves, and a busy one may say so before it has reported the failure. */
  @ParameterizedTest(name = "it leaves {0} ms into a call of 300")
  @ValueSource(ints = {1, 301})
  void aMessageThatEndsItsHandlerGoesLastFromTheThirdStart(int leavesAfterMillis) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Sent bad = shop.producers.getFirst().send("bad", "order");
    shop.run(1);
    Traffic others = shop.merchant("shop").ofOneOrder("order").burst(100);
    shop.run(1);
    for (int start = 0; start < 3; start++) {
      startUntilItEnds(shop, ledger, leavesAfterMillis * MILLISECOND);
    }

    assertThat(ledger.group.handled()).containsAll(others.sends());
    assertThat(shop.cursorOf(shop.startingLanes.getFirst()).stuck())
        .singleElement()
        .asString()
        .contains("" + bad.id());

    ledger.hire(1, limits(1, 1, TIMEOUT_NANOS), 0, MILLISECOND);
    shop.run(2);
    assertThat(ledger.hasHandled(bad)).as("once the program is mended").isTrue();
    shop.close();
  }

  @Test
  @KnownBug(value = "crashing-message-overtakes-other-lanes", failure = "handled in another lane")
  void aMessageThatEndsItsHandlerGoesAfterOtherLanes() {
    Shop shop = Shop.byHand(3, 8);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    assertThat(shop.startingLaneOf("shop")).isNotEqualTo(shop.startingLaneOf("bad"));
    shop.producers.getFirst().send("bad", "order");
    Traffic others = shop.merchant("shop").ofOneOrder("order").burst(100);
    shop.run(1);
    for (int start = 0; start < 3; start++) {
      startUntilItEnds(shop, ledger, 301 * MILLISECOND);
    }

    assertThat(ledger.group.handled().size())
        .as("handled in another lane")
        .isEqualTo(others.sends().size());
  }

  private static void startUntilItEnds(Shop shop, Crew ledger, long leavesAfterNanos) {
    SimWorker worker = shop.cluster.worker(ledger.group, limits(1, 16, 60 * SECOND));
    worker.delaying(it -> (isBad(it) ? 299 : 50) * MILLISECOND).accepting(it -> !isBad(it));
    worker.throwing(
        _ -> {
          shop.world.after(leavesAfterNanos, worker::leave);
          return new HandlerEndedException("the program ended", true);
        });
    shop.run(15);
    assertThat(worker.isStopped()).isTrue();
  }

  @Test
  void aMessageThatKillsItsWorkersIsReported() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    shop.producers.getFirst().send("bad", "order");
    for (int starts = 0; starts < 5; starts++) {
      SimWorker worker = shop.cluster.worker(ledger.group).costing(SECOND);
      worker.observedBy(_ -> shop.world.after(MILLISECOND, worker::crash));
      shop.run(5);
      assertThat(worker.isStopped()).isTrue();
    }

    assertThat(shop.cursorOf(shop.startingLanes.getFirst()).stuck())
        .as("stuck messages")
        .hasSize(1);
  }

  @ParameterizedTest(name = "batches of {0}")
  @ValueSource(ints = {1, 100})
  void whatTimesOutGoesToAnotherWorker(int batch) {
    Shop shop = Shop.byHand(3, 9);
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT)
            .hire(3, limits(batch, 128, TIMEOUT_NANOS), 0, MILLISECOND);
    ledger.workers.getLast().accepting(_ -> false).delaying(_ -> 4 * SECOND);
    shop.run(5);
    for (int i = 0; i < 20; i++) {
      Traffic order = shop.merchant("shop" + i).ofOneOrder("order").burst(3);
      shop.run(5);
      assertThat(unhandled(ledger, order)).as("of order %d", i).isZero();
    }
    shop.close();
  }
}
