package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrong clock deletes nothing, outlives no correction, and leaves no send "unknown". */
class WrongClocksTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long TWO_WINDOWS = 2 * Tuning.DEFAULT.producerWindowMillis() * MILLISECOND;

  private final SimCluster cluster = SimCluster.start(3);
  private final LaneInfo lane = createTopic();
  private final SimNode leader = cluster.leaderOf(lane.log());
  private final List<SimNode> followers =
      cluster.nodes().stream().filter(node -> node != leader).toList();

  private LaneInfo createTopic() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.world().runFor(5 * SECOND);
    return cluster.admin().openLanes("orders").getFirst();
  }

  @Test
  void timestampsRecoverOnceClocksThatWereYearsAheadAreRight() {
    SimCluster years = SimCluster.start(3);
    years.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = years.producer("orders");
    for (long skew : new long[] {Duration.ofDays(70 * 365).toMillis(), 0}) {
      years.nodes().forEach(node -> node.machine().skewWallClock(skew));
      years.world().runFor(300 * SECOND);
      Sent sent = producer.send("merchant", "order");
      years.await("it is saved", sent::isSaved);
    }

    long lane = years.admin().openLanes("orders").getFirst().id();
    assertThat(years.admin().read(lane).getLast().timeMillis())
        .isCloseTo(years.world().wallMillis(), within(2_000L));
  }

  /** The log's window passes the jump two minutes later, when a send may be in doubt. */
  @ParameterizedTest(name = "the clocks are put right: {0}")
  @ValueSource(booleans = {false, true})
  void anOutageMinutesAfterEveryClockJumpedLeavesNoSendUnknown(boolean putRight) {
    SimProducer producer = cluster.producer("orders");
    cluster.await("it is saved", producer.send("merchant", "order")::isSaved);
    cluster.nodes().forEach(node -> node.machine().skewWallClock(60 * 24 * HOUR_MILLIS));
    for (int step = 0; step < 50; step++) {
      cluster.world().runFor(step == 0 ? 5 * SECOND : 0);
      cluster.await("it is saved", producer.send("merchant", "order")::isSaved);
      cluster.await("it is saved", producer.send("merchant", "order")::isSaved);
      if (putRight) {
        cluster.nodes().forEach(node -> node.machine().skewWallClock(0));
      }
      Trap answer = cluster.aim().atReply(Reply.Acks.class, _ -> true).drop();
      Sent sent = producer.send("merchant", "order");
      cluster.world().runUntil(answer::hasSprung, SECOND);
      cluster.world().network().isolate(producer.machine());
      Sent lost = producer.send("merchant", "order");
      cluster.world().runFor(100 * MILLISECOND);
      cluster.nodes().forEach(node -> node.machine().kill());
      cluster.nodes().forEach(SimNode::start);
      cluster.world().runFor(6 * SECOND);
      cluster.world().network().heal();
      cluster.await("they are answered", () -> producer.pending() == 0);
      assertThat(List.of(sent.answer(), lost.answer()))
          .as("step %d", step)
          .containsOnly(Sent.Answer.SAVED);
    }
  }

  @Test
  void aWelcomeFromNodesThatHaveRestartedInALaterEraAndHaveNoLeader() {
    SimProducer earlier = cluster.producer("orders");
    for (long skew : new long[] {60 * 24 * HOUR_MILLIS, 0}) {
      cluster.nodes().forEach(node -> node.machine().skewWallClock(skew));
      for (int step = 0; step < 10; step++) {
        cluster.world().runFor(30 * SECOND);
        cluster.await("it is saved", earlier.send("merchant", "order")::isSaved);
      }
    }
    SimProducer producer = cluster.producer("orders");
    cluster.nodes().forEach(node -> node.machine().kill());
    Trap elections =
        cluster.aim().atPeerFrame(it -> LateLogsTest.isOfALogOfLanes(it.bytes())).always().drop();
    cluster.nodes().forEach(SimNode::start);
    cluster.world().runFor(3 * SECOND);
    elections.disarm();
    cluster.awaitWhole();

    assertSettled(producer);
  }

  /** Seed 6058. */
  @Test
  void aSlowProducerThatSendsBeforeItIsWelcomed() {
    cluster.world().runFor(TWO_WINDOWS);
    Machine slow = cluster.client("slow");
    slow.skewWallClock(-HOUR_MILLIS);

    assertSettled(cluster.startProducer(slow, "orders", ProducerOptions.DEFAULT));
  }

  /** Seed 94215. */
  @Test
  void aLeaderThatIsAnHourAhead() {
    SimProducer producer = cluster.producer("orders");
    restart(List.of(leader), HOUR_MILLIS);
    cluster.world().runFor(TWO_WINDOWS);
    assertThat(cluster.leaderOf(lane.log())).isSameAs(leader);

    assertSettled(producer);
  }

  @Test
  void aWelcomeFromANodeThatIsAnHourBehind() {
    cluster.world().runFor(TWO_WINDOWS);
    SimNode slow = followers.getFirst();
    restart(List.of(slow), -HOUR_MILLIS);
    for (SimNode other : List.of(leader, followers.getLast())) {
      cluster
          .aim()
          .atFrame(it -> it.from() == other.machine() && cluster.clients().contains(it.to()))
          .always()
          .hold(100 * MILLISECOND);
    }
    SimProducer producer = cluster.producer("orders");
    cluster.world().runFor(SECOND);

    assertSettled(producer);
  }

  @Test
  void everyNodeRestartsAnHourAheadWhileASendIsInDoubt() {
    SimProducer producer = cluster.producer("orders");
    Trap answer = cluster.aim().atReply(Reply.Acks.class, _ -> true).drop();
    Sent sent = producer.send("merchant", "order");
    cluster.world().runUntil(answer::hasSprung, SECOND);
    producer.machine().pause();
    restart(cluster.nodes(), HOUR_MILLIS);
    cluster.world().runFor(10 * SECOND);
    producer.machine().resume();

    cluster.finish();
    assertThat(sent.answer()).isEqualTo(Sent.Answer.SAVED);
  }

  @ParameterizedTest(name = "{0} clocks of three")
  @ValueSource(ints = {1, 2, 3})
  void aClockThatIsFastAfterARestartDeletesNothing(int fast) {
    save(100);
    restart(leaderFirst(fast), 25 * HOUR_MILLIS);
    cluster.world().runFor(60 * SECOND);
    assertThat(cluster.admin().read(lane.id())).hasSize(100);
  }

  @ParameterizedTest(name = "{0} clocks of three")
  @ValueSource(ints = {1, 2, 3})
  void aClockThatJumpsAheadDeletesNothing(int fast) {
    save(100);
    leaderFirst(fast).forEach(node -> node.machine().skewWallClock(25 * HOUR_MILLIS));
    cluster.world().runFor(60 * SECOND);
    assertThat(cluster.admin().read(lane.id())).hasSize(100);
  }

  @ParameterizedTest(name = "off by {0} hours")
  @ValueSource(ints = {-25, 25})
  void oneWrongClockStampsNothingEvenWithAPeerDown(int hours) {
    followers.getFirst().machine().kill();
    cluster.world().runFor(15 * SECOND);
    leader.machine().skewWallClock(hours * HOUR_MILLIS);
    cluster.world().runFor(5 * SECOND);
    LaneInfo child = cluster.admin().move(lane.id(), lane.log() % 3 + 1);
    save(1);

    assertThat(cluster.admin().read(child.id()).getFirst().timeMillis())
        .isCloseTo(cluster.world().wallMillis(), within(2_000L));
    assertThat(cluster.admin().view().seals().getFirst().timeMillis())
        .isCloseTo(cluster.world().wallMillis(), within(5_000L));
  }

  @Test
  void aNodeReportsItsSkewUntilItIsCorrected() {
    leader.machine().skewWallClock(HOUR_MILLIS);
    cluster.world().runFor(3 * SECOND);
    assertThat(leader.broker().report().clockSkewMillis()).isCloseTo(HOUR_MILLIS, within(100L));
    followers.forEach(
        node -> assertThat(node.broker().report().clockSkewMillis()).isBetween(-100L, 100L));

    leader.machine().skewWallClock(0);
    cluster.world().runFor(3 * SECOND);
    assertThat(leader.broker().report().clockSkewMillis()).isBetween(-100L, 100L);
  }

  @Test
  void afterEveryClockWasAheadRetentionIsOnTimeAndTheLogsClockRecovers() {
    TopicSettings brief =
        TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofMinutes(1));
    cluster.admin().call(new Operation.AlterTopic("orders", brief), Result.Done.class);
    restart(cluster.nodes(), HOUR_MILLIS / 6);
    save(10);
    restart(cluster.nodes(), 0);
    save(10);
    cluster.world().runFor(50 * SECOND);
    assertThat(cluster.admin().read(lane.id())).hasSize(20);
    cluster.world().runFor(30 * SECOND);
    assertThat(cluster.admin().read(lane.id())).isEmpty();

    cluster.world().runFor(1_200 * SECOND);
    save(1);
    assertThat(cluster.admin().read(lane.id()).getFirst().timeMillis())
        .isCloseTo(cluster.world().wallMillis(), within(1_000L));
  }

  /**
   * Seed 905395. New producers' stamps are too old for a log whose time is ahead. Redirects for a
   * split key wait their turn, and then name only a producer's last append.
   */
  @Test
  void aSplitOfALaneWhoseTimeIsAhead() {
    restart(cluster.nodes(), HOUR_MILLIS);
    while (!hotLane().range().isWithinOneKey()) {
      cluster.admin().split(hotLane().id(), 32);
    }
    restart(cluster.nodes(), 0);
    cluster.world().runFor(TWO_WINDOWS);
    List<SimProducer> producers =
        Stream.generate(() -> cluster.producer("orders")).limit(100).toList();
    cluster.admin().split(hotLane().id(), 2);

    for (SimProducer producer : producers) {
      producer.send("merchant", "order");
      producer.send("merchant", "order");
    }

    cluster.finish();
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
  }

  private LaneInfo hotLane() {
    return cluster.admin().laneOf("orders", "merchant", "order");
  }

  private List<SimNode> leaderFirst(int count) {
    return Stream.concat(Stream.of(leader), followers.stream()).limit(count).toList();
  }

  private void save(int messages) {
    SimProducer producer = cluster.producer("orders");
    for (int i = 0; i < messages; i++) {
      producer.send("m" + i, "");
    }
    cluster.await("they are answered", () -> producer.pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
  }

  private void restart(List<SimNode> nodes, long skewMillis) {
    nodes.forEach(node -> node.machine().kill());
    nodes.forEach(node -> node.machine().skewWallClock(skewMillis));
    nodes.forEach(SimNode::start);
    cluster.awaitWhole();
  }

  private void assertSettled(SimProducer producer) {
    Trap answer =
        cluster
            .aim()
            .atReply(Reply.class, it -> it instanceof Reply.Acks || it instanceof Reply.Refused)
            .drop();
    Sent sent = producer.send("merchant", "order");

    cluster.finish();
    assertThat(answer.hasSprung()).isTrue();
    assertThat(sent.answer()).isEqualTo(Sent.Answer.SAVED);
  }
}
