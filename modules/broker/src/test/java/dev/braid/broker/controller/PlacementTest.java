package dev.braid.broker.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Nodes 4 and 5 are lost. Log 1 is being moved to node 3, the only node that log 2 can use. */
class PlacementTest {
  private static final Set<Integer> LOST = Set.of(4, 5);

  private final ClusterMetadata metadata = new ClusterMetadata();

  PlacementTest() {
    metadata.apply(new Change.Founded(1, 3, 5));
    for (int id = 1; id <= 5; id++) {
      NodeInfo info = new NodeInfo(id, new Address("n" + id, 7000), "z", "m" + id);
      metadata.apply(new Change.NodeChanged(new NodeStatus(info, !LOST.contains(id), false)));
    }
    form(1, replicasOn(1, 4, 5));
    form(2, replicasOn(1, 2, 4));
    metadata.apply(new Change.LogPlaced(1, replicasOn(1, 4, 3)));
  }

  @Test
  void aNodeFillsOneReplicaAtATime() {
    assertThat(
            new Placement(
                    metadata, 0, Absences.Verdict.ofLost(LOST), Set.of(), new StalledRepairs())
                .decide())
        .isEmpty();
  }

  @Test
  void aLogWithNoLeaderHoldsUpNoOtherRepair() {
    new Placement(metadata, 0, Absences.Verdict.ofLost(LOST), Set.of(1), new StalledRepairs())
        .decide()
        .forEach(metadata::apply);

    assertThat(metadata.log(2).orElseThrow().wanted())
        .extracting(ReplicaId::node)
        .containsExactly(1, 2, 3);
  }

  private void form(int log, List<ReplicaId> voters) {
    metadata.apply(new Change.LogPlaced(log, voters));
    metadata.apply(new Change.LogLed(log, 1, 1, 0, voters));
  }

  private static List<ReplicaId> replicasOn(int... nodes) {
    return Arrays.stream(nodes).mapToObj(node -> new ReplicaId(node, 1)).toList();
  }
}
