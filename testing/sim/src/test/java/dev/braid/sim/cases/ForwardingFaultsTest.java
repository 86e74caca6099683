package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Forwarding under faults that each seed draws. {@code -Dbraid.stories=N} runs more seeds. */
class ForwardingFaultsTest {
  private static final int FAULTS = 30;

  private Shop shop;
  private Fraud fraud;
  private Dice dice;
  private HandlerLimits limits;

  static LongStream seeds() {
    long first = Long.getLong("braid.seed", 1);
    return LongStream.range(first, first + Long.getLong("braid.stories", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachMessageHasTheOutputsOfOneCallInOrder(long seed) {
    TopicSettings byHand = TopicSettings.DEFAULT.withSplitting(false);
    shop = new Shop(seed, 5, 2, byHand, LogSettings.DEFAULT, Tuning.DEFAULT);
    dice = shop.world.dice().fork();
    limits = SimWorker.limits(seed % 4 < 2 ? 1 : 8, 4);
    fraud = new Fraud(shop, GroupSettings.DEFAULT.withStrict(seed % 2 == 0), byHand);
    fraud.hire(3, limits, MILLISECOND);
    fraud.delays = _ -> dice.nextInt(100) == 0 ? 80 * MILLISECOND : 0;
    fraud.rejects = it -> it.attempt() <= 2 && it.id().counter() % 97 == 5;
    shop.merchants(List.of("a", "b", "c", "d", "e")).ofOrdersAtOnce(12).at(300);

    for (int i = 0; i < FAULTS; i++) {
      shop.run(0.4 * dice.nextDouble());
      strike();
    }
    crashAllInACall();
    fraud.close();

    assertThat(fraud.group.redeliveries()).isPositive();
  }

  private void strike() {
    String topic = dice.pick(List.of(Shop.TOPIC, Shop.TOPIC, Fraud.VERDICTS, Fraud.VERDICTS));
    switch (dice.nextInt(10)) {
      case 0 -> replaceWorker(SimWorker::crash);
      case 1 -> replaceWorker(SimWorker::leave);
      case 2 -> restart(dice.pick(shop.cluster.nodes()));
      case 3 -> restart(shop.cluster.leaderOf(anyLane(topic).log()));
      case 4, 5 -> shop.admin.start(new Operation.SplitLane(anyLane(topic).id(), 2), _ -> {});
      case 6 -> merge(topic);
      case 7 -> shop.admin.start(new Operation.MoveLane(anyLane(topic).id(), anyLog()), _ -> {});
      case 8 -> shop.cluster.aim().atRequest(Request.Outputs.class, _ -> true).drop();
      default -> shop.cluster.aim().atReply(Reply.OutputsTaken.class, _ -> true).drop();
    }
  }

  /** So that every seed has a message that is called twice. */
  private void crashAllInACall() {
    var usual = fraud.delays;
    int handled = fraud.group.handled().size();
    fraud.delays = _ -> 1_000 * MILLISECOND;
    shop.cluster.await("a call has begun", () -> fraud.group.handled().size() > handled);
    fraud.workers.forEach(SimWorker::crash);
    fraud.delays = usual;
    fraud.hire(3, limits, MILLISECOND);
  }

  private void replaceWorker(Consumer<SimWorker> end) {
    end.accept(fraud.workers.remove(dice.nextInt(fraud.workers.size())));
    fraud.hire(1, limits, MILLISECOND);
  }

  private void restart(SimNode node) {
    node.machine().losePower();
    shop.run(2 * dice.nextDouble());
    node.start();
    shop.cluster.awaitWhole();
  }

  /** Two lanes of one starting lane, wherever they are. Either step may be refused. */
  private void merge(String topic) {
    List<LaneInfo> lanes = shop.admin.openLanes(topic);
    int at = dice.nextInt(lanes.size() - 1);
    LaneInfo first = lanes.get(at);
    shop.admin.call(new Operation.MoveLane(lanes.get(at + 1).id(), first.log()));
    shop.run(0.1);
    shop.admin.openLanes(topic).stream()
        .filter(it -> it.range().start() == first.range().end())
        .forEach(it -> shop.admin.call(new Operation.MergeLanes(first.id(), List.of(it.id()))));
  }

  private LaneInfo anyLane(String topic) {
    return dice.pick(shop.admin.openLanes(topic));
  }

  private int anyLog() {
    return 1 + dice.nextInt(shop.admin.view().logs().size() - 1);
  }
}
