package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client gives an attempt 2 s and then retries on a new connection, but TCP still delivers the
 * first. It must not be executed after the command has been answered.
 *
 * <p>A packet that is lost five times arrives 6.2 s late; one that is lost once, 0.2 s.
 */
class LateCommandTest {
  private static final String GROUP = "ledger";

  private final Shop shop = Shop.byHand(3, 3);

  @ParameterizedTest(name = "the first attempt is {0} ms late")
  @ValueSource(ints = {200, 6_200})
  void aSeekToTheEndSkipsNothingThatIsSentAfterItsAnswer(int lateMillis) {
    Crew ledger = shop.crew(GROUP, GroupSettings.DEFAULT);
    callWithALateFirstAttempt(
        new Operation.SeekGroup(Shop.TOPIC, GROUP, GroupSettings.END), lateMillis);

    Traffic traffic = shop.everyone().at(200);
    shop.run(10);
    traffic.stop();
    ledger.hire(2, 20_000);
    shop.run(20);

    assertThat(traffic.sends()).allMatch(Sent::isSaved);
    assertThat(traffic.sends().stream().filter(sent -> !ledger.hasHandled(sent)).count())
        .as("skipped, of %d messages sent after the seek was answered", traffic.count())
        .isZero();
  }

  @ParameterizedTest(name = "the first attempt is {0} ms late")
  @ValueSource(ints = {200, 6_200})
  void aGroupThatIsCreatedAfterADeleteStays(int lateMillis) {
    shop.crew(GROUP, GroupSettings.DEFAULT);
    callWithALateFirstAttempt(new Operation.DeleteGroup(Shop.TOPIC, GROUP), lateMillis);
    shop.crew(GROUP, GroupSettings.DEFAULT).hire(2, 20_000);
    shop.run(20);

    assertThat(shop.admin.view().groups()).extracting(GroupInfo::name).containsExactly(GROUP);
  }

  @ParameterizedTest(name = "the first attempt is {0} ms late")
  @ValueSource(ints = {200, 6_200})
  void aTopicThatIsCreatedAfterADeleteKeepsItsMessages(int lateMillis) {
    callWithALateFirstAttempt(new Operation.DeleteTopic(Shop.TOPIC), lateMillis);
    shop.admin.createTopic(Shop.TOPIC, 3, TopicSettings.DEFAULT);
    shop.run(0.1);
    SimProducer producer = shop.cluster.producer(Shop.TOPIC);
    List<Sent> sends = IntStream.range(0, 100).mapToObj(i -> producer.send("m" + i, "o")).toList();
    shop.run(20);

    assertThat(sends).allMatch(Sent::isSaved);
    int stored =
        shop.admin.view().lanes().stream().mapToInt(it -> shop.admin.read(it.id()).size()).sum();
    assertThat(stored).as("acknowledged messages that are stored").isEqualTo(sends.size());
  }

  @Test
  void aDeleteThatTimedOutSparesTheTopicThatReplacedIt() {
    Operation delete = new Operation.DeleteTopic(Shop.TOPIC);
    Trap late = delayFirstAttempt(delete, 30_000).always();
    assertThat(Result.problemOf(shop.admin.call(delete)).code())
        .isEqualTo(Problem.Code.UNAVAILABLE);
    late.disarm();
    shop.admin.call(delete, Result.Done.class);
    shop.admin.createTopic(Shop.TOPIC, 3, TopicSettings.DEFAULT);
    shop.run(40);

    assertThat(shop.admin.view().topic(Shop.TOPIC)).isPresent();
  }

  @Test
  void aCommandThatIsOvertakenIsExecutedIfItsClientStillWaits() {
    Operation delete = new Operation.DeleteTopic(Shop.TOPIC);
    List<Result> answers = new ArrayList<>();
    delayFirstAttempt(delete, 500);
    shop.admin.start(delete, answers::add);
    shop.run(0.1);
    shop.admin.call(new Operation.AlterTopic(Shop.TOPIC, TopicSettings.DEFAULT), Result.Done.class);
    shop.run(1);

    assertThat(answers).containsExactly(new Result.Done());
    assertThat(shop.admin.view().topics()).isEmpty();
  }

  @Test
  void aLateAttemptUndoesNoLaterAlteration() {
    TopicSettings later = TopicSettings.DEFAULT.withSplitting(true);
    callWithALateFirstAttempt(
        new Operation.AlterTopic(Shop.TOPIC, later.withSplitting(false)), 6_200);
    shop.admin.call(new Operation.AlterTopic(Shop.TOPIC, later), Result.Done.class);
    shop.run(20);

    assertThat(shop.admin.view().topic(Shop.TOPIC).orElseThrow().settings()).isEqualTo(later);
  }

  @Test
  void aLateAttemptRestartsNoCancelledDrain() {
    int node = shop.cluster.addNode().id();
    shop.run(5);
    callWithALateFirstAttempt(new Operation.DrainNode(node, true), 6_200);
    shop.admin.call(new Operation.DrainNode(node, false), Result.Done.class);
    shop.run(20);

    assertThat(shop.admin.view().nodes()).noneMatch(NodeStatus::draining);
  }

  @Test
  void aLateAttemptRevivesNoDeletedGroup() {
    callWithALateFirstAttempt(
        new Operation.EnsureGroup(Shop.TOPIC, GROUP, GroupSettings.DEFAULT), 6_200);
    shop.admin.call(new Operation.DeleteGroup(Shop.TOPIC, GROUP), Result.Done.class);
    shop.run(20);

    assertThat(shop.admin.view().groups()).isEmpty();
  }

  @Test
  void aCommandThatWasRefusedStaysRefused() {
    Operation create = new Operation.CreateTopic(Shop.TOPIC, 1, TopicSettings.DEFAULT);
    delayFirstAttempt(create, 6_200);
    assertThat(Result.problemOf(shop.admin.call(create)).code())
        .isEqualTo(Problem.Code.ALREADY_EXISTS);
    shop.admin.call(new Operation.DeleteTopic(Shop.TOPIC), Result.Done.class);
    shop.run(20);

    assertThat(shop.admin.view().topics()).isEmpty();
  }

  @Test
  void aRetryGetsTheFirstOutcomeFromTheNextLeader() {
    Trap lost =
        shop.cluster
            .aim()
            .atReply(Reply.Answer.class, answer -> answer.result() instanceof Result.Done)
            .then(frame -> frame.from().kill())
            .drop();
    shop.admin.createTopic("refunds", 1, TopicSettings.DEFAULT);

    assertThat(lost.hasSprung()).isTrue();
  }

  private void callWithALateFirstAttempt(Operation operation, int lateMillis) {
    Trap late = delayFirstAttempt(operation, lateMillis);
    shop.admin.call(operation, Result.Done.class);
    assertThat(late.hasSprung()).isTrue();
  }

  /** The first that could be executed: one with no ticket only asks for a ticket. */
  private Trap delayFirstAttempt(Operation operation, int lateMillis) {
    Machine controller = shop.cluster.leaderOf(Ids.CONTROLLER_LOG).machine();
    return shop.cluster
        .aim()
        .atFrame(
            frame ->
                frame.to() == controller
                    && shop.cluster.clients().contains(frame.from())
                    && Request.CODEC.decode(frame.bytes()) instanceof Request.Call call
                    && call.ticket().isPresent()
                    && withoutItsClock(call.operation()).equals(operation))
        .hold(lateMillis * MILLISECOND);
  }

  private static Operation withoutItsClock(Operation sent) {
    return sent instanceof Operation.Starting start ? start.sentAt(0, 0) : sent;
  }
}
