package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Kubernetes evicts a node if all the others pass {@code /ready}. */
class DependableNodeTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final SimNode sick = cluster.nodes().get(1);
  private final SimDisk disk = sick.machine().disk();

  @BeforeEach
  void awaitAll() {
    cluster.await("all are dependable", () -> dependable() == 3);
  }

  @Test
  void aNodeIsNotWhileItsDiskIsFull() {
    disk.leaveFree(1 << 20);
    cluster.world().runFor(5 * SECOND);
    assertOnlyTheSickOneFails();
    disk.leaveFree(SimDisk.PLENTY);
    awaitAll();
  }

  @Test
  void aNodeIsNotWhileItsDiskHangs() {
    disk.stall(10 * SECOND);
    cluster.world().runFor(4 * SECOND);
    assertOnlyTheSickOneFails();
    awaitAll();
  }

  private void assertOnlyTheSickOneFails() {
    assertThat(sick.broker().isDependable()).isFalse();
    assertThat(dependable()).isEqualTo(2);
  }

  private long dependable() {
    return cluster.nodes().stream().filter(it -> it.broker().isDependable()).count();
  }
}
