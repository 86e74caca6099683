package dev.braid.sim.cases;

import static dev.braid.sim.cases.Fraud.ALERTS;
import static dev.braid.sim.cases.Fraud.VERDICTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outputs that their topic does not take wait in their input's log, within a bound. */
class StuckOutputsTest {
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(256 << 10, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  private final Shop shop = new Shop(3, 1, BY_HAND, SMALL, Tuning.DEFAULT);
  private final LaneInfo lane = shop.startingLanes.getFirst();
  private Fraud fraud;

  @Test
  void aFullTopicStopsItsGroupAloneAndHealthSaysWhy() {
    block(GroupSettings.DEFAULT);
    Crew ledger = shop.ledger(1, 10_000);
    fraud.valueBytes = 20_000;
    Traffic traffic = shop.everyone().burst(2_000);
    shop.run(15);

    assertThat(traffic.sends()).allMatch(ledger::hasHandled);
    assertThat(fraud.calls()).as("calls, each for 34 KB of outputs").isLessThan(500);
    assertThat(fraud.lag()).isGreaterThan(1_800);
    assertThat(fraud.problems())
        .singleElement()
        .asString()
        .contains("outputs of group fraud", "topic verdicts", "quota");
    unblock();
    fraud.close();
    assertThat(fraud.problems()).isEmpty();
  }

  @Test
  void theyOutliveTheirWorkersAndALossOfPowerOnEveryNode() {
    block(GroupSettings.DEFAULT);
    for (int i = 0; i < 3; i++) { // Segments close behind the outputs, so checkpoints hold those.
      shop.everyone().ofBytes(4_000).burst(300);
      shop.run(3);
    }
    int calls = fraud.calls();
    fraud.workers.forEach(SimWorker::crash);
    shop.cluster.nodes().forEach(it -> it.machine().losePower());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.cluster.awaitWhole();
    unblock();

    fraud.close();
    assertThat(fraud.calls()).isEqualTo(calls);
  }

  @ParameterizedTest(name = "strict: {0}")
  @ValueSource(booleans = {true, false})
  void aChildWaitsForItsParentsOutputsWhichKeepItFromRetiring(boolean strict) {
    block(GroupSettings.DEFAULT.withStrict(strict));
    shop.everyone().burst(100);
    shop.run(1);
    shop.admin.move(lane.id(), lane.log() % 3 + 1);
    shop.admin.call(
        new Operation.AlterTopic(Shop.TOPIC, BY_HAND.withRetention(Duration.ofSeconds(1))));
    Traffic later = shop.everyone().burst(100);
    shop.run(600);

    assertThat(shop.marks("lane.trimmed")).isPositive();
    assertThat(shop.marks("lane.retired")).isZero();
    assertThat(later.sends()).noneMatch(fraud.group::hasHandled);
    unblock();
    fraud.close();
    shop.cluster.await("the parent is retired", () -> shop.marks("lane.retired") > 0);
  }

  @Test
  void aPassedSubKeysChildWaitsForItsOutputs() {
    fraud = new Fraud(shop).hire(2);
    shop.admin.call(new Operation.PassStuck(Shop.TOPIC, "fraud", true), Result.Done.class);
    fraud.group.mayPass(it -> it.message().subKey().equals("bad"));
    fill();
    fraud.rejects = it -> it.message().subKey().equals("bad");
    Traffic order = shop.merchant("shop").ofOneOrder("bad").burst(10);
    shop.run(3);
    shop.admin.move(lane.id(), lane.log() % 3 + 1);
    shop.cluster.await("the parent is passed", () -> shop.marks("group.passed") > 0);
    limitTo(1);
    Sent last = order.burst(10).sends().getLast();
    fraud.rejects = _ -> false;
    shop.run(15);

    assertThat(fraud.group.hasHandled(order.sends().get(9))).isTrue();
    assertThat(fraud.group.hasHandled(last)).isFalse();
    unblock();
    fraud.close();
  }

  @Test
  void theyComeBeforeThoseThatFollowASeek() {
    block(GroupSettings.DEFAULT);
    shop.everyone().burst(100);
    shop.run(1);
    shop.admin.move(lane.id(), lane.log() % 3 + 1);
    shop.admin.call(new Operation.SeekGroup(Shop.TOPIC, "fraud", GroupSettings.END));
    shop.run(3);
    Traffic later = shop.everyone().burst(100);
    shop.run(5);

    assertThat(later.sends()).noneMatch(fraud.group::hasHandled);
    unblock();
    fraud.close();
  }

  @Test
  void theyOutliveTheirGroupAndTheirInputsTopic() {
    block(GroupSettings.DEFAULT);
    shop.everyone().burst(100);
    shop.run(1);
    shop.admin.call(new Operation.DeleteTopic(Shop.TOPIC), Result.Done.class);
    shop.run(12);
    assertThat(fraud.problems()).singleElement().asString().contains("a deleted group");
    unblock();
    shop.run(3);

    fraud.check(_ -> 1);
  }

  @Test
  void theyGoWithTheirTopicWhoseWorkerStopsAndPassesNoMessage() {
    block(GroupSettings.DEFAULT);
    shop.everyone().burst(100);
    shop.run(1);
    shop.admin.call(new Operation.DeleteTopic(VERDICTS), Result.Done.class);
    shop.admin.createTopic(VERDICTS, 1, BY_HAND);
    shop.run(1);
    assertThat(fraud.lag()).isZero();
    shop.everyone().burst(100);
    shop.run(12);

    assertThat(fraud.workers.getFirst().problem().map(Problem::code))
        .contains(Problem.Code.UNKNOWN_TOPIC);
    assertThat(fraud.lag()).isGreaterThan(95);
    assertThat(fraud.read(VERDICTS)).isEmpty();
    assertThat(fraud.problems()).isEmpty();
  }

  /** Or a second site would take over a group that has passed messages whose outputs it lacks. */
  @Test
  void aMirrorIsNotToldOfTheirProgress() {
    block(GroupSettings.DEFAULT);
    long before = mirroredProgress();
    shop.everyone().burst(100);
    shop.run(1);

    assertThat(shop.cursorOf(lane).slices()).map(NodeReport.OfSlice::offset).contains(before + 100);
    assertThat(mirroredProgress()).isLessThan(before + 5);
    unblock();
    fraud.close();
    assertThat(mirroredProgress()).isEqualTo(before + 100);
  }

  /** More than fit one request, one call between logs, or one frame of appends. */
  @Test
  void aBacklogOfTinyOnesGoesThrough() {
    block(GroupSettings.DEFAULT);
    fraud.workers.getFirst().costing(1_000);
    shop.everyone().burst(20_000);
    shop.run(3);
    assertThat(shop.marks("forward.queue_full")).isPositive();
    unblock();

    fraud.close();
  }

  @Test
  void outputsOfTheLargestSizeGoThrough() {
    fraud = new Fraud(shop).hire(1, SimWorker.limits(8, 2), 10_000);
    fraud.valueBytes = (1 << 20) / 3 - 64;
    shop.everyone().burst(40);

    fraud.close();
    assertThat(fraud.read(ALERTS)).isNotEmpty();
  }

  private long mirroredProgress() {
    var state = new Operation.InspectLanes(lane.id(), lane.topic());
    var lanes = shop.admin.call(state, Result.LaneStates.class).log().lanes();
    return lanes.getFirst().groups().getFirst().slices().getFirst().offset();
  }

  /** From now on the verdicts are refused. */
  private void block(GroupSettings settings) {
    fraud = new Fraud(shop, settings, BY_HAND).hire(1);
    fill();
    limitTo(1);
  }

  private void fill() {
    shop.merchants(List.of("shop")).burst(20);
    shop.everyone().burst(50);
    shop.run(2);
  }

  private void unblock() {
    limitTo(TopicSettings.UNLIMITED);
  }

  private void limitTo(long bytes) {
    shop.admin.call(
        new Operation.AlterTopic(VERDICTS, BY_HAND.withQuotaBytes(bytes)), Result.Done.class);
    shop.run(3);
  }
}
