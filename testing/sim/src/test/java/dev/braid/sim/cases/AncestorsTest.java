package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.LaneExtent.Earlier;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lane knows, for each position, the nearest ancestor that had messages. */
class AncestorsTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();

  @Test
  void anEmptyLanePassesOnOnlyItsOwnPositions() {
    admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer("pay");
    LaneInfo root = send(producer);
    admin.split(root.id(), 2);
    LaneInfo used = send(producer);
    Range rest =
        admin.openLanes("pay").stream()
            .filter(it -> it.id() != used.id())
            .findAny()
            .orElseThrow()
            .range();

    for (int round = 0; round < 3; round++) {
      LaneInfo merged = admin.merge(admin.openLanes("pay"));
      cluster.world().runFor(2 * SECOND);
      assertThat(ancestorsOf(merged))
          .allMatch(it -> it.stamp() != HistoryStamp.UNKNOWN)
          .map(it -> new Earlier(it.lane(), it.range(), it.end()))
          .containsExactlyInAnyOrder(
              new Earlier(used.id(), used.range(), 1), new Earlier(root.id(), rest, 1));
      admin.split(merged.id(), 3 + round);
      cluster.world().runFor(2 * SECOND);
    }
  }

  private LaneInfo send(SimProducer producer) {
    producer.send("shop", "order");
    cluster.world().runFor(3 * SECOND);
    return admin.laneOf("pay", "shop", "order");
  }

  private List<Earlier> ancestorsOf(LaneInfo lane) {
    var answer = admin.call(new Operation.LocateTimes(lane.id(), 0, 0), Result.Extent.class);
    return answer.extent().earlier().orElseThrow();
  }
}
