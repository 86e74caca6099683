package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A log on A, B and C, none of which holds the controller. C has been cut off for 6 s, so A and B
 * have pledged against it. The tests with old copies are the ways in which an earlier kind of
 * pledge lost messages: the log may then refuse writes, but must keep those that it takes.
 */
@Tag("slow")
class PledgeTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(9);
  private final World world = cluster.world();
  private final List<Sent> sends = new ArrayList<>();
  private List<SimNode> controller;
  private String key;
  private SimProducer producer;
  private SimNode a;
  private SimNode b;
  private SimNode c;

  /** Of A's disk, from before it pledged. */
  private SimDisk.Backup old;

  enum Restart {
    CLEAN,
    KILLED,
    POWER_CUT,
    WITH_B
  }

  enum Heir {
    EMPTY,
    COPY
  }

  @BeforeEach
  void cutCOff() {
    cluster.admin().createTopic(TOPIC, 9, TopicSettings.DEFAULT.withSplitting(false));
    world.runFor(10 * SECOND);
    controller = votersOf(Ids.CONTROLLER_LOG);
    LaneInfo lane =
        cluster.admin().openLanes(TOPIC).stream()
            .filter(it -> votersOf(it.log()).stream().noneMatch(controller::contains))
            .findFirst()
            .orElseThrow();
    for (int i = 0; key == null || !lane.range().contains(Position.of(key, "")); i++) {
      key = "m" + i;
    }
    producer = cluster.producer(TOPIC);
    a = cluster.leaderOf(lane.log());
    b = votersOf(lane.log()).stream().filter(it -> it != a).findFirst().orElseThrow();
    c = votersOf(lane.log()).stream().filter(it -> it != a && it != b).findFirst().orElseThrow();
    old = a.machine().disk().backUp();
    save();
    world.network().isolate(c.machine());
    world.runFor(6 * SECOND);
    save();
  }

  @ParameterizedTest
  @EnumSource
  void aReplicaThatRestartsServesAgainAndAgain(Restart how) {
    for (int restarts = 0; restarts < 3; restarts++) {
      switch (how) {
        case CLEAN -> a.stop();
        case KILLED -> a.machine().kill();
        case POWER_CUT -> a.machine().losePower();
        case WITH_B -> Stream.of(a, b).forEach(it -> it.machine().losePower());
      }
      world.runFor(5 * SECOND);
      (how == Restart.WITH_B ? Stream.of(a, b) : Stream.of(a)).forEach(SimNode::start);
      save();
    }
    assertThatNothingIsLost();
  }

  @Test
  void aCopyFromBeforeThePledgeCatchesUp() {
    restartAOn(old);

    save();
    assertThatNothingIsLost();
  }

  /** Its log forgets the releases. Each of the other logs has lost only one disk. */
  @Test
  void twoOldCopiesOfTheControllerBringNoPledgeBack() {
    loseTheReleases();
    List<Sent> later = send();
    world.runFor(10 * SECOND);

    assertThat(later).as("saved without C, which alone has the last").noneMatch(Sent::isSaved);
  }

  @Test
  void norCostAMessage() {
    loseTheReleases();
    cluster.nodes().stream().filter(it -> !it.isRunning()).forEach(SimNode::start);

    assertThatNothingIsLost();
  }

  private void loseTheReleases() {
    var backups = controller.stream().map(it -> it.machine().disk().backUp()).toList();
    SimDisk.Backup bound = a.machine().disk().backUp();
    controller.getLast().machine().losePower();
    moveTheCutToB();
    world.runFor(3 * SECOND);
    save();

    cluster.nodes().forEach(it -> it.machine().losePower());
    controller
        .subList(0, 2)
        .forEach(it -> it.machine().disk().restore(backups.get(controller.indexOf(it))));
    a.machine().disk().restore(bound);
    world.network().heal();
    Stream.concat(controller.stream(), Stream.of(a, b)).forEach(SimNode::start);
    world.runFor(3 * SECOND);
  }

  @Test
  void aReplicaThatRunsOnPledgesAnewAfterTheControllersRestart() {
    controller.forEach(it -> it.machine().losePower());
    controller.forEach(SimNode::start);
    world.runFor(5 * SECOND);
    a.machine().losePower();
    a.start();

    save();
  }

  /** The price of the fix of released-pledge-returns. */
  @Test
  @KnownBug(value = "restart-beside-an-outage", failure = "saved within 5 s")
  void theControllerKeepsPledgesThroughItsOwnRestart() {
    controller.forEach(it -> it.machine().losePower());
    a.machine().losePower();
    controller.forEach(SimNode::start);
    a.start();

    save();
  }

  @Test
  @KnownBug(value = "restart-beside-an-outage", failure = "saved within 5 s")
  void aReplicaThatCrashesWithAnotherServesAgain() {
    assertThatNothingIsLost();
    world.runFor(5 * SECOND);
    Stream.of(a, c).forEach(it -> it.machine().losePower());
    a.start();

    save();
  }

  /** What the pledge costs. */
  @Test
  @KnownBug(value = "bound-without-a-controller", failure = "saved within 5 s")
  void aCutThatMovesToBAndTheControllerStopsNoLog() {
    controller.forEach(it -> it.machine().losePower());
    moveTheCutToB();

    save();
  }

  /** Both still reach the controller's followers. */
  @Test
  void aCutThatMovesToBAndTheControllersLeaderStopsNoLog() {
    moveTheCutToB();
    Machine leader = cluster.leaderOf(Ids.CONTROLLER_LOG).machine();
    world.network().partition(List.of(leader), machines(List.of(a, c)));

    save();
  }

  /** All three run, and the controller waits for one of its own. */
  @Test
  @KnownBug(value = "bound-without-a-controller", failure = "saved within 5 s")
  void aClusterThatStoppedDuringTheOutageServesWithoutTheController() {
    cluster.nodes().forEach(it -> it.machine().kill());
    world.network().heal();
    cluster.nodes().stream().filter(it -> it != controller.getFirst()).forEach(SimNode::start);
    world.runFor(5 * SECOND);

    save();
  }

  @Test
  void aStartOnACopyCanBeUndone() {
    c.destroy();
    a.machine().kill();
    SimDisk.Backup own = a.machine().disk().backUp();
    restartAOn(old);
    world.runFor(8 * SECOND);

    restartAOn(own);
    world.runFor(2 * SECOND);
    cluster.admin().vouch(a);

    save();
  }

  /** The copy is stopped at each step of its joining, and the real disk then crashes as soon. */
  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {5, 30, 110, 210, 320, 450, 700, 3000})
  void aStartOnACopyIsUndoneWithNoVouch(int millis) {
    c.destroy();
    a.machine().kill();
    SimDisk.Backup own = a.machine().disk().backUp();
    restartAOn(old);
    world.runFor(millis * MILLISECOND);
    a.machine().losePower();
    world.runFor(SECOND);

    restartAOn(own);
    world.runFor(millis * MILLISECOND);
    a.machine().losePower();
    a.start();

    save();
    assertThatNothingIsLost();
  }

  @Test
  void aStartOnACopyIsUndoneThoughCIsBackWithAnEmptyDisk() {
    a.machine().kill();
    SimDisk.Backup own = a.machine().disk().backUp();
    restartAOn(old);
    world.runFor(3 * SECOND);
    a.machine().losePower();
    c.destroy();
    var _ = cluster.replace(c);
    world.runFor(3 * SECOND);

    restartAOn(own);

    save();
    assertThatNothingIsLost();
  }

  /** The copy is released, and saves messages with C alone. The real disk lacks those. */
  @Test
  void aSupersededDiskUsesNoPledgeThatItsCopyWasReleasedFrom() {
    a.machine().kill();
    SimDisk.Backup own = a.machine().disk().backUp();
    restartAOn(old);
    save();
    moveTheCutToB();
    world.runFor(3 * SECOND);
    save();

    old = own;
    meetOnAnOldCopy(2, c);

    assertThatNothingIsLost();
  }

  @ParameterizedTest(name = "B's heir: {0}; the controller goes meanwhile: {1}")
  @CsvSource({"EMPTY, false", "COPY, false", "COPY, true"})
  void aReplacedBThatRunsOnClearsNoOldCopy(Heir kind, boolean controllerGoes) {
    SimNode heir = kind == Heir.COPY ? startACopyOf(b) : cluster.replace(b);
    moveTheCutToB();
    if (controllerGoes) {
      controller.forEach(it -> it.machine().losePower());
    }
    trySaving();

    // In the last case A and B save messages, so a second rollback and B's end would lose both
    // copies.
    meetOnAnOldCopy(kind == Heir.COPY && controllerGoes ? 1 : 2, heir, c);

    b.destroy();
    assertThatNothingIsLost();
  }

  @Test
  void aTrueVouchEndsNoPledge() {
    controller.forEach(it -> it.machine().losePower());
    moveTheCutToB();
    a.machine().kill();
    a.start();
    world.runFor(2 * SECOND);
    cluster.admin().vouch(a);
    trySaving();

    meetOnAnOldCopy(2, c);

    assertThatNothingIsLost();
  }

  /** That process is unbound, and only B and C know its epoch. */
  @Test
  void aPledgeDoesNotSpeakForAnOldCopyThatJoinedWithoutTheController() {
    a.machine().losePower();
    world.network().heal();
    world.runFor(3 * SECOND / 2); // B is released, and nobody has yet pledged against A.
    controller.forEach(it -> it.machine().losePower());
    restartAOn(old);
    world.runFor(5 * SECOND);
    old = a.machine().disk().backUp();
    world.network().isolate(b.machine());
    trySaving();

    meetOnAnOldCopy(2, c);

    assertThatNothingIsLost();
  }

  @ParameterizedTest(name = "the original reaches the controller: {0}")
  @ValueSource(booleans = {false, true})
  void aCopyOfAFencesTheOriginalThoughThatIsVouchedFor(boolean reaches) {
    SimNode copy = startACopyOf(a);
    Stream.of(a, c).forEach(it -> world.network().isolate(it.machine()));
    trySaving();

    world.network().heal();
    List<SimNode> side = List.of(a, c);
    world
        .network()
        .partition(machines(side), reaches ? machines(List.of(b, copy)) : nodeMachinesBut(side));
    a.machine().kill();
    a.start();
    world.runFor(2 * SECOND);
    cluster.admin().vouch(a);
    trySaving();

    a.destroy();
    assertThatNothingIsLost();
  }

  @Test
  void ofTwoSidesThatEachStartACopyOfTheOtherOnlyOneSaves() {
    SimNode copyOfA = startACopyOf(a);
    SimNode copyOfB = startACopyOf(b);
    world.network().isolate(c.machine());
    world.network().partition(machines(List.of(a, copyOfB)), machines(List.of(b, copyOfA)));
    trySaving();

    Stream.of(a, b).forEach(SimNode::destroy);
    assertThatNothingIsLost();
  }

  private void moveTheCutToB() {
    world.network().heal();
    world.network().isolate(b.machine());
  }

  /** A starts on the old copy beside the first B and the controller. The others are down. */
  private void meetOnAnOldCopy(int starts, SimNode... others) {
    a.machine().losePower();
    Stream.of(others).forEach(it -> it.machine().losePower());
    controller.stream().filter(it -> !it.isRunning()).forEach(SimNode::start);
    world.network().heal();
    world.network().partition(List.of(b.machine()), nodeMachinesBut(List.of(a, b)));
    for (int i = 0; i < starts; i++) {
      restartAOn(old);
      trySaving();
    }
    Stream.of(others).forEach(SimNode::start);
  }

  private void restartAOn(SimDisk.Backup backup) {
    a.machine().losePower();
    a.machine().disk().restore(backup);
    a.start();
  }

  private SimNode startACopyOf(SimNode original) {
    SimNode copy = cluster.replace(original);
    copy.machine().kill();
    copy.machine().disk().restore(original.machine().disk().backUp());
    copy.start();
    return copy;
  }

  private void save() {
    List<Sent> batch = send();
    for (int i = 0; i < 50 && !batch.getLast().isSaved(); i++) {
      world.runFor(SECOND / 10);
    }
    assertThat(batch).as("saved within 5 s").allMatch(Sent::isSaved);
    world.runFor(SECOND);
  }

  private void trySaving() {
    world.runFor(3 * SECOND);
    var _ = send();
    world.runFor(6 * SECOND);
  }

  private List<Sent> send() {
    List<Sent> batch = Stream.generate(() -> producer.send(key, "")).limit(20).toList();
    sends.addAll(batch);
    return batch;
  }

  private void assertThatNothingIsLost() {
    world.network().heal();
    cluster.awaitWhole();
    List<Sent> before;
    do { // A send that is still pending may be saved during a read, and the next must then find it.
      before = saved();
      assertThat(cluster.readAll()).containsAll(before);
    } while (!before.equals(saved()));
  }

  private List<Sent> saved() {
    return sends.stream().filter(Sent::isSaved).toList();
  }

  private List<Machine> nodeMachinesBut(List<SimNode> nodes) {
    return machines(cluster.nodes().stream().filter(it -> !nodes.contains(it)).toList());
  }

  private static List<Machine> machines(List<SimNode> nodes) {
    return nodes.stream().map(SimNode::machine).toList();
  }

  private List<SimNode> votersOf(int log) {
    return cluster.admin().view().log(log).orElseThrow().voters().stream()
        .map(voter -> cluster.nodes().get(voter.node() - 1))
        .toList();
  }
}
