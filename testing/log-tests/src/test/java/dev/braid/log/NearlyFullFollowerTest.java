package dev.braid.log;

import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NearlyFullFollowerTest {
  private static final int RESERVE = 100_000;

  @Test
  void catchingUpTakesLittleOfItsReserve() {
    Cluster cluster = new Cluster(ROOMY);
    Node follower = cluster.node(3);
    follower.replica.setReserveBytes(RESERVE);
    follower.disk.leaveFree(RESERVE + 1_000);
    cluster.isolate(follower);
    cluster.write(2_000);
    cluster.heal();
    cluster.world.runFor(10 * SECOND);

    assertThat(follower.disk.freeBytes()).isBetween(RESERVE * 3L / 4, 1L * RESERVE);
  }
}
