package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One node of five is down at the backup, runs later, and keeps its folder through the restore. The
 * restored directory still admits that disk, and has pledges against it.
 */
class DownAtTheBackupTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private final List<Throwable> panics = new ArrayList<>();
  private SimNode missed;
  private List<SimNode> others;
  private List<SimDisk.Backup> backups;
  private List<Sent> sends;
  private List<Integer> servedWithoutIt;
  private boolean declared;

  private void backUp(long ageOfTopic) {
    cluster.addNode();
    missed = cluster.addNode();
    world.runFor(30 * SECOND);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 10, TopicSettings.DEFAULT);
    if (ageOfTopic > 0) {
      world.runFor(ageOfTopic);
    }
    missed.machine().kill();
    world.runFor(6 * SECOND);
    others = List.copyOf(cluster.nodes().subList(0, 4));
    killAll();
    backups = others.stream().map(it -> it.machine().disk().backUp()).toList();
  }

  @ParameterizedTest(name = "their directory has passed its own: {0}")
  @ValueSource(booleans = {false, true})
  void itStopsAndCostsNoMessage(boolean passed) {
    backUp(0);
    for (int starts = 0; starts < 3; starts++) {
      cluster.nodes().forEach(SimNode::start);
      cluster.awaitWhole();
      world.runFor(3 * SECOND);
      killAll();
    }
    long version = missed.broker().view().version();
    restoreAndSave();
    while (passed && cluster.admin().view().version() <= version) {
      cluster.admin().call(new Operation.DrainNode(1, false)); // It changes only the version.
    }
    assertThat(cluster.admin().view().version() > version).isEqualTo(passed);

    // Its replicas meet theirs before it reaches the controller.
    world.network().partition(List.of(missed.machine()), List.of(cluster.leaderOf(0).machine()));
    missed.start();
    world.runFor(2 * SECOND);
    world.network().heal();
    world.runFor(5 * SECOND);

    assertThat(missed.isRunning()).isFalse();
    assertThat(panics)
        .hasSize(1)
        .allMatch(it -> it.getMessage().contains("log 0 is older than the rest of the cluster"));
    assertThat(cluster.marks()).doesNotContainKey("log.superseded");
    assertThatNothingIsLost();
  }

  @Test
  void itsLogsTakeNothingBeforeItsReturnIfItRanTooBrieflyToSaveTheDirectory() {
    backUp(0);
    runBrieflyAndReturn();
  }

  /** With no new catalog to save, such a folder does not show that it is newer. */
  @ParameterizedTest(name = "the topic was {0} s old when the node went down; declared: {1}")
  @CsvSource({"0, false", "0, true", "3, true"})
  void andTheyReopen(int seconds, boolean declares) {
    declared = declares;
    backUp(seconds * SECOND);
    runBrieflyAndReturn();

    assertThatNothingIsLost();
  }

  private void runBrieflyAndReturn() {
    for (int starts = 0; starts < 3; starts++) {
      killAll();
      others.forEach(SimNode::start);
      world.runFor(4 * SECOND);
    }
    missed.start();
    world.runFor(100 * MILLISECOND);
    killAll();
    restoreAndSave();

    missed.start();
    world.runFor(7 * SECOND);

    assertThat(servedWithoutIt).isEmpty();
  }

  @Test
  void ifItStartedWithTheOthersASecondRestoreMendsTheCluster() {
    startItWithTheRestoredNodesAndThenEmptyIt();

    restoreAndSave();

    assertThatNothingIsLost();
  }

  @Test
  void afterADeclaredRestoreEmptyingItsFolderIsEnough() {
    declared = true;
    startItWithTheRestoredNodesAndThenEmptyIt();
    panics.clear();

    cluster.nodes().forEach(SimNode::start);
    world.runFor(15 * SECOND);

    assertThat(panics).isEmpty();
    cluster.awaitWhole();
  }

  private void startItWithTheRestoredNodesAndThenEmptyIt() {
    backUp(0);
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    cluster.admin().createTopic("abandoned", 3, TopicSettings.DEFAULT);
    world.runFor(5 * SECOND);
    killAll();
    restore();
    cluster.nodes().forEach(node -> node.machine().onPanic(panics::add));
    // One of them hears it before their controller has begun a term.
    missed.start();
    others.getFirst().start();
    world.runFor(5 * SECOND);
    others.stream().skip(1).forEach(SimNode::start);
    world.runFor(15 * SECOND);
    killAll();
    missed.machine().disk().wipe();
  }

  private void killAll() {
    cluster.nodes().forEach(node -> node.machine().kill());
  }

  private void restore() {
    others.forEach(node -> node.machine().disk().restore(backups.get(node.id() - 1)));
    if (declared) {
      Restore.declare(cluster, others);
    }
  }

  private void restoreAndSave() {
    restore();
    others.forEach(SimNode::start);
    SimProducer producer = cluster.producer("orders");
    sends = IntStream.range(0, 100).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(10 * SECOND);
    assertThat(sends).anyMatch(Sent::isSaved);
    servedWithoutIt =
        cluster.admin().view().logs().stream()
            .filter(log -> log.voters().stream().anyMatch(it -> it.node() == missed.id()))
            .map(LogInfo::id)
            .filter(log -> others.stream().anyMatch(it -> it.leads(log)))
            .toList();
    cluster.nodes().forEach(node -> node.machine().onPanic(panics::add));
  }

  private void assertThatNothingIsLost() {
    missed.machine().kill();
    missed.machine().disk().wipe();
    cluster.nodes().stream().filter(node -> !node.isRunning()).forEach(SimNode::start);
    cluster.awaitWhole();
    cluster.await("all are saved", () -> sends.stream().allMatch(Sent::isSaved));
    assertThat(cluster.readAll()).containsAll(sends);
  }
}
