package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An empty disk may withhold the directory that it has copied. That must cost no message. */
class WithheldDirectoryTest {
  @Test
  void besideTwoOldCopiesItsLogsWaitForItsOwnDisk() {
    SimCluster cluster = SimCluster.start(4);
    List<Sent> sends = new ArrayList<>();
    SimDisk.Backup own = unmountBesideTwoOldCopies(cluster, sends);
    SimNode third = cluster.nodes().get(2);

    third.machine().kill();
    third.machine().disk().restore(own);
    third.start();
    cluster.nodes().getLast().start();

    cluster.world().runFor(10 * SECOND);
    cluster.awaitWhole();
    assertThat(cluster.readAll()).containsAll(sends);
  }

  @Test
  void healthSaysSoAndEmptyingItAgainGoesOnWithoutThatDisk() {
    SimCluster cluster = SimCluster.launch(World.scripted(), 4, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    unmountBesideTwoOldCopies(cluster, new ArrayList<>());
    SimNode third = cluster.nodes().get(2);
    assertThat(third.broker().report().notices())
        .anyMatch(it -> it.isProblem() && it.text().contains("old copies"));

    third.machine().kill();
    third.machine().disk().wipe();
    third.start();
    cluster.leaderOf(Ids.CONTROLLER_LOG);
    cluster.nodes().getLast().start();

    cluster.awaitWhole();
  }

  private static SimDisk.Backup unmountBesideTwoOldCopies(SimCluster cluster, List<Sent> sends) {
    World world = cluster.world();
    cluster.admin().createTopic("orders", 4, TopicSettings.DEFAULT);
    world.runFor(10 * SECOND);
    List<SimNode> copied = cluster.nodes().subList(0, 2);
    List<SimDisk.Backup> copies = copied.stream().map(it -> it.machine().disk().backUp()).toList();
    world.network().isolate(cluster.leaderOf(Ids.CONTROLLER_LOG).machine());
    world.runFor(1_500 * MILLISECOND);
    world.network().heal();
    world.runFor(5 * SECOND);
    SimProducer producer = cluster.producer("orders");
    IntStream.range(0, 40).forEach(i -> sends.add(producer.send("merchant-" + i, "order")));
    cluster.await("all are saved", () -> sends.stream().allMatch(Sent::isSaved));
    world.runFor(3 * SECOND);

    cluster.nodes().subList(0, 3).forEach(it -> it.machine().kill());
    SimNode third = cluster.nodes().get(2);
    SimDisk.Backup own = third.machine().disk().unmount();
    third.start();
    cluster.await("it has copied the directory", () -> third.broker().view().version() > 0);
    world.runFor(SECOND);
    cluster.nodes().getLast().machine().kill();
    for (int i = 0; i < 2; i++) {
      copied.get(i).machine().disk().restore(copies.get(i));
      copied.get(i).start();
    }
    world.runFor(25 * SECOND);
    return own;
  }

  /** Being fenced shuts all its replicas for as long as a sync takes. */
  @Test
  void aFencedDiskWithLogsNeverPassesForEmpty() {
    SimCluster cluster = SimCluster.start(3);
    World world = cluster.world();
    SimNode behind = cluster.leaderOf(Ids.CONTROLLER_LOG);
    List<SimNode> others = cluster.nodes().stream().filter(it -> it != behind).toList();
    SimNode swapped = others.getFirst();
    SimDisk disk = swapped.machine().disk();
    swapped.machine().losePower();
    SimDisk.Backup old = disk.unmount();
    swapped.start();
    world.runFor(10 * SECOND);
    cluster.awaitWhole();
    behind.machine().kill();
    world.runFor(5 * SECOND);
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT);
    others.forEach(node -> node.machine().losePower());
    others.getLast().machine().disk().wipe();
    SimDisk.Backup own = disk.unmount();
    disk.restore(old);
    cluster.nodes().forEach(SimNode::start);
    world.runFor(20 * SECOND);
    swapped.machine().kill();
    disk.restore(own);
    world.network().isolate(swapped.machine());
    swapped.start();
    world.runFor(11 * SECOND);
    Trap asEmpty =
        cluster
            .aim()
            .atPeerFrame(it -> it.from() == swapped.machine() && namesNoHistory(it.bytes()));

    disk.syncTime(200 * MILLISECOND);
    // Its directory would bring the others up to date, if it came before it was fenced.
    Trap updates =
        cluster
            .aim()
            .atPeerFrame(
                it ->
                    it.from() == swapped.machine()
                        && decode(it.bytes()) instanceof PeerMessage.Update)
            .always()
            .drop();
    world.network().heal();
    world.runFor(5 * SECOND);
    updates.disarm();
    disk.syncTime(MILLISECOND);

    assertThat(swapped.timesFenced()).isGreaterThan(1);
    assertThat(asEmpty.hasSprung()).isFalse();
    cluster.awaitWhole();
  }

  private static boolean namesNoHistory(byte[] frame) {
    return decode(frame) instanceof PeerMessage.Introduce it && it.point().version() == 0;
  }

  private static PeerMessage decode(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame);
    } catch (MalformedException greeting) {
      return null;
    }
  }
}
