package dev.braid.broker.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LaneCount;
import dev.braid.broker.cluster.Tenant;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve nodes in three zones, each with a log. */
class CapacityTest {
  private final ClusterMetadata metadata = new ClusterMetadata();

  CapacityTest() {
    metadata.apply(new Change.Founded(1, 3, 12));
    for (int id = 1; id <= 12; id++) {
      NodeInfo info = new NodeInfo(id, new Address("n" + id, 7000), "z" + id % 3, "m" + id);
      metadata.apply(new Change.NodeChanged(new NodeStatus(info, true, false)));
      List<ReplicaId> voters =
          IntStream.range(id, id + 3).mapToObj(it -> new ReplicaId(it % 12 + 1, 1)).toList();
      metadata.apply(new Change.LogPlaced(id, voters));
      metadata.apply(new Change.LogLed(id, voters.getFirst().node(), 1, 0, voters));
    }
  }

  @Test
  void aZonesLastNodeHoldsEveryLog() {
    List.of(4, 7, 10).forEach(node -> perform(new Operation.DrainNode(node, true)));

    assertThat(LaneCount.capacityOf(metadata).lanes()).isEqualTo(24_000);
  }

  @Test
  void theLastNodeOfALostZoneHoldsNone() {
    List.of(4, 7, 10, 1).forEach(node -> perform(new Operation.DrainNode(node, true)));
    LaneCount inTwoZones = LaneCount.capacityOf(metadata);
    NodeInfo last = new NodeInfo(13, new Address("n13", 7000), "z1", "m13");
    metadata.apply(new Change.NodeChanged(new NodeStatus(last, false, false)));

    assertThat(LaneCount.capacityOf(metadata)).isEqualTo(inTwoZones);
  }

  @Test
  void aDrainThatWouldOverfillTheHeapsIsRefusedUnlessItsNodeIsDown() {
    perform(new Operation.CreateTopic("first", 20_000, TopicSettings.DEFAULT));
    perform(new Operation.CreateTopic("second", 20_000, TopicSettings.DEFAULT));
    for (int node : List.of(4, 7)) {
      assertThat(perform(new Operation.DrainNode(node, true))).isEqualTo(new Result.Done());
    }

    assertThat(perform(new Operation.DrainNode(10, true))).asString().contains("would not hold");

    NodeInfo last = metadata.node(10).orElseThrow().info();
    metadata.apply(new Change.NodeChanged(new NodeStatus(last, false, false)));
    assertThat(perform(new Operation.DrainNode(10, true))).isEqualTo(new Result.Done());
  }

  private Result perform(Operation operation) {
    var decision =
        new Decisions(metadata, OptionalLong.empty(), Tenant.UNLIMITED, 0).decide(operation);
    decision.changes().forEach(metadata::apply);
    return decision.result();
  }
}
