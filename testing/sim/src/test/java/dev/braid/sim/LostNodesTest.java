package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster grows from three nodes to six, and the controller then forgets that it has. */
@Tag("slow")
class LostNodesTest {
  private SimCluster cluster;
  private SimAdmin admin;
  private final List<SimNode> added = new ArrayList<>();
  private Rollback rollback;

  enum Added {
    RUN_ON,
    START_LATE,
    START_IN_TURN
  }

  @BeforeEach
  void takeSnapshots() {
    takeSnapshotsIn(World.scripted());
  }

  private void takeSnapshotsIn(World world) {
    cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    admin = cluster.admin();
    cluster.awaitWhole();
    admin.createTopic("orders", 12, TopicSettings.DEFAULT);
    SimProducer early = cluster.producer("orders");
    IntStream.range(0, 300).forEach(i -> early.send("early" + i, ""));
    rollback = new Rollback(cluster);
    early.crash();
  }

  /** A drain of node 2 leaves the added nodes with a majority of every log. */
  @ParameterizedTest(name = "they {0}; node 2 was drained: {1}")
  @CsvSource({
    "RUN_ON,false",
    "START_LATE,false",
    "START_IN_TURN,false",
    "RUN_ON,true",
    "START_LATE,true",
    "START_IN_TURN,true"
  })
  void theirMessagesStayReadable(Added how, boolean drains) {
    grow(drains);
    if (how != Added.RUN_ON) {
      added.forEach(it -> it.machine().losePower());
    }
    rollback.goBack();
    cluster.world().runFor(8 * SECOND);
    for (SimNode node : added) {
      if (!node.isRunning()) {
        node.start();
        cluster.world().runFor(how == Added.START_IN_TURN ? 4 * SECOND : 0);
      }
    }

    rollback.assertThatAllIsDelivered("orders");
  }

  /** The added nodes elect a controller first (3); or node 1 hears both groups. */
  @ParameterizedTest
  @ValueSource(longs = {3, 4, 15, 21})
  void whoeverWinsTheRaceToTheOldDisks(long seed) {
    takeSnapshotsIn(new World(seed));
    theirMessagesStayReadable(Added.RUN_ON, true);
  }

  @Test
  void oneThatIsAloneWaitsAndIsNamed() {
    grow(false);
    goBackWithoutThem();
    added.getFirst().start();
    cluster.world().runFor(20 * SECOND);

    assertThat(admin.view().nodes()).hasSize(3);
    assertThat(cluster.leaderOf(0).broker().report().notices())
        .singleElement()
        .matches(it -> it.isProblem() && it.text().startsWith("node 4 at"));

    added.stream().skip(1).forEach(SimNode::start);
    cluster.world().runFor(5 * SECOND);
    assertThat(cluster.leaderOf(0).broker().report().notices()).isEmpty();
  }

  @Test
  void bothHistoriesHaveGivenOutIds() {
    grow(false);
    createTopicAndGroup("earlier", rollback::intactLogs);
    admin.createTopic("twice", 2, TopicSettings.DEFAULT);
    goBackWithoutThem();
    createTopicAndGroup("later", rollback::ledLogs);
    admin.createTopic("twice", 3, TopicSettings.DEFAULT);
    added.forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("earlier");
    rollback.assertThatAllIsDelivered("later");
    assertThat(admin.view().topics()).map(TopicInfo::name).hasSize(5).doesNotHaveDuplicates();
    assertThat(admin.view().groups()).filteredOn(it -> it.name().equals("ledger")).hasSize(1);
  }

  /** Node 3 had been replaced by then, so it witnessed nothing. */
  @Test
  void theLostHistoryHasARestart() {
    grow(true);
    List<SimNode> running = cluster.nodes().stream().filter(SimNode::isRunning).toList();
    running.forEach(it -> it.machine().losePower());
    running.forEach(SimNode::start);
    cluster.world().runFor(8 * SECOND);
    goBackWithoutThem();
    added.forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
  }

  /**
   * Two replicas have each lost message, and it is stored once. Some keys have several pages of
   * them.
   */
  @ParameterizedTest(name = "the power fails in the copying: {0}")
  @ValueSource(booleans = {false, true})
  void aLogThatHasSavedMessagesInBothHistoriesKeepsAll(boolean powerFails) {
    grow(true);
    rollback.send("orders", IntStream.range(0, 400).mapToObj(i -> "ordered" + i % 10), 20_000);
    goBackWithoutThem();
    rollback.send("orders", rollback.ledLogs());
    added.forEach(SimNode::start);
    if (powerFails) {
      cluster.await("a page is copied", () -> cluster.marks().containsKey("node.history_copied"));
      cluster.nodes().forEach(it -> it.machine().losePower());
      cluster.nodes().forEach(SimNode::start);
    }

    rollback.assertThatAllIsDelivered("orders");
  }

  /** The first logs have lost two disks each, so only one replica has their messages. */
  @Test
  void soDoesOneThatHadReplacedOnlyNode3() {
    addNodes(false);
    cluster.world().runFor(35 * SECOND);
    rollback.send("orders", rollback.ledLogs());
    cluster.world().runFor(SECOND);
    goBackWithoutThem();
    added.forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
  }

  private void createTopicAndGroup(String topic, Supplier<List<Integer>> logs) {
    admin.createTopic(topic, 12, TopicSettings.DEFAULT.withSplitting(false));
    admin.call(
        new Operation.EnsureGroup("orders", "ledger", GroupSettings.DEFAULT), Result.Done.class);
    rollback.send(topic, logs.get());
  }

  private void grow(boolean drains) {
    addNodes(drains);
    admin.createTopic("new", 12, TopicSettings.DEFAULT.withSplitting(false));
    rollback.send("new", rollback.intactLogs());
    rollback.send("orders", rollback.intactLogs());
  }

  private void addNodes(boolean drains) {
    Stream.generate(cluster::addNode).limit(3).forEach(added::add);
    cluster.world().runFor(5 * SECOND);
    for (int node : drains ? List.of(3, 2) : List.<Integer>of()) {
      admin.call(new Operation.DrainNode(node, true), Result.Done.class);
      cluster.world().runFor(8 * SECOND);
    }
  }

  private void goBackWithoutThem() {
    added.forEach(it -> it.machine().losePower());
    rollback.goBack();
    cluster.world().runFor(8 * SECOND);
  }
}
