package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.WrongFolderException;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster is restored from a backup, but for one folder, which is left as it was. */
class NewerThanTheBackupTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final List<SimNode> founders = List.copyOf(cluster.nodes());
  private final List<Throwable> panics = new ArrayList<>();

  enum Starts {
    WITH_THE_OTHERS,
    SOON,
    ONCE_THEIR_DIRECTORY_HAS_PASSED_ITS_OWN
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatWasAddedSinceStopsAndTheOthersGoOn(Starts starts) {
    SimNode added = addANodeAndRestoreTheOthers();
    added.machine().onPanic(panics::add);
    founders.forEach(SimNode::start);
    if (starts != Starts.WITH_THE_OTHERS) {
      cluster.world().runFor(5 * SECOND);
    }
    while (starts == Starts.ONCE_THEIR_DIRECTORY_HAS_PASSED_ITS_OWN
        && cluster.admin().view().version() <= added.broker().view().version()) {
      cluster.admin().call(new Operation.DrainNode(1, false)); // It changes only the version.
    }
    added.start();
    cluster.world().runFor(15 * SECOND);

    assertThat(panics).singleElement().isInstanceOf(WrongFolderException.class);
    assertThat(founders).allMatch(SimNode::isReady);
    assertThat(cluster.admin().view().topics()).map(TopicInfo::name).doesNotContain("abandoned");

    added.machine().disk().wipe();
    added.start();
    cluster.awaitWhole();
  }

  /** A node that has long had no controller listens to anyone. */
  @Test
  void norIsItsDirectoryTakenInAnOutageOfTheController() {
    SimNode added = addANodeAndRestoreTheOthers();
    added.machine().onPanic(panics::add);
    founders.forEach(SimNode::start);
    cluster.world().runFor(5 * SECOND);
    List<SimNode> down = founders.subList(0, 2);
    down.forEach(node -> node.machine().kill());
    added.start();
    cluster.world().runFor(30 * SECOND);
    down.forEach(SimNode::start);
    cluster.world().runFor(15 * SECOND);

    assertThat(panics).singleElement().isInstanceOf(WrongFolderException.class);
    assertThat(founders).allMatch(SimNode::isReady);
  }

  /** The restored node has yet to hear of the restored controller, so nothing shows the fork. */
  @Test
  void norByANodeThatStartsLongBeforeTheOthers() {
    SimNode added = addANodeAndRestoreTheOthers();
    added.machine().onPanic(panics::add);
    added.start();
    founders.getFirst().start();
    cluster.world().runFor(30 * SECOND);
    assertThat(founders.getFirst().broker().view().topics()).isEmpty();
    founders.subList(1, 3).forEach(SimNode::start);
    cluster.world().runFor(15 * SECOND);

    assertThat(panics).singleElement().isInstanceOf(WrongFolderException.class);
    assertThat(founders).allMatch(SimNode::isReady);
  }

  /** It still remembers which node led its controller. */
  @Test
  void norFromOneThatRanOnThroughTheRestore() {
    List<SimDisk.Backup> backups = backUp();
    cluster.admin().createTopic("abandoned", 3, TopicSettings.DEFAULT);
    cluster.addNode();
    cluster.world().runFor(15 * SECOND);
    restore(backups);
    founders.getLast().start();
    cluster.world().runFor(30 * SECOND);

    assertThat(founders.getLast().broker().view().topics()).isEmpty();
  }

  /** A node on an old copy looks the same, but the strangers that it meets have a controller. */
  @Test
  void anOldCopyFollowsAClusterInWhichItKnowsNoDisk() {
    SimDisk.Backup old = backUp().getLast();
    for (SimNode node : founders.subList(0, 2)) {
      node.machine().kill();
      node.machine().disk().wipe();
      node.start();
      cluster.awaitWhole();
      cluster.world().runFor(3 * SECOND);
    }
    founders.getLast().machine().kill();
    founders.getLast().machine().disk().restore(old);
    founders.getLast().start();

    cluster.awaitWhole();
  }

  /** The added node is one of its seeds, and starts before the restored nodes. */
  @Test
  void anEmptyNodeDoesNotPassAStrangersDirectoryOn() {
    List<SimDisk.Backup> backups = backUp();
    cluster.admin().createTopic("abandoned", 3, TopicSettings.DEFAULT);
    SimNode added = cluster.addNode();
    cluster.world().runFor(15 * SECOND);
    cluster.updateSeeds();
    added.machine().kill();
    restore(backups);
    added.machine().onPanic(panics::add);
    added.start();
    SimNode empty = cluster.addNode();
    empty.machine().onPanic(panics::add);
    cluster.world().runFor(5 * SECOND);
    founders.forEach(SimNode::start);
    cluster.world().runFor(20 * SECOND);

    assertThat(founders).allMatch(SimNode::isReady);
    assertThat(cluster.admin().view().topics()).isEmpty();
    assertThat(added.isRunning()).isFalse();
  }

  @Test
  void nodesWhoseAdmissionsWereLostByAccidentGoOn() {
    cluster.world().runFor(2 * SECOND);
    founders.getLast().machine().kill();
    var snapshots = founders.stream().map(it -> it.machine().disk().backUp()).toList();
    founders.forEach(_ -> cluster.addNode().machine().onPanic(panics::add));
    cluster.world().runFor(5 * SECOND);

    restore(snapshots);
    founders.forEach(SimNode::start);
    cluster.world().runFor(15 * SECOND);

    assertThat(panics).isEmpty();
  }

  /** The restored nodes have the others among their seeds. */
  @Test
  void aRestoredNodeIsNotStoppedByAnAbandonedController() {
    List<SimDisk.Backup> backups = backUp();
    founders.forEach(_ -> cluster.addNode());
    cluster.awaitWhole();
    cluster.updateSeeds();
    founders.forEach(node -> cluster.admin().call(new Operation.DrainNode(node.id(), true)));
    cluster.world().runFor(60 * SECOND);
    List<SimNode> restored = new ArrayList<>();
    for (SimNode founder : founders) {
      founder.machine().kill();
      restored.add(cluster.replace(founder));
      restored.getLast().machine().kill();
      restored.getLast().machine().disk().restore(backups.get(founder.id() - 1));
      restored.getLast().machine().onPanic(panics::add);
    }
    Restore.declare(cluster, restored);
    cluster.updateSeeds();
    for (int starts = 0; starts < 2; starts++) {
      restored.forEach(SimNode::start);
      cluster.world().runFor(8 * SECOND);
      assertThat(panics).isEmpty();
      assertThat(cluster.nodes()).allMatch(SimNode::isReady);
      restored.forEach(node -> node.machine().kill());
    }
  }

  /** Its machine was down during the restore, and a new one took its ID. */
  @ParameterizedTest(name = "it was node {0}")
  @ValueSource(ints = {1, 3})
  void soDoesAMachineThatTheRestoreMissed(int id) {
    List<SimDisk.Backup> backups = backUp();
    founders.forEach(node -> node.machine().kill());
    SimNode missed = founders.get(id - 1);
    for (SimNode node : founders) {
      if (node != missed) {
        node.machine().disk().restore(backups.get(node.id() - 1));
        node.start();
      }
    }
    SimNode heir = cluster.replace(missed);
    cluster.awaitWhole();
    cluster.await("the controller is at home", () -> cluster.nodes().getFirst().leads(0));
    missed.machine().onPanic(panics::add);
    missed.start();
    cluster.world().runFor(5 * SECOND);
    assertThat(panics).singleElement().isInstanceOf(WrongFolderException.class);
    heir.machine().kill();
    cluster.world().runFor(6 * SECOND);
    heir.start();

    cluster.awaitWhole();
  }

  /** The spare has the missed machine's own backup, so the two disks have one incarnation. */
  @Test
  void aMissedMachineDoesNotTakeThePlaceOfItsRestoredCopy() {
    List<SimDisk.Backup> backups = backUp();
    SimNode missed = founders.getLast();
    founders.forEach(node -> node.machine().kill());
    SimNode spare = cluster.replace(missed);
    spare.machine().kill();
    cluster.nodes().forEach(node -> node.machine().disk().restore(backups.get(node.id() - 1)));
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    while (cluster.admin().view().version() <= missed.broker().view().version()) {
      cluster.admin().call(new Operation.DrainNode(1, false));
    }
    missed.machine().onPanic(panics::add);
    missed.start();
    cluster.world().runFor(5 * SECOND);
    spare.machine().kill();
    cluster.world().runFor(6 * SECOND);
    spare.start();

    cluster.awaitWhole();
    assertThat(panics).hasSize(1);
  }

  /** Their directories are the higher, so the restored nodes cannot be sure that they forked. */
  @Test
  void norDoTwoSupersedeTheirRestoredCopies() {
    List<SimDisk.Backup> backups = backUp();
    for (int starts = 0; starts < 3; starts++) {
      backUp();
    }
    founders.forEach(node -> node.machine().kill());
    List<SimNode> missed = founders.subList(1, 3);
    missed.forEach(node -> cluster.replace(node).machine().kill());
    cluster.nodes().forEach(node -> node.machine().disk().restore(backups.get(node.id() - 1)));
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    cluster.world().runFor(2 * SECOND);

    cluster.nodes().forEach(node -> node.machine().onPanic(panics::add));
    missed.forEach(node -> node.machine().onPanic(panics::add));
    missed.forEach(SimNode::start);
    cluster.world().runFor(10 * SECOND);
    missed.forEach(node -> node.machine().kill());
    cluster.nodes().forEach(node -> node.machine().kill());
    cluster.nodes().forEach(SimNode::start);

    cluster.awaitWhole();
    assertThat(cluster.marks()).doesNotContainKey("log.superseded");
  }

  /** It was in no backup, but the directory remembers its disk. It has booted once since. */
  @ParameterizedTest(name = "it is still listed: {0}")
  @ValueSource(booleans = {false, true})
  void soDoesOneThatWasRetiredBeforeTheBackup(boolean listed) {
    SimNode retired = cluster.addNode();
    cluster.awaitWhole();
    cluster.admin().call(new Operation.DrainNode(retired.id(), true));
    cluster.world().runFor(20 * SECOND);
    retired.machine().kill();
    if (!listed) {
      cluster.await(
          "it is unlisted", () -> founders.getFirst().broker().view().nodes().size() == 3);
    }
    cluster.world().runFor(3 * SECOND);
    founders.forEach(node -> node.machine().kill());
    var backups = founders.stream().map(it -> it.machine().disk().backUp()).toList();
    cluster.nodes().forEach(SimNode::start);
    cluster.world().runFor(5 * SECOND);
    cluster.admin().createTopic("abandoned", 3, TopicSettings.DEFAULT);
    cluster.world().runFor(5 * SECOND);
    cluster.nodes().forEach(node -> node.machine().kill());
    for (int i = 0; i < founders.size(); i++) {
      founders.get(i).machine().disk().restore(backups.get(i));
      founders.get(i).start();
    }
    cluster.world().runFor(5 * SECOND);

    retired.machine().onPanic(panics::add);
    retired.start();
    cluster.world().runFor(15 * SECOND);

    assertThat(panics).singleElement().isInstanceOf(WrongFolderException.class);
    assertThat(founders).allMatch(SimNode::isReady);
    assertThat(cluster.admin().view().topics()).map(TopicInfo::name).doesNotContain("abandoned");
  }

  private List<SimDisk.Backup> backUp() {
    founders.forEach(node -> node.machine().kill());
    var backups = founders.stream().map(it -> it.machine().disk().backUp()).toList();
    founders.forEach(SimNode::start);
    cluster.awaitWhole();
    cluster.world().runFor(2 * SECOND);
    return backups;
  }

  private SimNode addANodeAndRestoreTheOthers() {
    List<SimDisk.Backup> backups = backUp();
    cluster.admin().createTopic("abandoned", 3, TopicSettings.DEFAULT);
    SimNode added = cluster.addNode();
    cluster.world().runFor(15 * SECOND);
    cluster.awaitWhole();
    cluster.nodes().forEach(node -> node.machine().kill());
    for (int i = 0; i < founders.size(); i++) {
      founders.get(i).machine().disk().restore(backups.get(i));
    }
    return added;
  }

  private void restore(List<SimDisk.Backup> backups) {
    founders.forEach(node -> node.machine().kill());
    founders.forEach(node -> node.machine().disk().restore(backups.get(node.id() - 1)));
  }
}
