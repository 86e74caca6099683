package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport.Notice;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer lacks nothing that was saved before the question, and follows the effect. */
class CurrentAnswersTest {
  private final Shop shop = Shop.byHand(3, 1);
  private final LaneInfo lane = shop.startingLanes.getFirst();

  @ParameterizedTest(name = "its disk is full: {0}")
  @ValueSource(booleans = {false, true})
  void aDeposedLeaderDoesNotSayWhereALaneEnds(boolean full) {
    SimNode old = shop.cluster.leaderOf(lane.log());
    RawClient reader = new RawClient(shop.cluster, "reader", old).greet();
    shop.run(0.1);
    if (full) {
      fillTheDisks();
      locate();
      shop.cluster.nodes().stream()
          .filter(it -> it != old)
          .forEach(it -> it.machine().disk().leaveFree(1L << 40));
    }
    old.machine().suspend();
    shop.world
        .network()
        .partition(
            List.of(old.machine()),
            shop.cluster.nodes().stream().filter(it -> it != old).map(SimNode::machine).toList());
    List<Sent> sends = shop.everyone().burst(100).sends();
    shop.cluster.await(
        "its successor has saved them", () -> sends.stream().allMatch(Sent::isSaved));
    List<Result> answers = new ArrayList<>();
    reader.onReply = reply -> answers.add(((Reply.Answer) reply).result());

    reader.send(new Request.Call(1, new Operation.LocateTimes(lane.id(), 0, Long.MAX_VALUE)));
    reader.send(new Request.Call(2, new Operation.ReadLane(lane.id(), Range.ALL, 0)));
    reader.send(new Request.Call(3, new Operation.SearchLane(lane.id(), Range.ALL, 0, 100)));
    shop.run(0.1);
    old.machine().resume();
    shop.run(10);

    assertThat(answers)
        .hasSize(3)
        .doesNotHaveAnyElementsOfTypes(Result.Extent.class, Result.Messages.class);
  }

  @Test
  void questionsTakeNothingFromTheReserve() {
    fillTheDisks();
    var disk = shop.cluster.leaderOf(lane.log()).machine().disk();
    long used = disk.usedBytes();

    for (int i = 0; i < 500; i++) {
      locate();
    }

    assertThat(disk.usedBytes()).isEqualTo(used);
  }

  @Test
  void anIdleWorkerTakesNothingFromTheReserve() {
    Crew ledger = shop.ledger(1, SECOND);
    shop.everyone().burst(15);
    shop.run(1);
    fillTheDisks();
    ledger.awaitCaughtUp();
    shop.run(3);
    var disk = shop.cluster.leaderOf(lane.log()).machine().disk();
    long before = disk.usedBytes();
    shop.cluster.await("the log saves its uptime, as every 30 s", () -> disk.usedBytes() > before);
    shop.run(1);
    long used = disk.usedBytes();

    shop.run(20);

    assertThat(disk.usedBytes()).isEqualTo(used);
    assertThat(ledger.group.redeliveries()).isZero();
  }

  private void locate() {
    shop.admin.call(new Operation.LocateTimes(lane.id(), 0, Long.MAX_VALUE), Result.Extent.class);
  }

  private void fillTheDisks() {
    shop.cluster.nodes().forEach(it -> it.machine().disk().leaveFree(2 << 20));
    shop.run(3);
  }

  /** It may be the only one with a newer release. */
  @Test
  void anUpgradeToThePresentFormatNamesASilentNode() {
    SimNode controller = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    SimNode dead =
        shop.cluster.nodes().stream().filter(it -> it != controller).findAny().orElseThrow();
    shop.admin.call(new Operation.RaiseFormat(Format.CURRENT), Result.Done.class);
    dead.machine().kill();
    shop.run(10);
    List<Result> answers = new ArrayList<>();

    shop.admin.start(new Operation.RaiseFormat(Format.CURRENT), answers::add);

    shop.cluster.await("it is answered", () -> !answers.isEmpty());
    assertThat(answers.toString()).contains("nodes [" + dead.id() + "] do not answer");
  }

  @Test
  void aFollowerTellsThatItDoesNotReachTheOther() {
    SimNode leader = shop.cluster.leaderOf(lane.log());
    List<SimNode> others = shop.cluster.nodes().stream().filter(it -> it != leader).toList();
    int one = others.getFirst().id();
    int other = others.getLast().id();
    RawClient operator = new RawClient(shop.cluster, "operator", others.getFirst()).greet();
    shop.run(0.1);
    assertThat(noticesTo(operator)).contains(Notice.ofUncheckedLink(one, other));
    assertThat(noticesTo(operator)).isEmpty();

    shop.run(10);
    shop.world
        .network()
        .partition(List.of(others.getFirst().machine()), List.of(others.getLast().machine()));
    assertThat(noticesTo(operator)).contains(Notice.ofUncheckedLink(one, other));
    shop.run(2);
    assertThat(noticesTo(operator)).containsExactly(Notice.ofCutLink(one, other));
  }

  private List<Notice> noticesTo(RawClient operator) {
    List<Result> answers = new ArrayList<>();
    operator.onReply = reply -> answers.add(((Reply.Answer) reply).result());
    operator.send(new Request.Call(1, new Operation.Inspect()));
    shop.run(0.1);
    return ((Result.Report) answers.getFirst()).report().notices();
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aSettingIsNotAnsweredUntilItsLogsHaveIt(Operation change) {
    shop.ledger(1, SECOND / 1000);
    var unheard =
        shop.cluster
            .aim()
            .atPeerFrame(
                frame ->
                    PeerMessage.CODEC.kindOf(frame.bytes()) == PeerMessage.OfLog.class
                        && PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.OfLog it
                        && it.log() != Ids.CONTROLLER_LOG)
            .drop()
            .always();
    List<Result> answers = new ArrayList<>();
    shop.admin.start(change, answers::add);
    shop.run(3); // Beyond the time for which an answer is held.
    assertThat(answers).isEmpty();

    unheard.disarm();
    shop.run(10);
    assertThat(answers).containsExactly(new Result.Done());
  }

  static List<Operation> changes() {
    return List.of(
        new Operation.PassStuck(Shop.TOPIC, "ledger", false),
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "letters", 5),
        new Operation.AlterTopic(Shop.TOPIC, TopicSettings.DEFAULT.withSplitting(true)));
  }
}
