package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The controller is on nodes 1 to 3 of seven. Node 3 is down while a change is made, and nodes 1
 * and 2 then go back to snapshots from before it. Each log that is not on both keeps its messages.
 */
@Tag("slow")
class LostChangeTest {
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);

  /** Nothing watches for a seal that lifts, since the log on nodes 1 to 3 does lose its commits. */
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 7, 1, Tuning.DEFAULT);

  private final World world = cluster.world();
  private final SimAdmin admin = cluster.admin();
  private final List<SimNode> controllers = List.copyOf(cluster.nodes().subList(0, 3));
  private final List<SimNode> rolledBack = controllers.subList(0, 2);
  private final SimNode third = controllers.getLast();
  private final List<Sent> sends = new ArrayList<>();
  private final List<Throwable> panics = new ArrayList<>();
  private List<SimDisk.Backup> snapshots;
  private SimNode replaced;

  enum Lost {
    TOPIC,
    GROUP,
    SEEK,
    RETENTION,
    DEAD_LETTERS,
    SEAL,
    ADMISSION
  }

  enum Others {
    RUN_ON,
    /** Node 3 was only frozen, and wakes as the leader. */
    START_LATE_UNDER_THE_OLD_LEADER,
    START_FIRST,
    START_LATE,
    START_IN_TURN
  }

  @BeforeEach
  void takeSnapshots() {
    cluster.awaitWhole();
    admin.createTopic("orders", 14, FIXED);
    perform(new Operation.EnsureGroup("orders", "ledger", GroupSettings.DEFAULT));
    world.runFor(3 * SECOND);
    cluster.await("node 3 leads the controller", this::electNode3);
    snapshots = rolledBack.stream().map(it -> it.machine().disk().backUp()).toList();
    third.machine().pause();
    world.network().isolate(third.machine());
    world.runFor(3 * SECOND);
  }

  private boolean electNode3() {
    SimNode leader = cluster.leaderOf(0);
    if (leader != third) {
      leader.machine().kill();
      cluster.leaderOf(0);
      leader.start();
      cluster.awaitWhole();
      world.runFor(2 * SECOND);
    }
    return third.leads(0);
  }

  static Stream<Arguments> cases() {
    return Stream.of(Lost.values())
        .flatMap(lost -> Stream.of(Others.values()).map(it -> Arguments.of(lost, it)));
  }

  @ParameterizedTest(name = "{0}; the others {1}")
  @MethodSource("cases")
  void theChangeComesBack(Lost lost, Others others) {
    make(lost);
    send("orders");
    ClusterView before = admin.view();

    rollBack(others);
    startTheOthers(others);

    assertThatAllIsWell();
    ClusterView after = admin.view();
    assertThat(after.topics()).containsAll(before.topics());
    assertThat(after.groups()).isEqualTo(before.groups());
    assertThat(after.seals()).containsAll(before.seals());
  }

  private void make(Lost lost) {
    switch (lost) {
      case TOPIC -> {
        admin.createTopic("lost", 14, FIXED);
        send("lost");
      }
      case GROUP -> perform(new Operation.EnsureGroup("orders", "lost", GroupSettings.DEFAULT));
      case SEEK -> perform(new Operation.SeekGroup("orders", "ledger", GroupSettings.BEGINNING));
      case RETENTION ->
          perform(new Operation.AlterTopic("orders", FIXED.withRetention(Duration.ofDays(9))));
      case DEAD_LETTERS -> perform(new Operation.SetDeadLetters("orders", "ledger", "dead", 3));
      case SEAL ->
          admin.move(safeLanes("orders").getFirst().id(), safeLanes("orders").getLast().log());
      case ADMISSION -> {
        SimNode node =
            others().stream()
                .filter(
                    it ->
                        admin.view().logs().stream()
                            .noneMatch(log -> isOn(log, it.id()) && isOn(log, 3)))
                .findFirst()
                .orElseThrow();
        node.machine().kill();
        node.machine().disk().wipe();
        replaced = node;
        node.start();
        cluster.await("it has caught up", node::isReady);
      }
    }
  }

  @Test
  void aNodeBringsBackItsOwnAdmission() {
    make(Lost.ADMISSION);
    send("orders");
    rollBack(Others.START_LATE);

    replaced.start();
    world.runFor(5 * SECOND);

    assertThat(cluster.marks())
        .containsKeys("controller.changes_recovered", "node.directory_given_up");
    startTheOthers(Others.START_LATE);
    assertThatAllIsWell();
  }

  /** Node 3's replicas have all been replaced, that of the controller among them. */
  @ParameterizedTest
  @EnumSource
  void soDoPlacements(Others others) {
    world.runFor(50 * SECOND);
    send("orders");

    rollBack(others);
    startTheOthers(others);

    assertThatAllIsWell();
  }

  @Test
  void aLogThatReopensWithItsEarlierMembersDoesNotGoUnnoticed() {
    world.runFor(50 * SECOND);
    rollBack(Others.START_LATE);

    others().forEach(it -> it.machine().onPanic(panics::add));
    startTheOthers(Others.START_LATE);
    world.runFor(10 * SECOND);

    assertThat(panics).isEmpty();
    for (int starts = 0; starts < 2; starts++) {
      assertThat(others())
          .flatMap(it -> it.broker().report().notices())
          .filteredOn(NodeReport.Notice::isProblem)
          .isNotEmpty()
          .allMatch(it -> it.text().contains("braid node export"));
      cluster.nodes().forEach(it -> it.machine().losePower());
      cluster.nodes().forEach(SimNode::start);
      cluster.awaitWhole();
    }
  }

  /** Meanwhile the controller gives up on those nodes, and serves every other command. */
  @ParameterizedTest
  @EnumSource(names = {"START_LATE", "START_LATE_UNDER_THE_OLD_LEADER"})
  void noIdIsGivenOutHoweverLongTheOthersStayAway(Others others) {
    make(Lost.TOPIC);
    rollBack(others);
    world.runFor(60 * SECOND);

    assertThat(admin.call(new Operation.CreateTopic("other", 1, FIXED)).toString())
        .contains("may know of topics or groups");
    perform(new Operation.DeleteGroup("orders", "ledger"));
    startTheOthers(Others.START_LATE);

    assertThatAllIsWell();
    assertThat(admin.view().groups()).isEmpty();
  }

  /** An operator may have gone back to the snapshots in order to have that topic again. */
  @Test
  void aLostDeleteWaitsToBeRepeated() {
    make(Lost.TOPIC);
    perform(new Operation.DeleteTopic("orders"));
    rollBack(Others.START_LATE);
    startTheOthers(Others.START_LATE);

    assertThat(admin.call(new Operation.CreateTopic("other", 1, FIXED)).toString())
        .contains("has deleted topic orders");
    assertThat(admin.view().topic("orders")).isPresent();
    perform(new Operation.DeleteTopic("orders"));

    assertThatAllIsWell();
  }

  @Test
  void aLogCommitsAgainASealThatItHasLostToo() {
    long parent = loseASealInItsLogToo();

    assertThat(cluster.leaderOf(Ids.logOf(parent)).broker().report().lanes())
        .anyMatch(it -> it.lane() == parent && it.sealed());
  }

  @Test
  void andTheirOtherLogsGoOn() {
    loseASealInItsLogToo();

    assertThat(panics).isEmpty();
    assertThatAllIsWell();
  }

  /** Returns the parent, which takes its keys again. */
  private long loseASealInItsLogToo() {
    ClusterView view = admin.view();
    LaneInfo parent =
        admin.openLanes("orders").stream()
            .filter(
                lane ->
                    controllers.stream()
                        .allMatch(it -> isOn(view.log(lane.log()).orElseThrow(), it.id())))
            .findFirst()
            .orElseThrow();
    admin.move(parent.id(), safeLanes("orders").getFirst().log());
    world.runFor(2 * SECOND);
    rollBack(Others.START_LATE);

    others().forEach(it -> it.machine().onPanic(panics::add));
    startTheOthers(Others.START_LATE);
    world.runFor(10 * SECOND);
    return parent.id();
  }

  private void rollBack(Others others) {
    if (others != Others.RUN_ON) {
      others().forEach(it -> it.machine().losePower());
    }
    for (SimNode node : rolledBack) {
      node.machine().kill();
      node.machine().disk().restore(snapshots.get(node.id() - 1));
    }
    cluster.nodes().forEach(it -> world.network().reset(third.machine(), it.machine()));
    world.network().heal();
    if (others != Others.START_LATE_UNDER_THE_OLD_LEADER) {
      third.machine().kill();
    }
    if (others == Others.START_FIRST) {
      others().forEach(SimNode::start);
      world.runFor(SECOND);
    }
    rolledBack.forEach(SimNode::start);
    if (third.isRunning()) {
      world.runFor(SECOND);
      third.machine().resume();
    } else {
      third.start();
    }
    world.runFor(8 * SECOND);
  }

  private void startTheOthers(Others how) {
    for (SimNode node : others()) {
      if (!node.isRunning()) {
        node.start();
        world.runFor(how == Others.START_IN_TURN ? 3 * SECOND : 0);
      }
    }
  }

  private void assertThatAllIsWell() {
    admin.createTopic("other", 14, FIXED);
    cluster.awaitWhole();
    assertThat(admin.openLanes("other")).flatMap(lane -> admin.read(lane.id())).isEmpty();
    send("other");
    cluster.nodes().forEach(it -> it.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    assertThat(cluster.readAll()).containsAll(sends);
  }

  private List<SimNode> others() {
    return cluster.nodes().subList(3, cluster.nodes().size());
  }

  private void perform(Operation operation) {
    admin.call(operation, Result.Done.class);
  }

  private void send(String topic) {
    SimProducer producer = cluster.producer(topic);
    List<LaneInfo> lanes = safeLanes(topic);
    IntStream.range(0, 100)
        .mapToObj(i -> "m" + i)
        .filter(key -> lanes.stream().anyMatch(it -> it.range().contains(Position.of(key, ""))))
        .forEach(key -> sends.add(producer.send(key, "")));
    world.runFor(2 * SECOND);
    assertThat(sends).isNotEmpty().allMatch(Sent::isSaved);
    producer.crash();
  }

  /** Those whose logs lose at most one disk. */
  private List<LaneInfo> safeLanes(String topic) {
    ClusterView view = admin.view();
    return admin.openLanes(topic).stream()
        .filter(lane -> view.log(lane.log()).filter(it -> isOn(it, 1) && isOn(it, 2)).isEmpty())
        .toList();
  }

  private static boolean isOn(LogInfo log, int node) {
    return log.voters().stream().anyMatch(it -> it.node() == node);
  }
}
