package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.NodeReport.Notice;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node starts on a snapshot that knows none of the disks of the controller's other replicas. */
class SnapshotAmongStrangersTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final List<SimNode> peers = List.copyOf(cluster.nodes().subList(0, 2));
  private final SimNode third = cluster.nodes().getLast();
  private List<SimDisk.Backup> backups;
  private List<Sent> sends;

  @BeforeEach
  void backUp() {
    cluster.world().runFor(3 * SECOND);
    killAll();
    backups = cluster.nodes().stream().map(it -> it.machine().disk().backUp()).toList();
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT);
    SimProducer producer = cluster.producer("orders");
    sends = IntStream.range(0, 20).mapToObj(i -> producer.send("m" + i, "")).toList();
    cluster.await("all are saved", () -> sends.stream().allMatch(Sent::isSaved));
  }

  @Test
  void itFollowsTheDisksThatReplacedItsPeers() {
    peers.forEach(this::replaceDisk);

    restartAllWithTheThirdOnItsSnapshot();

    assertThatItHeals();
  }

  /** This may be a restore, which missed a machine and has yet to start its spare. */
  @Test
  void butNotJustOneOfThem() {
    peers.forEach(this::replaceDisk);

    restartAllWithTheThirdOnItsSnapshot();
    peers.getFirst().machine().kill();
    cluster.world().runFor(30 * SECOND);

    assertThat(third.broker().view().topics()).isEmpty();
    peers.getFirst().start();
    assertThatItHeals();
  }

  @Test
  @KnownBug(
      value = "snapshot-among-added-nodes",
      failure = "Error: Expecting actual not to be empty")
  void itFollowsTheNodesThatTookOverFromItsPeers() {
    moveToAddedNodes();

    restartAllWithTheThirdOnItsSnapshot();
    peers.forEach(node -> node.machine().kill());
    cluster.world().runFor(30 * SECOND);

    assertThat(third.broker().view().topics()).isNotEmpty();
  }

  /** Health then prints no vouch. */
  @Test
  void itReportsAtOnceThatItIgnoresThem() {
    moveToAddedNodes();

    restartAllWithTheThirdOnItsSnapshot();
    peers.forEach(node -> node.machine().kill());
    cluster.world().runFor(SECOND);

    assertThat(third.broker().report().notices()).anyMatch(Notice::tellsOfANewerDisk);
  }

  @Test
  void thoseGoOnOnceItsFolderIsEmptied() {
    moveToAddedNodes();
    restartAllWithTheThirdOnItsSnapshot();
    peers.forEach(node -> node.machine().kill());
    cluster.world().runFor(15 * SECOND);

    third.machine().kill();
    third.machine().disk().wipe();
    third.start();
    cluster.world().runFor(30 * SECOND);

    assertThat(cluster.readAll()).containsAll(sends);
  }

  private void moveToAddedNodes() {
    peers.forEach(_ -> cluster.addNode());
    cluster.awaitWhole();
    cluster.updateSeeds();
    peers.forEach(node -> cluster.admin().call(new Operation.DrainNode(node.id(), true)));
    cluster.world().runFor(60 * SECOND);
  }

  private void replaceDisk(SimNode node) {
    node.machine().kill();
    node.machine().disk().wipe();
    node.start();
    cluster.awaitWhole();
    cluster.world().runFor(3 * SECOND);
  }

  private void restartAllWithTheThirdOnItsSnapshot() {
    killAll();
    third.machine().disk().restore(backups.getLast());
    cluster.nodes().forEach(SimNode::start);
  }

  private void killAll() {
    cluster.nodes().forEach(node -> node.machine().kill());
  }

  private void assertThatItHeals() {
    cluster.awaitWhole();
    assertThat(cluster.readAll()).containsAll(sends);
  }
}
