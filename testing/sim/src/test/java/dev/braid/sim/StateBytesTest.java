package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.LaneCount;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import org.junit.jupiter.api.Test;

/** Buffers get what committed state leaves, so followers must count that state too. */
class StateBytesTest {
  @Test
  void everyReplicaCountsItsLanesAndCursorsWhileItHasThem() {
    SimCluster cluster = SimCluster.start(3);
    cluster.admin().createTopic("orders", 300, TopicSettings.DEFAULT);
    cluster.group("orders", "ledger");
    cluster.world().runFor(2 * SECOND);
    long lanes = new LaneCount(300, 300).heapBytes();
    assertThat(cluster.nodes()).allMatch(it -> it.broker().stateBytes() >= lanes);

    cluster.admin().call(new Operation.DeleteTopic("orders"));
    cluster.world().runFor(2 * SECOND);
    assertThat(cluster.nodes()).allMatch(it -> it.broker().stateBytes() < lanes / 10);
  }
}
