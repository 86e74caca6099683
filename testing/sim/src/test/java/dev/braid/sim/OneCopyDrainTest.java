package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import org.junit.jupiter.api.Test;

/** A cluster is founded with one node, gains two, and drains the first. */
class OneCopyDrainTest {
  @Test
  void theDrainIsRefusedAndChangesNothing() {
    SimCluster cluster = SimCluster.start(1);
    cluster.addNode();
    cluster.addNode();
    cluster.world().runFor(3 * SECOND);

    Result result = cluster.admin().call(new Operation.DrainNode(1, true));
    cluster.world().runFor(60 * SECOND);

    assertThat(result).isInstanceOf(Result.Failed.class).asString().contains("keeps one copy");
    assertThat(cluster.admin().view().logs()).allMatch(it -> it.wanted().equals(it.voters()));
  }
}
