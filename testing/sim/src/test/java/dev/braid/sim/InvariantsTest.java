package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No known fault breaks these invariants, so the tests reach into a node, as a bug would. */
class InvariantsTest {
  private final SimCluster cluster =
      SimCluster.start(
          3,
          new LogSettings(64 << 10, 32_768, 64 << 10, 100 << 20, 4 << 20, false),
          Tuning.DEFAULT);
  private LaneInfo lane;
  private SimGroup group;

  @BeforeEach
  void createAGroup() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    lane = cluster.admin().openLanes("orders").getFirst();
    group = cluster.group("orders", "ledger");
    cluster.world().runFor(SECOND);
  }

  @Test
  void replicasThatDifferSaySoAtTheirNextCheckpoint() {
    fillASegment();
    assertThat(cluster.nodes()).allMatch(it -> it.broker().report().notices().isEmpty());
    SimNode follower = cluster.nodes().get(cluster.leaderOf(lane.log()).id() % 3);

    partOfItsLog(follower, "lanes", Lanes.class).get(lane.id()).cursors().clear();
    fillASegment();

    for (SimNode node : cluster.nodes()) {
      assertThat(node.broker().report().notices())
          .hasSize(node == follower ? 2 : 1)
          .allMatch(it -> it.isProblem() && it.text().contains("have different lanes"));
    }
  }

  @Test
  void aLeaderStopsRatherThanMoveACursorPastItsLanesEnd() {
    SimNode leader = cluster.leaderOf(lane.log());
    List<Throwable> panics = new ArrayList<>();
    leader.machine().onPanic(panics::add);
    LeaderContext context = partOfItsLog(leader, "leader.context", LeaderContext.class);
    Cursor cursor = context.lanes().get(lane.id()).cursors().iterator().next();

    context
        .proposals()
        .add(new Command.Advance(lane.id(), cursor.group(), cursor.slices().getFirst().grant(), 1));
    cluster.world().runFor(SECOND);

    assertThat(panics).singleElement().asString().contains("no cursor passes its lane's end");
    fillASegment();
    cluster.worker(group);
    cluster.finish();
  }

  private void fillASegment() {
    SimProducer producer = cluster.producer("orders");
    for (int i = 0; i < 10; i++) {
      cluster.await("it is saved", producer.send("merchant", "", 10_000)::isSaved);
    }
    cluster.world().runFor(SECOND);
  }

  private <T> T partOfItsLog(SimNode node, String field, Class<T> type) {
    FieldSupport fields = FieldSupport.extraction();
    Map<?, ?> logs = fields.fieldValue("logs.own.loop.logs.byLog", Map.class, node.broker());
    return fields.fieldValue("lanes." + field, type, logs.get(lane.log()));
  }
}
