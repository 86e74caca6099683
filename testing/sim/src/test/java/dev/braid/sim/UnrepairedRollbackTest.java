package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.WrongFolderException;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes that are not taken back, and must copy their messages, after two of the controller's three
 * disks have gone back.
 */
class UnrepairedRollbackTest {
  private static final String STANDBY = "refunds.standby-00000001";
  private static final String DRAFT = "refunds.restoring";
  private static final MessageId COPIED = new MessageId(1, 0);
  private static final byte[] RECORD = Records.encode(COPIED, Message.of("shop", "", new byte[1]));

  private SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);
  private World world = cluster.world();
  private final List<Throwable> panics = new ArrayList<>();

  @BeforeEach
  void createATopic() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
  }

  @Test
  void aForgottenNodesMessagesAreTakenBackThoughItHasNoMajority() {
    Rollback rollback = new Rollback(cluster);
    SimNode added = cluster.addNode();
    added.machine().onPanic(panics::add);
    drain(3);
    rollback.send("orders", rollback.ledLogs());

    rollback.goBack();

    emptyOnceItSaysSo(added);
    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  void soAreThoseOfLanesThatOnlyItKnowsThoughItIsStartedTwice() {
    Rollback rollback = new Rollback(cluster);
    SimNode added = cluster.addNode();
    added.machine().onPanic(panics::add);
    drain(3);
    rollback.send("orders", rollback.ledLogs());
    cluster.admin().split(cluster.admin().openLanes("orders").getFirst().id(), 3);
    rollback.send("orders", rollback.ledLogs());

    rollback.goBack();
    cluster.await("it stops", () -> !added.isRunning());
    world.runFor(10 * SECOND);
    added.start();

    emptyOnceItSaysSo(added);
    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  void soAreThoseOfATopicThatOnlyItKnows() {
    Rollback rollback = createRefundsOnAnAddedNode();
    SimNode added = cluster.nodes().getLast();

    rollback.goBack();
    cluster.await("it stops", () -> !added.isRunning());
    world.runFor(10 * SECOND);

    rollback.assertThatAllIsStored();
    added.start();
    emptyOnceItSaysSo(added);
    rollback.assertThatAllIsDelivered("refunds");
  }

  /**
   * The cluster has then given out a higher ID, so the lost one could pass for a deleted topic's.
   */
  @ParameterizedTest(name = "{0} with {1} lanes: they go to {2}")
  @CsvSource({"clicks, 3, refunds", "refunds, 3, refunds", "refunds, 2, refunds.2"})
  void evenIfAnotherTopicHasBeenCreatedSince(String name, int lanes, String successor) {
    Rollback rollback = createRefundsOnAnAddedNode();
    SimNode added = cluster.nodes().getLast();
    added.machine().kill();
    rollback.goBack();
    world.runFor(5 * SECOND);
    cluster.admin().createTopic(name, lanes, TopicSettings.DEFAULT);

    added.start();

    emptyOnceItSaysSo(added);
    world.runFor(10 * SECOND);
    int id = cluster.admin().view().topic(successor).orElseThrow().id();
    assertThat(cluster.admin().view().lanes())
        .filteredOn(it -> it.topic() == id)
        .flatMap(it -> cluster.admin().read(it.id()))
        .map(it -> it.id())
        .containsExactlyInAnyOrderElementsOf(
            cluster.history().sends().stream().map(Sent::id).toList());
  }

  @Test
  void evenInFormat4() {
    restartInFormat4();
    evenIfAnotherTopicHasBeenCreatedSince("clicks", 3, "refunds");
  }

  @Test
  @KnownBug(value = "refused-after-a-rollback", failure = "has all its messages")
  void evenIfThatOtherTopicHasBeenDeletedAgain() {
    restartInFormat4();
    Rollback rollback = createRefundsOnAnAddedNode();
    SimNode added = cluster.nodes().getLast();
    added.machine().kill();
    rollback.goBack();
    world.runFor(5 * SECOND);
    cluster.admin().createTopic("clicks", 3, TopicSettings.DEFAULT);
    cluster.admin().call(new Operation.DeleteTopic("clicks"), Result.Done.class);

    added.start();

    emptyOnceItSaysSo(added);
  }

  private void restartInFormat4() {
    world = World.scripted();
    cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT, Format.FIRST_ROLLING);
    createATopic();
  }

  @Test
  void butInFormat4TooADeletedTopicStaysDeleted() {
    restartInFormat4();
    Rollback rollback = createRefundsOnAnAddedNode();
    SimNode added = cluster.nodes().getLast();
    added.machine().kill();
    rollback.goBack();
    world.runFor(5 * SECOND);
    cluster.admin().call(new Operation.DeleteTopic("orders"), Result.Done.class);
    cluster.admin().createTopic("clicks", 3, TopicSettings.DEFAULT);

    added.start();
    cluster.await("it stops", () -> !added.isRunning());

    assertThat(cluster.admin().view().topics())
        .map(it -> it.name())
        .containsExactlyInAnyOrder("clicks", "refunds");
  }

  @Test
  void butATopicThatTheClusterHasDeletedStaysDeleted() {
    Rollback rollback = createRefundsOnAnAddedNode();
    rollback.send("orders", rollback.ledLogs());
    SimNode added = cluster.nodes().getLast();
    added.machine().kill();
    rollback.goBack();
    world.runFor(5 * SECOND);
    cluster.admin().call(new Operation.DeleteTopic("orders"), Result.Done.class);

    added.start();
    cluster.await("it stops", () -> !added.isRunning());

    assertThat(cluster.admin().view().topics()).map(it -> it.name()).containsExactly("refunds");
  }

  @Test
  void aForgottenStandbyGoesToATopicThatNoMirrorTakesForItsOwn() {
    Rollback rollback = replaceTheThirdNode();
    cluster.admin().createTopic(STANDBY, 1, TopicSettings.DEFAULT);
    long lane = cluster.admin().openLanes(STANDBY).getFirst().id();
    var copy =
        new StandbyWrite.Copy(lane, 1, Range.ALL, 0, 1, List.of(0L), List.of(ByteSlice.of(RECORD)));
    world.runFor(SECOND);
    cluster
        .admin()
        .call(new Operation.WriteStandby(lane, STANDBY, List.of(copy)), Result.Written.class);

    assertThat(goBackAndReadBeside(STANDBY, rollback)).containsExactly(COPIED);
  }

  @Test
  void soDoesAHalfRestoredTopic() {
    Rollback rollback = replaceTheThirdNode();
    cluster.admin().createTopic(DRAFT, 1, TopicSettings.DEFAULT);
    long lane = cluster.admin().openLanes(DRAFT).getFirst().id();
    world.runFor(SECOND);
    cluster
        .admin()
        .call(new Operation.ImportRecords(lane, 0, List.of(RECORD)), Result.Messages.class);

    assertThat(goBackAndReadBeside(DRAFT, rollback)).containsExactly(COPIED);
  }

  @Test
  void andAFencedOne() {
    Rollback rollback = createRefundsOnAnAddedNode();
    var fence = new Operation.SetRole("refunds", idOf("refunds"), TopicRole.FENCED, 1);
    cluster.admin().call(fence, Result.Done.class);

    assertThat(goBackAndReadBeside(TopicRole.FENCED.nameOf("refunds", 1), rollback))
        .containsExactlyInAnyOrderElementsOf(sentIds());
  }

  @ParameterizedTest
  @ValueSource(strings = {STANDBY, DRAFT})
  void andOneThatTheClusterHasNeverOpenedToProducers(String name) {
    cluster.admin().createTopic(name, 1, TopicSettings.DEFAULT);
    int id = idOf(name);
    Rollback rollback = replaceTheThirdNode();
    Operation opening =
        name.equals(DRAFT)
            ? new Operation.FinishRestore("refunds", id)
            : new Operation.SetRole(name, id, TopicRole.PRIMARY, 1);
    cluster.admin().call(opening, Result.Done.class);
    rollback.send("refunds", rollback.ledLogs());

    assertThat(goBackAndReadBeside("refunds", rollback))
        .containsExactlyInAnyOrderElementsOf(sentIds());
    assertThat(idsIn(name)).isEmpty();
  }

  private List<MessageId> goBackAndReadBeside(String topic, Rollback rollback) {
    int id = idOf(topic);
    world.runFor(SECOND);
    rollback.goBack();
    emptyOnceItSaysSo(cluster.nodes().getLast());
    world.runFor(10 * SECOND);
    assertThat(cluster.admin().view().topic(topic)).isEmpty();
    return idsIn(topic + "." + id);
  }

  private int idOf(String topic) {
    return cluster.admin().view().topic(topic).orElseThrow().id();
  }

  private List<MessageId> idsIn(String topic) {
    int id = idOf(topic);
    return cluster.admin().view().lanes().stream()
        .filter(it -> it.topic() == id)
        .flatMap(it -> cluster.admin().read(it.id()).stream())
        .map(it -> it.id())
        .toList();
  }

  private List<MessageId> sentIds() {
    return cluster.history().sends().stream().map(Sent::id).toList();
  }

  private Rollback replaceTheThirdNode() {
    Rollback rollback = new Rollback(cluster);
    cluster.addNode().machine().onPanic(panics::add);
    drain(3);
    return rollback;
  }

  private Rollback createRefundsOnAnAddedNode() {
    Rollback rollback = replaceTheThirdNode();
    cluster.admin().createTopic("refunds", 3, TopicSettings.DEFAULT);
    rollback.send("refunds", rollback.ledLogs());
    return rollback;
  }

  private void emptyOnceItSaysSo(SimNode node) {
    cluster.await("it stops", () -> !node.isRunning());
    assertThat(panics.getFirst()).hasMessageContaining("has all its messages");
    node.machine().disk().wipe();
    node.start();
  }

  /** The fourth node brings the old copies' directories up to date, so no disk is a stranger. */
  @Test
  void soAreADisksThoughTwoOldCopiesHaveAdmittedItsEmptyMountPoint() {
    cluster.addNode();
    world.runFor(10 * SECOND);
    List<SimNode> founders = cluster.nodes().subList(0, 3);
    List<SimDisk.Backup> copies =
        founders.stream().map(it -> it.machine().disk().backUp()).toList();
    world.network().isolate(cluster.leaderOf(Ids.CONTROLLER_LOG).machine());
    world.runFor(1_500 * MILLISECOND);
    world.network().heal();
    world.runFor(5 * SECOND);
    Sent sent = cluster.producer("orders").send("merchant", "order");
    world.runFor(3 * SECOND);
    for (SimNode node : founders) {
      node.machine().kill();
    }
    SimNode third = founders.getLast();
    SimDisk.Backup own = third.machine().disk().unmount();
    IntStream.range(0, 2).forEach(i -> founders.get(i).machine().disk().restore(copies.get(i)));
    founders.forEach(SimNode::start);
    world.runFor(25 * SECOND);

    third.machine().kill();
    third.machine().disk().restore(own);
    third.machine().onPanic(panics::add);
    third.start();

    world.runFor(10 * SECOND);
    assertThat(cluster.readAll()).contains(sent);
    assertThat(panics).singleElement().isInstanceOf(WrongFolderException.class);
  }

  private void drain(int node) {
    world.runFor(3 * SECOND);
    cluster.admin().call(new Operation.DrainNode(node, true), Result.Done.class);
    world.runFor(8 * SECOND);
  }
}
