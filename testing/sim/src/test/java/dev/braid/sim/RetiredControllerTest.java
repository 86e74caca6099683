package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.WrongFolderException;
import dev.braid.client.ProducerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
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
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller has left all three founders, which are then started on disks from before. */
class RetiredControllerTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final List<SimNode> founders = List.copyOf(cluster.nodes());
  private final List<Throwable> panics = new ArrayList<>();
  private Rollback rollback;

  @BeforeEach
  void takeSnapshots() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
    rollback = new Rollback(cluster);
    founders.forEach(it -> it.machine().onPanic(panics::add));
  }

  /** A stopped node stays listed for 30 s. */
  @ParameterizedTest(name = "{0} s after their stop")
  @ValueSource(ints = {0, 5, 40})
  void theyAcknowledgeNothing(int seconds) {
    retire(founders);
    world.runFor(seconds * SECOND);

    rollback.goBack();

    assertThatOnlyTheOthersServe();
  }

  /** They were idle meanwhile, so they know no other node, and need no map. */
  @Test
  void norForProducersThatKeepTryingTheirOldRoutes() {
    List<SimProducer> producers =
        Stream.generate(() -> cluster.producer("orders")).limit(40).toList();
    producers.forEach(it -> world.network().isolate(it.machine()));
    retire(founders);
    world.network().heal();
    List<Sent> sends = new ArrayList<>();
    for (SimProducer producer : producers) {
      sends.add(producer.send("k" + sends.size(), ""));
      world.runFor(SECOND / 27);
    }

    rollback.goBack();

    assertThatOnlyTheOthersServe();
    List<Sent> acknowledged = sends.stream().filter(Sent::isSaved).toList();
    assertThat(cluster.readAll()).containsAll(acknowledged);
  }

  @Test
  void norOnceTheirSuccessorsHaveGoneTooAndThePowerHasFailed() {
    List<SimNode> second = retire(founders);
    cluster.updateSeeds();
    List<SimNode> third = retire(second);
    third.forEach(it -> it.machine().losePower());
    third.forEach(SimNode::start);
    world.runFor(40 * SECOND);

    rollback.goBack();

    assertThatOnlyTheOthersServe();
  }

  @Test
  void norIfOtherMachinesHaveTheirIds() {
    cluster.addNode();
    cluster.updateSeeds();
    for (SimNode founder : founders.reversed()) {
      founder.machine().kill();
      cluster.replace(founder);
      cluster.awaitWhole();
      world.runFor(3 * SECOND);
    }
    rollback.send("orders", rollback.ledLogs());
    cluster.nodes().getLast().machine().kill();

    rollback.goBack();

    assertThatOnlyTheOthersServe();
  }

  /** A node with no cluster has then answered the controller's last dial. */
  @Test
  void norIfTheyWereFirstStartedBeforeTheirDisksWereMounted() {
    retire(founders);
    SimDisk.Backup third = founders.getLast().machine().disk().backUp();
    founders.forEach(it -> it.machine().disk().wipe());
    founders.forEach(SimNode::start);
    world.runFor(SECOND);
    founders.getLast().machine().kill();
    founders.getLast().machine().disk().restore(third);

    rollback.goBack();

    assertThatOnlyTheOthersServe();
  }

  @Test
  void norWhileTheLaterControllerIsElecting() {
    retire(founders);
    world.runFor(40 * SECOND);
    Sent stray = cluster.startProducer("orders", ProducerOptions.DEFAULT).send("stray", "");
    cluster.leaderOf(Ids.CONTROLLER_LOG).machine().losePower();

    rollback.goBack();
    world.runFor(15 * SECOND);

    assertThat(stray.isSaved()).isFalse();
  }

  @Test
  @KnownBug(
      value = "two-clusters-after-a-rollback",
      failure = "Error: Expecting value to be false but was true")
  void norIfTheLaterClusterCannotReachThem() {
    for (SimNode later : retire(founders)) {
      founders.forEach(it -> world.network().cut(later.machine(), it.machine()));
    }
    world.runFor(40 * SECOND);

    rollback.goBack();

    assertThatOnlyTheOthersServe();
  }

  /** Its seeds still name them, and the later cluster is down. */
  @Test
  void aProducerThatHasSeenTheLaterClusterBelievesNoneOfThem() {
    SimProducer producer = cluster.producer("orders");
    world.repeatUntil(
        world.now() + 33 * SECOND, SECOND / 2, world.dice(), () -> producer.send("merchant", ""));
    List<SimNode> later = retire(founders);
    world.runFor(40 * SECOND);
    later.forEach(it -> it.machine().losePower());
    rollback.goBack();

    producer.resendFor(100 * SECOND);
    Sent sent = producer.send("merchant", "");
    world.runFor(20 * SECOND);

    assertThat(founders).allMatch(SimNode::isReady);
    assertThat(sent.isSaved()).as("acknowledged by the old disks").isFalse();
    later.forEach(SimNode::start);
    world.runFor(20 * SECOND);
    cluster.await("the next is saved", producer.send("merchant", "next")::isSaved);
    cluster.updateSeeds();
    assertThat(cluster.readAll()).containsOnlyOnce(sent);
  }

  /** Nobody dials their addresses. */
  @Test
  void norDoRetiredNodesThatNeverHeldTheController() {
    founders.getLast().start();
    IntStream.range(0, 6).forEach(_ -> cluster.addNode());
    world.runFor(90 * SECOND);
    List<SimNode> all = List.copyOf(cluster.nodes());
    List<LogInfo> logs = cluster.admin().view().logs();
    LogInfo log =
        logs.stream()
            .filter(it -> Collections.disjoint(nodesOf(it), nodesOf(logs.getFirst())))
            .findFirst()
            .orElseThrow();
    cluster.admin().move(cluster.admin().laneOf("orders", "stray", "").id(), log.id());
    world.runFor(3 * SECOND);
    SimProducer producer = cluster.producer("orders");
    world.network().isolate(producer.machine());
    List<SimNode> three = nodesOf(log);
    List<SimDisk.Backup> copies = three.stream().map(it -> it.machine().disk().backUp()).toList();
    retire(three);
    retire(all.stream().filter(it -> !three.contains(it)).toList());
    world.runFor(40 * SECOND);

    three.forEach(it -> it.machine().disk().restore(copies.get(three.indexOf(it))));
    three.forEach(SimNode::start);
    world.network().heal();
    Sent stray = producer.send("stray", "");
    world.runFor(20 * SECOND);

    assertThat(stray.isSaved()).isFalse();
  }

  /** The second old disk testifies, but takes no epoch until it hears the third replica. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void norBesideAReplicaThatWasCutOffThroughout(int which) {
    founders.getLast().start();
    IntStream.range(0, 6).forEach(_ -> cluster.addNode());
    world.runFor(90 * SECOND);
    List<LogInfo> logs = cluster.admin().view().logs();
    LogInfo log =
        logs.stream()
            .filter(it -> Collections.disjoint(nodesOf(it), nodesOf(logs.getFirst())))
            .findFirst()
            .orElseThrow();
    cluster.admin().move(cluster.admin().laneOf("orders", "stray", "").id(), log.id());
    world.runFor(3 * SECOND);
    SimProducer producer = cluster.producer("orders");
    world.network().isolate(producer.machine());
    List<SimNode> three = nodesOf(log);
    SimNode cutOff = three.get(which);
    List<SimNode> two = three.stream().filter(it -> it != cutOff).toList();
    List<SimDisk.Backup> copies = two.stream().map(it -> it.machine().disk().backUp()).toList();
    world.network().isolate(cutOff.machine());
    world.runFor(45 * SECOND);
    retire(two);
    world.runFor(40 * SECOND);

    world.network().heal();
    for (SimNode later : cluster.nodes()) {
      if (!three.contains(later)) {
        three.forEach(it -> world.network().cut(later.machine(), it.machine()));
        world.network().cut(later.machine(), producer.machine());
      }
    }
    world.network().cut(two.getLast().machine(), cutOff.machine());
    Sent stray = producer.send("stray", "");
    two.forEach(it -> it.machine().disk().restore(copies.get(two.indexOf(it))));
    two.forEach(SimNode::start);
    world.runFor(20 * SECOND);

    assertThat(stray.isSaved()).as("acknowledged by an old disk").isFalse();
  }

  @Test
  void oneThatWasOnlyDownRejoinsAndSoDoTheOthersOnceEmptied() {
    retire(founders);
    world.runFor(40 * SECOND);
    cluster.updateSeeds();
    founders.subList(0, 2).forEach(it -> it.machine().disk().wipe());

    founders.getLast().start();
    cluster.await("it is ready", founders.getLast()::isReady);
    founders.subList(0, 2).forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
    assertThat(panics).isEmpty();
  }

  /** The later nodes dial them as seeds too, and must not give way to them. */
  @Test
  void aSecondClusterThatNobodyCouldReachStopsOnceItIsFound() {
    List<SimNode> later = retire(founders);
    world.runFor(40 * SECOND);
    later.forEach(it -> it.machine().losePower());
    rollback.goBack();
    world.runFor(8 * SECOND);

    later.forEach(SimNode::start);
    world.runFor(5 * SECOND);

    assertThat(panics).hasSize(3).hasOnlyElementsOfType(WrongFolderException.class);
    founders.forEach(SimNode::start);
    assertThatOnlyTheOthersServe();
  }

  @Test
  void andWhatItHasAcknowledgedIsCopiedToTheLaterOne() {
    List<SimNode> later = retire(founders);
    world.runFor(40 * SECOND);
    later.forEach(it -> it.machine().losePower());
    rollback.goBack();
    rollback.send("orders", IntStream.range(0, 30).mapToObj(i -> "stray" + i));

    later.forEach(SimNode::start);
    world.runFor(20 * SECOND);

    assertThat(panics).hasSize(3).allMatch(it -> it.getMessage().contains("has all its messages"));
    cluster.updateSeeds();
    rollback.assertThatAllIsStored();
  }

  @Test
  void aDeclaredRestoreOnTheirMachinesIsLeftAlone() {
    retire(founders);
    rollback.goBack();
    founders.forEach(it -> it.machine().kill());
    Restore.declare(cluster, founders);

    founders.forEach(SimNode::start);
    world.runFor(15 * SECOND);

    assertThat(cluster.nodes()).allMatch(SimNode::isReady);
  }

  private List<SimNode> nodesOf(LogInfo log) {
    return log.voters().stream().map(it -> cluster.nodes().get(it.node() - 1)).toList();
  }

  private List<SimNode> retire(List<SimNode> nodes) {
    List<SimNode> added = Stream.generate(cluster::addNode).limit(3).toList();
    for (SimNode node : nodes.reversed()) {
      world.runFor(3 * SECOND);
      cluster.admin().call(new Operation.DrainNode(node.id(), true), Result.Done.class);
      world.runFor(8 * SECOND);
    }
    rollback.send("orders", rollback.ledLogs());
    nodes.forEach(it -> it.machine().kill());
    return added;
  }

  /** Until its end, no seed names a running node of the later cluster. */
  private void assertThatOnlyTheOthersServe() {
    Sent stray = cluster.startProducer("orders", ProducerOptions.DEFAULT).send("stray", "");
    world.runFor(15 * SECOND);
    assertThat(stray.isSaved()).isFalse();
    assertThat(founders).noneMatch(SimNode::isReady);
    assertThat(panics).allMatch(WrongFolderException.class::isInstance);

    cluster.updateSeeds();
    rollback.send("orders", Stream.of("later"));
    founders.forEach(it -> it.machine().kill());
    rollback.assertThatAllIsStored();
  }
}
