package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log that loses a founder is founded afresh, and the first attempt may outlive that. */
class RefoundingTest {
  private static final int LOG = 4;

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private final List<Machine> first = cluster.nodes().stream().map(SimNode::machine).toList();

  @Test
  void aNewFounderWithAnOldDirectoryDoesNotCopyTheFirstAttempt() {
    Machine lost = loseTheOnlyFounderThatHasTheLog();
    SimNode restarted = killANewFounder();
    world.network().heal();
    world
        .network()
        .partition(
            List.of(lost, restarted.machine()),
            first.stream().filter(it -> it != restarted.machine()).toList());
    restarted.start();
    world.runFor(SECOND);
    assertThat(restarted.broker().view().log(LOG).orElseThrow().voters())
        .anyMatch(founder -> founder.node() == cluster.nodeOn(lost).id());

    world.network().heal();
    cluster.awaitWhole();
  }

  /** Seed 601. What is left of the first attempt inquires of the founders of the second. */
  @Test
  void aReplicaLeftFromTheFirstAttemptIsNotAskedToTestify() {
    Machine lost = loseTheOnlyFounderThatHasTheLog();
    SimNode awaited = killANewFounder();
    lost.kill();
    world.network().heal();
    cluster.nodeOn(lost).start();
    world.runFor(2 * SECOND);

    awaited.start();
    cluster.awaitWhole();
  }

  /** Seed 759. A founder that had yet to copy the log must not count as a second lost disk. */
  @Test
  void aSlowFounderAndAWipedOneDoNotStopTheLog() {
    SimNode added = cluster.addNode();
    Trap testimonies =
        cluster
            .aim()
            .atPeerFrame(frame -> frame.to() == added.machine() && isTestimony(frame.bytes()))
            .always()
            .drop();
    world.runFor(5 * SECOND);
    SimNode wiped =
        cluster
            .nodes()
            .get(added.broker().view().log(LOG).orElseThrow().voters().getLast().node() - 1);
    wiped.machine().kill();
    wiped.machine().disk().wipe();
    wiped.start();
    world.runFor(2 * SECOND);
    testimonies.disarm();
    cluster.awaitWhole();
  }

  /** It has its new folder, and has yet to save the directory. */
  private SimNode killANewFounder() {
    List<Machine> founders = new ArrayList<>();
    cluster
        .aim()
        .atLogLine(
            "log " + LOG + ": this node's replica has been",
            machine -> {
              founders.add(machine);
              world.after(0, machine::kill);
            });
    cluster.await("it is founded afresh", () -> !founders.isEmpty() && !founders.getFirst().isUp());
    return cluster.nodeOn(founders.getFirst());
  }

  private Machine loseTheOnlyFounderThatHasTheLog() {
    SimNode added = cluster.addNode();
    Trap testimonies =
        cluster
            .aim()
            .atPeerFrame(frame -> frame.from() == added.machine() && isTestimony(frame.bytes()))
            .always()
            .drop();
    cluster.await(
        "it has the log",
        () ->
            added.broker().report().replicas().stream()
                .anyMatch(it -> it.log() == LOG && it.detail().startsWith("has the new log")));
    world.network().isolate(added.machine());
    testimonies.disarm();
    return added.machine();
  }

  private static boolean isTestimony(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame) instanceof PeerMessage.OfLog it
          && it.message() instanceof LogMessage.Testimony;
    } catch (MalformedException greeting) {
      return false;
    }
  }
}
