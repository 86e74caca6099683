package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delete that is not forced drops nothing that is acknowledged and unread. */
class GuardedDeleteTest {
  private static final Operation TOPIC = new Operation.DeleteTopic(Shop.TOPIC, true);
  private static final Operation GROUP = new Operation.DeleteGroup(Shop.TOPIC, "ledger", true);

  private final Shop shop = Shop.byHand(3, 3);
  private final List<Result> answers = new ArrayList<>();

  static IntStream moments() {
    return IntStream.range(0, 12).map(i -> 20 * i);
  }

  @ParameterizedTest(name = "the send comes {0} ms into the delete")
  @MethodSource("moments")
  void eitherTheSendIsSavedOrTheTopicIsDeleted(int millis) {
    shop.admin.start(TOPIC, answers::add);
    shop.run(millis / 1e3);
    Sent sent = shop.producers.getFirst().send("shop", "order");
    shop.run(5);

    assertThat(answers.getFirst() instanceof Result.Done).isNotEqualTo(sent.isSaved());
    assertThat(shop.admin.view().topic(Shop.TOPIC).isPresent()).isEqualTo(sent.isSaved());
  }

  @Test
  void whatIsUnreadInASealedLaneIsKeptUntilItIsRead() {
    shop.merchant("shop").burst(10);
    shop.run(1);
    shop.admin.split(shop.startingLaneOf("shop").id(), 4);
    assertThat(shop.admin.call(TOPIC)).asString().contains("no group has read");
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    assertThat(shop.admin.call(TOPIC)).asString().contains("ledger has unread");
    assertThat(shop.admin.call(GROUP)).asString().contains("ledger has unread");

    ledger.hire(1, MILLISECOND).awaitCaughtUp();
    shop.run(1);
    assertThat(callWithTheTopicOpen(GROUP)).isEqualTo(new Result.Done());

    assertThat(shop.admin.view().groups()).isEmpty();
    assertThat(shop.admin.view().topics()).noneMatch(TopicInfo::closing);
  }

  @Test
  void aParkedSubKeyIsKeptUntilItIsReleased() {
    Crew ledger = shop.ledger(2, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 2), Result.Done.class);
    ledger.rejectOn(it -> it.message().subKey().equals("bad"));
    shop.merchant("shop").ofOneOrder("bad").burst(2);
    shop.run(10);
    shop.admin.split(shop.startingLaneOf("shop").id(), 4);
    shop.run(3);
    assertThat(shop.admin.call(TOPIC)).asString().contains("ledger has parked");

    ledger.throwOn(_ -> false);
    LaneInfo child = shop.admin.laneOf(Shop.TOPIC, "shop", "bad");
    var cursor = shop.cursorOf(child);
    shop.admin.call(
        new Operation.ReleaseSubKey(child.id(), cursor.group(), cursor.parked().getFirst().id(), 0),
        Result.Done.class);
    shop.run(5);

    assertThat(shop.admin.call(TOPIC)).isEqualTo(new Result.Done());
  }

  @Test
  void aSilentLogRefusesTheDeleteAndHoldsUpNoWrite() {
    shop.run(2);
    shop.cluster
        .aim()
        .atPeerFrame(frame -> PeerMessage.CODEC.kindOf(frame.bytes()) == PeerMessage.Unread.class)
        .drop()
        .always();

    assertThat(callWithTheTopicOpen(TOPIC)).asString().contains("did not answer");
    assertThat(shop.admin.view().topic(Shop.TOPIC)).isPresent();
  }

  private Result callWithTheTopicOpen(Operation delete) {
    shop.admin.start(delete, answers::add);
    while (answers.isEmpty()) {
      shop.run(0.001);
      assertThat(shop.cluster.leaderOf(Ids.CONTROLLER_LOG).broker().view().topics())
          .noneMatch(TopicInfo::closing);
    }
    return answers.getFirst();
  }

  @ParameterizedTest(name = "so does the controller's leader: {0}")
  @ValueSource(booleans = {false, true})
  void aTopicReopensIfTheCommandDiesWhileItIsClosing(boolean controllerToo) {
    SimNode controller = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    shop.admin.start(TOPIC, answers::add);
    while (controller.broker().view().topics().stream().noneMatch(TopicInfo::closing)) {
      assertThat(answers).isEmpty();
      shop.run(0.001);
    }
    shop.admin.machine().kill();
    shop.run(0.2);
    List<Sent> sends = shop.everyone().burst(100).sends();
    shop.run(0.05);
    assertThat(sends).noneMatch(Sent::isSaved);
    if (controllerToo) {
      controller.machine().kill();
    }
    shop.run(4.9);

    assertThat(sends).allMatch(Sent::isSaved);
  }

  @Test
  @KnownBug(
      value = "closing-topic-waits-for-the-controller",
      failure = "saved without the controller")
  void aClosingTopicTakesWritesWithoutTheController() {
    SimNode controller = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    shop.admin.start(TOPIC, answers::add);
    while (controller.broker().view().topics().stream().noneMatch(TopicInfo::closing)) {
      assertThat(answers).isEmpty();
      shop.run(0.001);
    }
    shop.admin.machine().kill();
    shop.run(0.2);
    shop.cluster
        .aim()
        .atPeerFrame(
            frame ->
                PeerMessage.CODEC.kindOf(frame.bytes()) == PeerMessage.OfLog.class
                    && PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.OfLog it
                    && it.log() == Ids.CONTROLLER_LOG)
        .drop()
        .always();
    List<Sent> sends = shop.everyone().burst(100).sends();
    shop.run(5);

    assertThat(sends).as("saved without the controller").allMatch(Sent::isSaved);
  }
}
