package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Fraud.ALERTS;
import static dev.braid.sim.cases.Fraud.VERDICTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each output is stored once and in order, whatever becomes of calls, slices and lanes. */
class ForwardingTest {
  @Test
  void aSaleSplitsBothTopicsWhileWorkersAndLeadersDie() {
    Shop shop = new Shop(5, 2);
    Fraud fraud = new Fraud(shop, GroupSettings.DEFAULT, TopicSettings.DEFAULT);
    fraud.hire(8, SimWorker.ONE_AT_A_TIME, MILLISECOND);
    var readers = shop.cluster.group(VERDICTS, "payouts");
    for (int i = 0; i < 8; i++) {
      shop.cluster.worker(readers).unchecked().costing(MILLISECOND);
    }
    shop.everyone().at(200);
    shop.run(2);
    Traffic sale = shop.merchant("shop");
    sale.rampTo(2_000, 1);
    fraud.workers.getFirst().crash();
    shop.run(1);
    SimNode leader = shop.cluster.leaderOf(shop.lanesOf("shop").getFirst().log());
    leader.machine().losePower();
    shop.run(2);
    leader.start();
    sale.stop();
    fraud.close();

    assertThat(shop.seals(Seal.Kind.SPLIT).stream().map(it -> it.children().getFirst().topic()))
        .contains(
            shop.startingLanes.getFirst().topic(),
            shop.admin.openLanes(VERDICTS).getFirst().topic());
  }

  @Test
  void whatOvertakesASlowCallIsForwardedOnceThoughItsWorkerDies() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop).hire(1, SimWorker.limits(1, 4), MILLISECOND);
    fraud.delays = it -> it.message().subKey().equals("slow") ? 5 * SECOND : 0;
    shop.producers.getFirst().send("shop", "slow");
    shop.run(1);
    shop.everyone().burst(100);
    shop.run(1);
    assertThat(fraud.calls()).isEqualTo(101);
    assertThat(fraud.read(VERDICTS)).isEmpty();

    fraud.workers.getFirst().crash();
    fraud.hire(1).close();
    assertThat(fraud.calls()).isEqualTo(202);
  }

  @Test
  void theLagIsNotZeroUntilTheOutputsAreStored() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop).hire(1);
    shop.run(1);
    shop.producers.getFirst().send("shop", "order");
    shop.cluster.await("it is in a call", () -> fraud.calls() == 1);
    for (int step = 0; step < 20_000 && fraud.lag() > 0; step++) {
      shop.world.runFor(MILLISECOND / 20);
    }

    assertThat(shop.cluster.nodes().stream().flatMap(it -> it.broker().report().lanes().stream()))
        .anyMatch(it -> it.topic() != shop.startingLanes.getFirst().topic() && it.endOffset() > 0);
  }

  @Test
  void aHandOverCallsNothingTwice() {
    Shop shop = Shop.byHand(3, 2);
    Fraud fraud = new Fraud(shop).hire(2, SimWorker.limits(4, 4), MILLISECOND);
    shop.everyone().at(1_000);
    for (int i = 0; i < 5; i++) {
      shop.run(1);
      fraud.workers.get(i).leave();
      fraud.hire(1, SimWorker.limits(4, 4), MILLISECOND);
    }
    fraud.close();

    assertThat(fraud.group.redeliveries()).isZero();
  }

  /** A report of a failure counts as progress up to its message. */
  @Test
  void aFailureDoesNotTakeTheSlicePastOutputsThatAreOnTheirWay() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop).hire(2);
    fraud.rejects = it -> it.message().subKey().equals("bad");
    shop.run(1);
    shop.cluster.aim().atReply(Reply.OutputsTaken.class, _ -> true).hold(SECOND);
    shop.merchant("shop").ofOneOrder("good").from(shop.producers.subList(0, 1)).burst(20);
    shop.producers.getFirst().send("shop", "bad");
    shop.run(0.5);
    fraud.workers.forEach(SimWorker::crash);
    fraud.rejects = _ -> false;

    fraud.hire(1).close();
  }

  @Test
  void aLeaderThatDiesBeforeItAnswersCommitsNothingTwice() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop).hire(1);
    shop.everyone().at(300);
    shop.run(1);
    SimNode leader = shop.cluster.leaderOf(shop.startingLanes.getFirst().log());
    shop.cluster.aim().atReply(Reply.OutputsTaken.class, _ -> true).then(it -> it.from().kill());
    var resent = shop.cluster.aim().atRequest(Request.Outputs.class, _ -> !leader.isRunning());
    shop.run(3);
    leader.start();
    fraud.close();

    assertThat(resent.hasSprung()).isTrue();
    assertThat(fraud.group.redeliveries()).isZero();
  }

  @Test
  void aParkedSubKeyIsForwardedWhenItIsReplayedThoughItsWorkersAndLeaderDie() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop).hire(2, SimWorker.ONE_AT_A_TIME, 2 * MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "fraud", "dead", 2), Result.Done.class);
    shop.everyone().at(100);
    fraud.rejects = it -> it.message().subKey().equals("bad");
    Traffic order = shop.merchant("shop").ofOneOrder("bad").burst(300);
    LaneInfo lane = shop.startingLanes.getFirst();
    shop.cluster.await(
        "they are dead letters",
        () -> shop.cursorOf(lane).parked().stream().anyMatch(it -> it.letters() == 300));

    fraud.rejects = _ -> false;
    NodeReport.OfCursor cursor = shop.cursorOf(lane);
    ParkedSubKey parked = cursor.parked().getFirst();
    shop.admin.call(new Operation.ReleaseSubKey(lane.id(), cursor.group(), parked.id(), 0));
    order.at(20);
    shop.cluster.await("100 are replayed", () -> fraud.group.hasHandled(order.sends().get(100)));
    fraud.workers.forEach(SimWorker::crash);
    fraud.hire(2, SimWorker.ONE_AT_A_TIME, 2 * MILLISECOND);
    shop.cluster.await("200 are replayed", () -> fraud.group.hasHandled(order.sends().get(200)));
    SimNode leader = shop.cluster.leaderOf(lane.log());
    leader.machine().losePower();
    shop.run(3);
    leader.start();

    fraud.close();
  }

  @Test
  void aSkippedMessageHasNoOutputs() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop).hire(2);
    Sent poison = shop.producers.getFirst().send("shop", "bad");
    fraud.rejects = it -> it.id().equals(poison.id());
    shop.run(0.1);
    shop.merchant("shop").ofOneOrder("bad").burst(10);
    Traffic others = shop.everyone().at(100);
    LaneInfo lane = shop.startingLanes.getFirst();
    shop.cluster.await("it is stuck", () -> !shop.cursorOf(lane).stuck().isEmpty());
    shop.run(2);
    assertThat(fraud.read(VERDICTS)).hasSizeGreaterThan(others.count() / 2);

    fraud.group.maySkip(poison.id());
    shop.admin.call(new Operation.SkipMessage(lane.id(), shop.cursorOf(lane).group(), poison.id()));
    fraud.drain();

    fraud.check(it -> it == poison ? 0 : 1);
  }

  @Test
  void aSeekForwardsAgainWhatItDeliversAgain() {
    Shop shop = Shop.byHand(3, 2);
    Fraud fraud = new Fraud(shop).hire(2);
    shop.everyone().burst(300);
    fraud.close();

    fraud.pass++;
    fraud.group.forget();
    shop.admin.call(new Operation.SeekGroup(Shop.TOPIC, "fraud", 0), Result.Done.class);
    fraud.drain();

    fraud.check(_ -> 2);
  }

  @Test
  void outputsFollowASplitOfTheirTopicWhileTheControllerIsDown() {
    Shop shop = Shop.byHand(9, 1);
    Fraud fraud = new Fraud(shop).hire(1);
    List<SimNode> controller = fraud.keepApartFromTheController();
    Traffic traffic = shop.everyone().at(200);
    shop.run(2);
    LaneInfo parent = shop.admin.openLanes(VERDICTS).getFirst();
    SimNode leader = shop.cluster.leaderOf(parent.log());
    controller.forEach(it -> it.machine().losePower());
    shop.admin.startOn(leader, new Operation.SplitLane(parent.id(), 2), _ -> {});
    shop.run(3);
    traffic.stop();
    shop.run(1);

    assertThat(shop.marks("forward.redirected")).isPositive();
    assertThat(fraud.lag()).isZero();
    controller.forEach(SimNode::start);
    fraud.close();
    assertThat(fraud.read(ALERTS)).isNotEmpty();
  }
}
