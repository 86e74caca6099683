package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node is drained, and stopped for so long that the directory no longer lists it. */
class RetiredNodeTest {
  private final SimCluster cluster = SimCluster.start(5);
  private final SimNode node = cluster.nodes().getLast();

  @BeforeEach
  void retire() {
    drain(true);
    cluster.await("it is drained", () -> node.broker().report().replicas().isEmpty());
    node.machine().kill();
    cluster.await("it is unlisted", () -> cluster.admin().view().nodes().size() == 4);
  }

  @Test
  void itIsStillDrainedIfItRunsAgain() {
    node.start();
    cluster.world().runFor(30 * SECOND);
    assertThat(node.broker().report().replicas()).isEmpty();

    drain(false);
    cluster.await("it is in service", () -> !node.broker().report().replicas().isEmpty());
  }

  @Test
  void aNewDiskWithItsIdIsANewNode() {
    node.machine().disk().wipe();
    node.start();
    cluster.await("it is in service", () -> !node.broker().report().replicas().isEmpty());
  }

  /** Its volume may only have failed to mount, on a machine that is about to be scrapped. */
  @Test
  void aNewDiskCallsNoDrainOffWhileItIsListed() {
    node.start();
    cluster.await("it is listed", () -> cluster.admin().view().nodes().size() == 5);
    node.machine().kill();
    node.machine().disk().wipe();
    node.start();
    cluster.world().runFor(30 * SECOND);
    assertThat(node.broker().report().replicas()).isEmpty();

    drain(false);
    cluster.await("it is in service", () -> !node.broker().report().replicas().isEmpty());
  }

  private void drain(boolean draining) {
    cluster.admin().call(new Operation.DrainNode(node.id(), draining), Result.Done.class);
  }
}
