package dev.braid.log;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.world.SimDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica rejoins and acknowledges entries unknown to the process that holds its ticket. Then its
 * backup is restored, which that process must not confirm. In each control, the holder restarts.
 */
class TicketTest {
  private final Cluster cluster = new Cluster(Cluster.ROOMY);
  private final Node restarted = cluster.node(2);
  private final Node third = cluster.node(3);

  @ParameterizedTest(name = "the holder restarts: {0}")
  @ValueSource(booleans = {false, true})
  void anEmptyDiskAnswersInTheHoldersPlace(boolean control) {
    Node holder = cluster.node(1);
    rejoinWhileAnotherDiskAnswers(holder, holder.onAnotherMachine(), control);
  }

  @ParameterizedTest(name = "the holder restarts: {0}")
  @ValueSource(booleans = {false, true})
  void aSupersededDiskAnswersInTheHoldersPlace(boolean control) {
    Node superseded = cluster.node(1);
    superseded.machine.kill();
    Node holder = superseded.onAnotherMachine();
    cluster.nodes.set(0, holder);
    holder.start();
    cluster.want(cluster.nodes);
    cluster.await("the new disk leads", holder::isServing);
    rejoinWhileAnotherDiskAnswers(holder, superseded, control);
  }

  @ParameterizedTest(name = "the holder restarts: {0}")
  @ValueSource(booleans = {false, true})
  void theHoldersMachineIsSuspendedDuringAVouch(boolean control) {
    Node holder = cluster.node(1);
    SimDisk.Backup backup = stopWithATicket();
    holder.machine.pause();
    long suspendedAt = cluster.world.now();
    cluster.isolate(holder);
    restarted.start();
    cluster.world.runFor(SECOND);
    restarted.run(restarted.replica::vouch);
    cluster.write(20);

    holder.machine.resumeAfterSuspension(cluster.world.now() - suspendedAt);
    assertThatRestoringLosesNothing(backup, holder, control);
  }

  private void rejoinWhileAnotherDiskAnswers(Node holder, Node other, boolean control) {
    SimDisk.Backup backup = stopWithATicket();
    cluster.nodes.set(0, other);
    cluster.lose =
        it ->
            it.from() == holder || (it.message() instanceof LogMessage.OfRaft && it.to() == other);
    other.start();
    restarted.start();
    cluster.write(20);

    other.machine.kill();
    cluster.nodes.set(0, holder);
    assertThatRestoringLosesNothing(backup, holder, control);
  }

  private SimDisk.Backup stopWithATicket() {
    cluster.world.runFor(SECOND);
    restarted.run(restarted.replica::prepareToStop);
    cluster.await("it has a ticket", () -> restarted.role() == Role.RECOVERING);
    cluster.world.runFor(SECOND / 10);
    restarted.machine.kill();
    return restarted.disk.backUp();
  }

  private void assertThatRestoringLosesNothing(
      SimDisk.Backup backup, Node holder, boolean control) {
    if (control) {
      holder.machine.kill();
      holder.start();
    }
    restarted.machine.kill();
    restarted.disk.restore(backup);
    cluster.isolate(third);
    restarted.start();
    long acknowledged = cluster.acknowledged;
    cluster.offer(1);
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.acknowledged).isEqualTo(acknowledged);

    cluster.heal();
    cluster.write(1);
    cluster.awaitAgreement();
  }
}
