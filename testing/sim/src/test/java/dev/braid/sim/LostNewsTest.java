package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The controller is on nodes 1 to 3 of six. Node 4 is down at a snapshot, and then acknowledges
 * messages while one of those three is down. The other two go back to the snapshot.
 */
class LostNewsTest {
  private final SimCluster cluster = SimCluster.start(6);
  private final World world = cluster.world();
  private final List<SimNode> nodes = List.copyOf(cluster.nodes());
  private final SimNode newer = nodes.get(3);
  private final List<Sent> sends = new ArrayList<>();
  private final List<Throwable> panics = new ArrayList<>();
  private List<SimDisk.Backup> snapshots;

  enum Returns {
    WITH_THE_CONTROLLER,
    LATER,
    LATER_WHILE_THE_REST_RUN_ON,
    IT_RUNS_ON
  }

  enum Third {
    FROZEN,
    REACHES_ONE_FIRST
  }

  @BeforeEach
  void takeSnapshots() {
    cluster.admin().createTopic("orders", 12, TopicSettings.DEFAULT.withSplitting(false));
    world.runFor(30 * SECOND);
    newer.machine().kill();
    world.runFor(6 * SECOND);
    snapshots = nodes.stream().map(it -> it.machine().disk().backUp()).toList();
  }

  @ParameterizedTest(name = "node 4: {0}; the controller's leader was the one that was down: {1}")
  @CsvSource({
    "WITH_THE_CONTROLLER, false",
    "WITH_THE_CONTROLLER, true",
    "LATER, false",
    "LATER, true",
    "LATER_WHILE_THE_REST_RUN_ON, false",
    "IT_RUNS_ON, true"
  })
  void everyNodeGoesOnWithAllItsMessages(Returns returns, boolean election) {
    List<SimNode> rolledBack = saveWithoutOneOfTheController(election);
    switch (returns) {
      case WITH_THE_CONTROLLER, LATER -> nodes.forEach(it -> it.machine().kill());
      case LATER_WHILE_THE_REST_RUN_ON -> newer.machine().kill();
      case IT_RUNS_ON -> {}
    }
    rolledBack.forEach(this::rollBack);
    if (returns != Returns.WITH_THE_CONTROLLER) {
      nodes.stream().filter(it -> it != newer && !it.isRunning()).forEach(SimNode::start);
      world.runFor(10 * SECOND);
    }
    nodes.stream().filter(it -> !it.isRunning()).forEach(SimNode::start);
    cluster.awaitWhole();
    assertThat(cluster.marks()).containsKey("node.directory_given_up");

    send();
    nodes.forEach(it -> it.machine().losePower());
    nodes.forEach(SimNode::start);
    cluster.awaitWhole();
    cluster.await("all are saved", () -> sends.stream().allMatch(Sent::isSaved));
    assertThat(cluster.readAll()).containsAll(sends);
  }

  /** The controller's third node never restarts, so only the other two take new epochs. */
  @ParameterizedTest
  @EnumSource
  void norDoesAPledgeComeBackIfTheThirdWasOnlyOutOfReach(Third how) {
    SimNode third = cluster.leaderOf(0);
    List<SimNode> rolledBack = nodes.subList(0, 3).stream().filter(it -> it != third).toList();
    if (how == Third.FROZEN) {
      third.machine().pause();
    }
    world.network().isolate(third.machine());
    saveOnNode4();
    nodes.subList(3, 6).forEach(it -> it.machine().losePower());
    nodes.forEach(it -> world.network().reset(third.machine(), it.machine()));
    rolledBack.forEach(this::rollBack);
    nodes.subList(4, 6).forEach(this::rollBack);
    nodes.stream().filter(it -> it != newer && it != third).forEach(SimNode::start);
    world.runFor(3 * SECOND);

    world.network().heal();
    if (how == Third.FROZEN) {
      third.machine().resume();
    } else {
      world.network().partition(List.of(third.machine()), List.of(rolledBack.getFirst().machine()));
      world.runFor(4 * SECOND);
      world.network().heal();
    }
    world.runFor(8 * SECOND);
    assertThat(cluster.admin().openLanes("orders"))
        .filteredOn(this::isOnIt)
        .noneMatch(lane -> nodes.stream().anyMatch(it -> it.leads(lane.log())));

    newer.start();
    cluster.awaitWhole();
    assertThat(cluster.readAll()).containsAll(sends);
  }

  /** An operator has said, falsely, that it is gone for good. */
  @Test
  void aLostTopicComesBackBesideOneThatHasItsLanesId() {
    loseATopic();
    cluster.admin().call(new Operation.DrainNode(newer.id(), true), Result.Done.class);
    cluster.admin().createTopic("other", 1, TopicSettings.DEFAULT);
    LaneInfo other = cluster.admin().openLanes("other").getFirst();
    cluster.lineage().allowReuseOf(other.id());
    sends.add(cluster.producer("other").send("before", ""));
    cluster.await("it is saved", sends.getLast()::isSaved);

    newer.start();
    world.runFor(10 * SECOND);
    assertThat(cluster.admin().openLanes("lost"))
        .singleElement()
        .matches(it -> it.topic() != other.topic() && it.id() != other.id());
    List.of("lost", "other").forEach(it -> sends.add(cluster.producer(it).send("after", "")));
    cluster.await("all are saved", () -> sends.stream().allMatch(Sent::isSaved));
    assertThat(cluster.readAll()).containsAll(sends).doesNotHaveDuplicates();
  }

  @Test
  void aLostTopicCostsNoMessageOfAnother() {
    loseATopic();
    newer.start();

    cluster.awaitWhole();
    assertThat(cluster.readAll()).containsAll(sends);
  }

  private void loseATopic() {
    List<SimNode> rolledBack = saveWithoutOneOfTheController(false);
    nodes.subList(4, 6).forEach(it -> it.machine().kill());
    cluster.admin().createTopic("lost", 1, TopicSettings.DEFAULT);
    world.runFor(3 * SECOND);
    newer.machine().kill();
    rolledBack.forEach(this::rollBack);
    nodes.stream().filter(it -> it != newer && !it.isRunning()).forEach(SimNode::start);
    world.runFor(10 * SECOND);
  }

  /** Every node is restored, and node 4's snapshot has run in its place. */
  @Test
  void soIsOneWhoseOldCopyHasRunSince() {
    newer.start();
    cluster.awaitWhole();
    snapshots = nodes.stream().map(it -> it.machine().disk().backUp()).toList();
    for (int starts = 0; starts < 2; starts++) {
      newer.machine().kill();
      world.runFor(3 * SECOND);
      newer.start();
      world.runFor(5 * SECOND);
    }
    newer.machine().kill();
    SimDisk.Backup own = newer.machine().disk().backUp();
    nodes.forEach(this::rollBack);
    nodes.forEach(SimNode::start);
    cluster.awaitWhole();
    world.runFor(2 * SECOND);
    newer.machine().kill();
    newer.machine().disk().restore(own);

    assertThatItIsRefused();
  }

  private void assertThatItIsRefused() {
    nodes.forEach(it -> it.machine().onPanic(panics::add));
    newer.start();
    world.runFor(10 * SECOND);

    assertThat(newer.isRunning()).isFalse();
    assertThat(panics).allMatch(it -> it.getMessage().contains("log 0 is older"));
  }

  /** Returns the two that stayed up. */
  private List<SimNode> saveWithoutOneOfTheController(boolean itsLeader) {
    List<SimNode> controller = new ArrayList<>(nodes.subList(0, 3));
    SimNode down = controller.stream().filter(it -> it.leads(0) == itsLeader).findFirst().get();
    controller.remove(down);
    down.machine().kill();
    saveOnNode4();
    return controller;
  }

  private void saveOnNode4() {
    newer.start();
    world.runFor(5 * SECOND);
    send();
    assertThat(sends).isNotEmpty().allMatch(Sent::isSaved);
  }

  private void send() {
    SimProducer producer = cluster.producer("orders");
    List<LaneInfo> lanes =
        cluster.admin().openLanes("orders").stream().filter(this::isOnIt).toList();
    IntStream.range(0, 100)
        .mapToObj(i -> "m" + i)
        .filter(key -> lanes.stream().anyMatch(it -> it.range().contains(Position.of(key, ""))))
        .forEach(key -> sends.add(producer.send(key, "")));
    world.runFor(3 * SECOND);
  }

  /** Another log may lose both copies of a message. */
  private boolean isOnIt(LaneInfo lane) {
    return cluster.admin().view().log(lane.log()).orElseThrow().voters().stream()
        .anyMatch(it -> it.node() == newer.id());
  }

  private void rollBack(SimNode node) {
    node.machine().kill();
    node.machine().disk().restore(snapshots.get(node.id() - 1));
  }
}
