package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.knownbugs.KnownBug;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge across logs takes one seal, and completes whoever crashes and whenever. */
@Execution(ExecutionMode.CONCURRENT)
class InterruptedMergeTest {
  private static final String HOT = "hot";

  enum Step {
    FREEZING,
    FROZEN,
    SEALED,
    OPENING,
    OPENED
  }

  enum Party {
    HOME,
    ANOTHER_LOG,
    EVERY_NODE
  }

  private final Shop shop =
      new Shop(5, 1, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(3));
  private final Crew ledger = shop.ledger(16, 2 * MILLISECOND);
  private final Traffic mates = shop.everyone().at(20);
  private final Traffic sale = shop.merchant(HOT);

  @Test
  void aSplitIsUndoneByOneSeal() {
    holdASale();
    long redirects = shop.marks("intake.redirected");
    shop.run(8);
    shop.close();

    assertThat(shop.marks("intake.redirected") - redirects)
        .as("one refusal tells a producer of every parent")
        .isLessThanOrEqualTo(2L * shop.producers.size());
    assertThat(shop.hasItsStartingRanges()).isTrue();
    assertThat(shop.seals(Seal.Kind.MERGE)).hasSize(1);
    assertThat(shop.seals(Seal.Kind.MOVE)).isEmpty();
    assertThat(mates.deliveriesTo(ledger).lastSecond().p99()).isLessThan(Shop.QUIET_MILLIS);
  }

  @Test
  void aKeyThatIsStillBusyIsNotGatheredOnOneBroker() {
    holdASale();
    sale.at(300);
    shop.run(12);
    shop.close();

    assertThat(shop.seals(Seal.Kind.MOVE)).isEmpty();
  }

  @Test
  void norOnceItsIdleLanesHaveMerged() {
    holdASale();
    if (shop.lanesOf(HOT).size() < 10) { // Or none of its lanes would be idle enough to merge.
      shop.lanesOf(HOT).forEach(lane -> shop.admin.split(lane.id(), 2));
    }
    sale.at(300);
    shop.run(12);
    shop.close();

    assertThat(shop.seals(Seal.Kind.MERGE)).isNotEmpty();
    assertThat(shop.seals(Seal.Kind.MOVE)).isEmpty();
  }

  static Stream<Arguments> crashes() {
    return Arrays.stream(Party.values())
        .flatMap(party -> Arrays.stream(Step.values()).map(step -> Arguments.of(party, step)));
  }

  @ParameterizedTest(name = "{0} at {1}")
  @MethodSource("crashes")
  void aMergeCompletesAfterACrash(Party party, Step step) {
    holdASale();
    List<SimNode> victims = victims(party);
    boolean[] crashed = {false};
    at(
        step,
        () -> {
          crashed[0] = true;
          victims.forEach(node -> node.machine().losePower());
          long downNanos = party == Party.EVERY_NODE ? SECOND : 6 * SECOND;
          shop.world.after(downNanos, () -> victims.forEach(SimNode::start));
        });
    shop.cluster.await("the crash", () -> crashed[0]);
    shop.run(20);
    shop.close();

    assertThat(shop.hasItsStartingRanges()).isTrue();
    for (Traffic traffic : List.of(sale, mates)) {
      assertThat(traffic.sends()).allMatch(Sent::isSaved);
      assertThat(traffic.acknowledgements().longest()).isLessThan(5_000);
    }
  }

  /** A leader that is cut off goes on believing that it leads. */
  @ParameterizedTest(name = "{0} at {1}")
  @MethodSource("crashes")
  void aMergeCompletesAfterAPartition(Party party, Step step) {
    holdASale();
    List<SimNode> victims = victims(party);
    boolean[] cut = {false};
    at(
        step,
        () -> {
          cut[0] = true;
          victims.forEach(node -> shop.world.network().isolate(node.machine()));
          long cutNanos = party == Party.EVERY_NODE ? SECOND : 6 * SECOND;
          shop.world.after(cutNanos, shop.world.network()::heal);
        });

    shop.cluster.await("the partition", () -> cut[0]);
    shop.run(20);
    shop.close();

    assertThat(shop.hasItsStartingRanges()).isTrue();
    assertThat(sale.acknowledgements().longest()).isLessThan(5_000);
  }

  @ParameterizedTest
  @EnumSource(Step.class)
  void aTopicIsDeletedAndCreatedAgainDuringAMerge(Step step) {
    holdASale();
    pauseAt(step, Party.HOME);
    sale.stop();
    mates.stop();
    shop.admin.call(new Operation.DeleteTopic(Shop.TOPIC), Result.Done.class);
    shop.admin.createTopic(Shop.TOPIC, 1, TopicSettings.DEFAULT);
    Sent sent = shop.cluster.producer(Shop.TOPIC).send(HOT, "order");
    shop.run(5);

    assertThat(sent.isSaved()).isTrue();
    assertThat(shop.cluster.isWhole()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(Step.class)
  void aGroupThatIsCreatedDuringAMergeMissesNothing(Step step) {
    holdASale();
    pauseAt(step, Party.ANOTHER_LOG);
    SimGroup late =
        shop.cluster.group(Shop.TOPIC, "late", new GroupSettings(GroupSettings.END, true));
    late.owedSince(shop.world.now());
    new Crew(shop.cluster, late).hire(2, MILLISECOND);
    shop.run(10);
    shop.close();
  }

  @KnownBug(
      value = "merge-spreads-an-outage",
      failure = "Error: Expecting value to be true but was false",
      cases = "true")
  @ParameterizedTest(name = "during a merge: {0}")
  @ValueSource(booleans = {false, true})
  void aHomeLogsOutageHoldsNoWriteToAnotherLog(boolean duringAMerge) {
    holdASale();
    SimProducer producer = shop.cluster.producer(Shop.TOPIC);
    int home = shop.startingLanes.getFirst().log();
    SimNode leader = shop.cluster.leaderOf(home);
    List<SimNode> two =
        Stream.concat(Stream.of(leader), nodesOf(home)).distinct().limit(2).toList();
    String order =
        IntStream.range(0, 100)
            .mapToObj(i -> "order" + i)
            .filter(
                it ->
                    nodesOf(shop.admin.laneOf(Shop.TOPIC, HOT, it).log())
                            .filter(two::contains)
                            .count()
                        < 2)
            .findFirst()
            .orElseThrow();
    if (duringAMerge) {
      pauseAt(Step.FROZEN, Party.HOME);
    }
    two.forEach(node -> node.machine().losePower());
    shop.run(0.1);

    assertThat(shop.world.runUntil(producer.send(HOT, order)::isSaved, 5 * SECOND)).isTrue();
  }

  @Test
  void aLeaderThatHasJustLostItsMajorityFreezesNothing() {
    holdASale();
    int home = shop.startingLanes.getFirst().log();
    SimNode leader = shop.cluster.leaderOf(home);
    List<SimNode> followers = nodesOf(home).filter(it -> it != leader).toList();
    shop.cluster
        .aim()
        .atLogLine("sealing: kind=MERGE", _ -> followers.forEach(it -> it.machine().pause()));
    boolean[] asked = {false};
    at(Step.FREEZING, () -> asked[0] = true);
    shop.cluster.await("the merge", followers.getFirst().machine()::isPaused);
    shop.run(2);

    assertThat(asked[0]).as("another log was asked to freeze its lanes").isFalse();
    followers.forEach(it -> it.machine().resume());
    shop.run(20);
    shop.close();
    assertThat(shop.hasItsStartingRanges()).isTrue();
  }

  private Stream<SimNode> nodesOf(int log) {
    return shop.admin.view().logs().stream()
        .filter(it -> it.id() == log)
        .flatMap(it -> it.voters().stream())
        .map(it -> shop.cluster.nodes().get(it.node() - 1));
  }

  /** Runs until that step, and holds the merge there for half a second. */
  private void pauseAt(Step step, Party party) {
    Machine machine = victims(party).getFirst().machine();
    at(
        step,
        () -> {
          machine.pause();
          shop.world.after(SECOND / 2, machine::resume);
        });
    shop.cluster.await("the step", machine::isPaused);
  }

  private void holdASale() {
    shop.run(2);
    sale.rampTo(2_000, 2);
    shop.run(3);
    assertThat(shop.lanesOf(HOT).stream().map(LaneInfo::log).distinct()).hasSizeGreaterThan(3);
    sale.at(60);
  }

  private List<SimNode> victims(Party party) {
    int home = shop.startingLanes.getFirst().log();
    long remote =
        shop.lanesOf(HOT).stream().filter(it -> it.log() != home).findFirst().orElseThrow().id();
    return switch (party) {
      case HOME -> List.of(shop.cluster.leaderOf(home));
      case ANOTHER_LOG -> List.of(shop.cluster.leaderOf(Ids.logOf(remote)));
      case EVERY_NODE -> shop.cluster.nodes();
    };
  }

  private void at(Step step, Runnable crash) {
    switch (step) {
      case FREEZING -> atPeerMessage(PeerMessage.Reserve.class, crash);
      case FROZEN -> atPeerMessage(PeerMessage.Reserved.class, crash);
      case SEALED -> shop.cluster.aim().atLogLine("sealed: kind=MERGE", _ -> crash.run());
      case OPENING -> atPeerMessage(PeerMessage.Open.class, crash);
      case OPENED -> atPeerMessage(PeerMessage.Opened.class, crash);
    }
  }

  /** Just after the first leaves, so that it may or may not arrive. */
  private void atPeerMessage(Class<? extends PeerMessage> type, Runnable crash) {
    shop.cluster
        .aim()
        .atPeerFrame(frame -> PeerMessage.CODEC.kindOf(frame.bytes()) == type)
        .then(_ -> shop.world.after(shop.world.dice().between(0, MILLISECOND / 2), crash));
  }
}
