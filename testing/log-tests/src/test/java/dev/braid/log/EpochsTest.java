package dev.braid.log;

import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.replica.Outage;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk counts as lost once another has taken part in its place, and in no other case. */
class EpochsTest {
  private final Cluster cluster = new Cluster(ROOMY);
  private final Node leader = cluster.node(1);
  private final Node swapped = cluster.node(2);
  private final Node behind = cluster.node(3);

  @ParameterizedTest(name = "its successor began as a copy: {0}")
  @ValueSource(booleans = {false, true})
  void aSupersededDiskDoesNotClearAWipedOne(boolean copy) {
    SimDisk.Backup old = supersede(copy);
    leader.machine.kill();
    leader.disk.wipe();
    SimDisk.Backup successor = swap(old);
    cluster.heal();
    leader.start();
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.leader()).isEmpty();

    swap(successor);
    cluster.write(1);
    cluster.awaitAgreement();
  }

  /** A copy has asked both witnesses, and the controller has recorded the original's epoch. */
  @Test
  void eachReplicaIsAWitnessToOnlyOneOfTwoDisksWithOneCount() {
    swapped.machine.kill();
    long original = Epochs.above(swapped.epoch(), new Random(1));
    long copy = Epochs.above(swapped.epoch(), new Random(2));
    var bond = new Arbitration.Bond(behind.id, leader.id, 0);
    var pledge =
        new Arbitration.Pledge(swapped.id, bond, LogMessage.Testimony.ofEmpty(0, 0, List.of()));
    var recorded =
        new Arbitration(
            Cluster.LOG,
            List.of(new Epochs.Latest(swapped.id, original)),
            List.of(new Arbitration.Slot(swapped.id, 0, Optional.of(pledge))));

    for (Node witness : List.of(leader, behind)) {
      cluster.deliver(new Cluster.Letter(swapped, witness, copy, new LogMessage.Inquire(1)));
      witness.run(() -> witness.replica.arbitrate(recorded, new Outage(List.of(), true)));
    }
    cluster.world.runFor(SECOND);

    assertThat(leader.recordOf(swapped)).isEqualTo(copy);
    assertThat(behind.recordOf(swapped)).isEqualTo(copy);
  }

  @Test
  void nobodyMayVouchForASupersededDisk() {
    SimDisk.Backup old = supersede(false);
    leader.machine.kill();
    swap(old);
    swapped.run(swapped.replica::vouch); // Before it has heard that it is superseded.
    cluster.heal();
    cluster.world.runFor(5 * SECOND);
    swapped.run(swapped.replica::vouch);
    cluster.world.runFor(5 * SECOND);
    assertThat(cluster.leader()).isEmpty();

    leader.start();
    cluster.write(1);
    cluster.awaitAgreement();
  }

  @ParameterizedTest(name = "the third replica is {0}")
  @ValueSource(strings = {"in sync", "behind"})
  void aLogOutlivesALossWhileAnOldDiskCatchesUp(String third) {
    SimDisk.Backup old = supersede(false);
    if (third.equals("in sync")) {
      cluster.heal();
      cluster.awaitAgreement();
    }
    cluster.lose = letter -> letter.message() instanceof LogMessage.Append;
    SimDisk.Backup successor = swap(old);
    cluster.world.runUntil(() -> swapped.role() == Role.CATCHING_UP, 10 * SECOND);
    assertThat(swapped.role() == Role.CATCHING_UP || third.equals("behind")).as("joined").isTrue();
    leader.machine.kill();
    cluster.heal();
    cluster.world.runFor(10 * SECOND);

    if (cluster.leader().isEmpty()) {
      swap(successor);
      cluster.world.runFor(SECOND);
      swapped.run(swapped.replica::vouch);
    }
    cluster.write(1);
  }

  @Test
  void theOldDiskJoinsOnceTheThirdHasCaughtUp() {
    SimDisk.Backup old = supersede(false);
    cluster.lose = letter -> letter.message() instanceof LogMessage.Append;
    swap(old);
    cluster.world.runFor(SECOND);

    cluster.heal();

    cluster.await("it has caught up", () -> swapped.role() == Role.FOLLOWER);
    leader.machine.kill();
    cluster.write(1);
  }

  /** A witness that forgot the epoch in a power cut would let the old disk pass for intact. */
  @Test
  void aWitnessSavesAnEpochBeforeItTestifies() {
    behind.disk.steadySyncTime(300 * MILLISECOND);
    swapped.machine.kill();
    swapped.start();
    cluster.await("the inquiry", () -> swapped.role() == Role.FOLLOWER);
    behind.machine.losePower();

    Recovery found = behind.read(files -> new Recovery(Cluster.LOG, behind.id.node(), files));
    assertThat(found.epochs()).contains(new Epochs.Latest(swapped.id, swapped.epoch()));
  }

  @Test
  void powerCutsAtAnyMomentOfARestartSupersedeNobody() {
    for (long nanos = 0; nanos < 15 * MILLISECOND; nanos += MILLISECOND / 10) {
      cluster.nodes.forEach(node -> node.machine.losePower());
      cluster.nodes.forEach(Node::start);
      cluster.world.runFor(nanos);
    }
    cluster.write(1);
    assertThat(cluster.nodes).allMatch(node -> node.count("log.superseded") == 0);
  }

  @Test
  void foldersFromBeforeEpochsOpen() {
    cluster.nodes.forEach(node -> node.machine.kill());
    cluster.world.runFor(SECOND); // Messages that are on their way carry epochs.
    cluster.nodes.forEach(node -> node.tamper(folder -> folder.delete(Recovery.SavedEpochs.FILE)));
    cluster.nodes.forEach(Node::start);
    cluster.write(1);
    cluster.awaitAgreement();
  }

  /** Leaves entries on the leader and a second disk alone, and returns the first disk. */
  private SimDisk.Backup supersede(boolean copy) {
    swapped.machine.kill();
    SimDisk.Backup old = copy ? swapped.disk.backUp() : swapped.disk.unmount();
    swapped.start();
    cluster.await("it has caught up", () -> swapped.role() == Role.FOLLOWER);
    cluster.isolate(behind);
    cluster.write(20);
    return old;
  }

  private SimDisk.Backup swap(SimDisk.Backup in) {
    swapped.machine.kill();
    SimDisk.Backup out = swapped.disk.unmount();
    swapped.disk.restore(in);
    swapped.start();
    return out;
  }
}
