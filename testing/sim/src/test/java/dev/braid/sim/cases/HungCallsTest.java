package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that are slow, or outlast the handler's timeout. */
class HungCallsTest {
  private static final long FOR_GOOD = 36_000 * SECOND;

  /** Its database rejects one batch, and then stops answering while that batch is bisected. */
  @Test
  void aWorkerWhoseCallsAllHangGivesUpEverySlice() {
    Shop shop = Shop.byHand(3, 8);
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT)
            .hire(1, SimWorker.limits(8, 1), 50 * MILLISECOND, 0);
    Traffic traffic = shop.everyone().at(140);
    shop.run(2);
    int[] calls = {0};
    SimWorker broken = ledger.workers.getFirst();
    broken.accepting(
        _ -> {
          broken.slowNextCall(++calls[0] == 1 ? FOR_GOOD : 0);
          return false;
        });
    shop.run(1);
    ledger.hire(2, SimWorker.limits(500, 1), MILLISECOND, 0);
    shop.run(90);
    traffic.stop();
    shop.run(2);

    assertThat(traffic.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
    shop.close();
  }

  @Test
  void aMessageThatHangsABatchIsReportedAndCanBeSkipped() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Traffic before = shop.everyone().burst(20);
    shop.run(1);
    Sent poison = shop.producers.getFirst().send("shop", "bad");
    shop.run(1);
    shop.everyone().burst(20);
    shop.run(1);
    Predicate<Delivery> hangs = delivery -> delivery.id().equals(poison.id());
    ledger.throwOn(hangs);
    for (int i = 0; i < 4; i++) {
      ledger.workers.add(
          shop.cluster
              .worker(ledger.group, SimWorker.limits(500, 1))
              .accepting(hangs.negate())
              .delaying(it -> hangs.test(it) ? FOR_GOOD : 0));
    }
    shop.run(70);

    LaneInfo lane = shop.startingLanes.getFirst();
    NodeReport.OfCursor cursor = shop.cursorOf(lane);
    assertThat(cursor.stuck()).singleElement().asString().contains(poison.id().toString());
    assertThat(before.sends()).allMatch(ledger.group::hasHandled);
    ledger.group.maySkip(poison.id());
    shop.admin.start(new Operation.SkipMessage(lane.id(), cursor.group(), poison.id()), _ -> {});
    shop.close();
  }

  /** The first to hang does so in a batch, which names no message. */
  @Test
  void aMessageThatHangsABatchStopsOnlyTwoOfThreeWorkers() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT)
            .hire(3, SimWorker.limits(500, 1), 50 * MILLISECOND, 0);
    ledger.workers.forEach(
        worker -> worker.delaying(it -> it.message().subKey().equals("bad") ? FOR_GOOD : 0));
    Traffic beside = shop.everyone().at(200);
    shop.run(2);
    shop.producers.getFirst().send("shop", "bad");
    shop.run(0.2);
    beside.stop();
    shop.run(120);
    Traffic others = shop.everyone().burst(100);
    shop.run(30);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }

  /** The lane has no slice left for the message that throws, so the leader never hears of it. */
  @Test
  void oneThatHangsBehindAFailureThatCannotBeIsolatedLeavesAWorker() {
    Shop shop = Shop.byHand(3, 2);
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT)
            .hire(4, SimWorker.limits(500, 1), MILLISECOND, 0);
    ledger.throwOn(it -> it.message().subKey().startsWith("throws"));
    ledger.workers.forEach(
        worker -> worker.delaying(it -> it.message().subKey().equals("hangs") ? FOR_GOOD : 0));
    LaneInfo lane = shop.startingLanes.getFirst();
    List<String> keys = Shop.keysIn(lane.range(), 33);
    Traffic usual = shop.everyone().at(100);
    for (String key : keys.subList(0, 32)) {
      shop.producers.getFirst().send(key, "throws");
      shop.run(1);
    }
    assertThat(shop.cursorOf(lane).slices()).filteredOn(it -> it.range().width() == 1).hasSize(32);
    usual.stop();
    shop.producers.getFirst().send(keys.getLast(), "throws");
    shop.producers.getFirst().send(keys.getLast(), "hangs");
    shop.run(200);
    Traffic others =
        shop.merchants(Shop.keysIn(shop.startingLanes.getLast().range(), 20)).burst(100);
    shop.run(10);
    assertThat(others.sends()).allMatch(ledger::hasHandled);

    // Once the others are mended, it is found.
    ledger.throwOn(it -> it.message().key().equals(keys.getLast()));
    shop.run(120);
    others.burst(100);
    shop.run(10);
    assertThat(others.sends()).allMatch(ledger::hasHandled);
    assertThat(shop.cursorOf(lane).stuck()).hasSize(2);
  }

  /** The first failover comes when it has stopped one worker, or two. */
  @ParameterizedTest(name = "after {0} s")
  @ValueSource(ints = {40, 70})
  void aNewLeaderStopsNoMoreWorkersWithTheSameMessage(int seconds) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(3, MILLISECOND);
    ledger.workers.forEach(
        worker -> worker.delaying(it -> it.message().subKey().equals("bad") ? FOR_GOOD : 0));
    shop.producers.getFirst().send("shop", "bad");
    shop.run(seconds);
    LaneInfo lane = shop.startingLanes.getFirst();
    for (int i = 0; i < 2; i++) {
      SimNode leader = shop.cluster.leaderOf(lane.log());
      leader.machine().losePower();
      shop.run(5);
      leader.start();
      shop.run(30);
    }
    Traffic others = shop.everyone().burst(100);
    shop.run(5);

    assertThat(others.sends()).allMatch(ledger::hasHandled);
    assertThat(shop.cursorOf(lane).stuck()).hasSize(1);
  }

  @Test
  void aNewLeaderDoesNotHoldBackAMessageThatHasBeenParked() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(2, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", DeadLetterPolicy.MANUAL),
        Result.Done.class);
    ledger.workers.forEach(
        worker -> worker.delaying(it -> it.message().subKey().equals("bad") ? FOR_GOOD : 0));
    ledger.throwOn(it -> it.message().subKey().equals("bad"));
    Sent poison = shop.producers.getFirst().send("shop", "bad");
    shop.run(70);
    LaneInfo lane = shop.startingLanes.getFirst();
    shop.admin.call(
        new Operation.DeadLetterMessage(lane.id(), shop.cursorOf(lane).group(), poison.id()),
        Result.Done.class);
    shop.admin.split(lane.id(), 2);
    shop.run(2);
    shop.cluster.leaderOf(lane.log()).machine().losePower();
    shop.run(5);

    ledger.hire(1, MILLISECOND);
    Traffic others = shop.everyone().burst(100);
    shop.run(20);

    assertThat(others.sends()).allMatch(ledger::hasHandled);
  }

  /** The old worker is alive and within its timeout, though it is about to stop. */
  @Test
  void aGroupThatIsCreatedAgainLaterWaitsForACallOfTheOldOne() {
    Shop shop = Shop.byHand(3, 1);
    Crew old = shop.ledger(1, MILLISECOND);
    old.workers.getFirst().slowNextCall(20 * SECOND);
    Sent sent = shop.producers.getFirst().send("shop", "order");
    shop.run(1);
    shop.admin.call(new Operation.DeleteGroup(Shop.TOPIC, "ledger"), Result.Done.class);
    shop.run(6);
    Crew again = shop.ledger(1, MILLISECOND);
    shop.run(20);

    assertThat(again.handledAt(sent) - old.handledAt(sent)).isGreaterThan(19 * SECOND);
    assertThat(old.workers.getFirst().isStopped()).isTrue();
  }

  /** The failure has its slice recalled, and the slow call keeps that from being returned. */
  @Test
  void aSlowCallBesideAFailingMessageDelaysNoOtherSubKey() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT).hire(2, SimWorker.limits(1, 8), 0, MILLISECOND);
    Traffic others = shop.everyone().at(200);
    shop.run(2);
    ledger.throwOn(it -> it.message().subKey().equals("bad"));
    ledger.workers.forEach(
        worker -> worker.delaying(it -> it.message().subKey().equals("slow") ? 20 * SECOND : 0));
    shop.producers.getFirst().send("shop", "bad");
    shop.producers.getFirst().send("shop", "slow");
    shop.run(45);
    ledger.throwOn(_ -> false);
    shop.close();

    assertThat(others.deliveriesTo(ledger).longest()).isLessThan(1_000);
  }

  /** A message takes 100 ms, so only a backlog makes a batch that outlasts the timeout. */
  @Test
  void aBacklogIsReadThoughAFullBatchTimesOut() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Traffic backlog = shop.merchant("shop").ofOneOrder("order").ofBytes(8).burst(1_000);
    shop.run(2);
    ledger.hire(1, SimWorker.limits(500, 1), 0, 100 * MILLISECOND);
    backlog.burst(1_000);
    shop.run(900);

    assertThat(shop.cursorOf(shop.startingLanes.getFirst()).lagMessages()).isZero();
    shop.close();
  }
}
