package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One topic's commands neither fill the disks nor hold up another's retention. */
class BusyCatalogTest {
  private static final int SEGMENT = 256 << 10;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);

  private final SimCluster cluster =
      SimCluster.start(
          3, new LogSettings(SEGMENT, 32_768, 4 << 20, 100 << 20, 4 << 20, false), Tuning.DEFAULT);
  private final SimAdmin admin = cluster.admin();
  private int alters;

  @Test
  void aFewMessagesDoNotKeepTheCommandsAroundThem() {
    admin.createTopic("payments", 3, FIXED);
    admin.createTopic("other", 1, FIXED);
    for (int i = 0; i < 40; i++) {
      admin.call(new Operation.EnsureGroup("other", "g".repeat(190) + i, GroupSettings.DEFAULT));
    }
    SimProducer producer = cluster.producer("payments");
    for (int i = 0; i < 400; i++) {
      producer.send("merchant" + i, "order");
      admin.call(alter("other"), Result.Done.class);
    }
    cluster.world().runFor(10 * SECOND);

    assertThat(cluster.nodes().getFirst().machine().disk().usedBytes()).isLessThan(10L * SEGMENT);
    assertThat(cluster.readAll()).hasSize(400);
  }

  @Test
  void retentionGoesOnWhileOtherTopicsChange() {
    admin.createTopic("events", 1, FIXED.withRetention(Duration.ofSeconds(2)));
    LaneInfo lane = admin.openLanes("events").getFirst();
    SimProducer producer = cluster.producer("events");
    for (int i = 0; i < 8; i++) {
      admin.createTopic("other" + i, 1, FIXED);
    }
    cluster.world().network().latency(20 * MILLISECOND);
    producer.send("merchant", "order");
    for (int i = 0; i < 500; i++) {
      admin.start(alter("other" + i % 8), _ -> {});
      cluster.world().runFor(20 * MILLISECOND);
    }
    assertThat(admin.read(lane.id())).isEmpty();
  }

  private Operation alter(String topic) {
    return new Operation.AlterTopic(topic, FIXED.withQuotaBytes(++alters));
  }
}
