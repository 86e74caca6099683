package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.WrongFolderException;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Health names a folder that only an operator can deal with, until one has. */
class ListedFoldersTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final List<SimNode> founders = List.copyOf(cluster.nodes());
  private final List<Throwable> panics = new ArrayList<>();
  private Rollback rollback;

  @BeforeEach
  void createATopic() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
  }

  @Test
  void oneThatCouldNotBeCopiedOutlastsItsNodeAndTheControllersLeader() {
    SimNode added = forgetANode();
    cluster.admin().call(new Operation.DeleteTopic("orders"), Result.Done.class);

    runUntilItStops(added);
    founders.forEach(it -> it.machine().losePower());
    founders.forEach(SimNode::start);
    added.machine().disk().wipe();
    added.start();
    world.runFor(20 * SECOND);

    assertThat(problems()).singleElement().asString().contains("node 4", "braid node export");
    dismiss(added);
    assertThat(problems()).isEmpty();
    var again = new Operation.DismissFolder(added.machine().address());
    assertThat(cluster.admin().call(again, Result.Failed.class).problem().code())
        .isEqualTo(Problem.Code.INVALID);
  }

  @Test
  void soDoesOneThatAnUndeclaredRestoreHasMissed() {
    world.runFor(3 * SECOND);
    founders.forEach(it -> it.machine().kill());
    List<SimDisk.Backup> copies =
        founders.stream().map(it -> it.machine().disk().backUp()).toList();
    founders.forEach(SimNode::start);
    cluster.awaitWhole();
    SimNode added = addNode();
    world.runFor(10 * SECOND);
    cluster.nodes().forEach(it -> it.machine().kill());
    founders.forEach(it -> it.machine().disk().restore(copies.get(it.id() - 1)));
    founders.forEach(SimNode::start);
    world.runFor(10 * SECOND);

    runUntilItStops(added);
    changeTheControllersLeader();

    assertThat(problems()).singleElement().asString().contains("node 4", "was refused");
  }

  @Test
  void oneThatIsDismissedAtOnceStaysSo() {
    SimNode added = forgetANode();
    cluster.admin().call(new Operation.DeleteTopic("orders"), Result.Done.class);
    runUntilItStops(added);

    dismiss(added);
    world.runFor(5 * SECOND);

    assertThat(problems()).isEmpty();
  }

  @Test
  void oneWhoseNodeIsKilledAsItIsRefusedIsNamedUntilItIsCopied() {
    SimNode added = forgetANode();
    cluster.aim().atLogLine("this node copies its messages there", it -> it.kill());

    added.start();
    world.runFor(10 * SECOND);
    changeTheControllersLeader();

    assertThat(problems()).singleElement().asString().contains("node 4", "was refused");
    runUntilItStops(added);
    assertThat(problems()).isEmpty();
  }

  @Test
  void oneThatHasBeenCopiedIsNotNamedAndItsMessagesCanBeReadAtOnce() {
    SimNode added = forgetANode();

    runUntilItStops(added);

    assertThat(panics.getFirst()).hasMessageContaining("has all its messages");
    rollback.assertThatAllIsStored();
    world.runFor(10 * SECOND);
    assertThat(problems()).isEmpty();
  }

  @Test
  void theControllersFormerFoldersAreNamedOnceItHasLeftThemAll() {
    IntStream.range(0, 3).forEach(_ -> addNode());
    world.runFor(5 * SECOND);
    for (SimNode founder : founders) {
      assertThat(problems()).isEmpty();
      founder.machine().losePower();
      world.runFor(45 * SECOND);
    }
    changeTheControllersLeader();

    assertThat(problems()).hasSize(3).allMatch(it -> it.contains("a second cluster"));
    dismiss(founders.getFirst());
    assertThat(problems()).hasSize(2);
    cluster.updateSeeds();
    founders.get(1).machine().disk().wipe();
    founders.subList(1, 3).forEach(SimNode::start);
    world.runFor(20 * SECOND);
    assertThat(problems()).isEmpty();
  }

  @Test
  void butNotThoseThatWereDrainedOrWipedAsTheyRan() {
    IntStream.range(0, 3).forEach(_ -> addNode());
    founders.getFirst().machine().kill();
    founders.getFirst().machine().disk().wipe();
    founders.getFirst().start();
    world.runFor(10 * SECOND);
    founders.forEach(this::drain);
    founders.forEach(it -> it.machine().kill());
    world.runFor(40 * SECOND);

    assertThat(problems()).isEmpty();
  }

  /** It is down, and has messages that the cluster lacks. */
  private SimNode forgetANode() {
    rollback = new Rollback(cluster);
    SimNode added = addNode();
    drain(founders.getLast());
    rollback.send("orders", rollback.ledLogs());
    world.runFor(SECOND);
    added.machine().kill();
    rollback.goBack();
    world.runFor(5 * SECOND);
    return added;
  }

  private SimNode addNode() {
    SimNode added = cluster.addNode();
    added.machine().onPanic(panics::add);
    return added;
  }

  private void drain(SimNode node) {
    world.runFor(3 * SECOND);
    cluster.admin().call(new Operation.DrainNode(node.id(), true), Result.Done.class);
    world.runFor(8 * SECOND);
  }

  private void runUntilItStops(SimNode node) {
    node.start();
    cluster.await("it stops", () -> !node.isRunning());
    assertThat(panics).singleElement().isInstanceOf(WrongFolderException.class);
  }

  private void changeTheControllersLeader() {
    SimNode leader = cluster.leaderOf(Ids.CONTROLLER_LOG);
    leader.machine().losePower();
    world.runFor(2 * SECOND);
    leader.start();
    world.runFor(5 * SECOND);
  }

  private void dismiss(SimNode node) {
    cluster.updateSeeds();
    cluster.admin().call(new Operation.DismissFolder(node.machine().address()), Result.Done.class);
  }

  private List<String> problems() {
    return cluster.leaderOf(Ids.CONTROLLER_LOG).broker().report().notices().stream()
        .filter(NodeReport.Notice::isProblem)
        .map(NodeReport.Notice::text)
        .toList();
  }
}
