package dev.braid.broker.controller;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Address;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeStatus;
import org.junit.jupiter.api.Test;

class LivenessTest {
  @Test
  void onlySilenceWhileTheControllerRunsCountsAgainstANode() {
    NodeInfo node = new NodeInfo(2, Address.parse("b:1"), "b", "b");
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(new MetadataChange.NodeChanged(new NodeStatus(node, true, false)));
    Liveness liveness = new Liveness(metadata, 0);

    long woken = 60 * SECOND;
    for (long now = woken; now < woken + 2 * SECOND; now += 200 * MILLISECOND) {
      assertThat(liveness.changes(now)).isEmpty();
    }
    assertThat(liveness.changes(woken + 2 * SECOND))
        .containsExactly(new MetadataChange.NodeChanged(new NodeStatus(node, false, false)));
  }
}
