package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lane knows when it last saved a copy. */
class CopyTimesTest {
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(128 << 10, 32_768, 64 << 10, 4 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final SimAdmin admin = cluster.admin();

  @Test
  void theTimeIsThatOfTheCopyAndOutlastsItsSegment() {
    long lane = restoring("payments");
    assertThat(dateOf(lane)).isZero();
    copy(lane, 0);
    long millis = dateOf(lane);
    LaneExtent found =
        admin
            .call(new Operation.LocateTimes(lane, millis, millis + 1), Result.Extent.class)
            .extent();
    assertThat(List.of(found.from(), found.to())).containsExactly(0L, 1L);

    long filler = 0;
    for (int i = 0; filler == 0 || Ids.logOf(filler) != Ids.logOf(lane); i++) {
      filler = restoring("filler" + i);
    }
    for (int offset = 0; offset < 60; offset++) {
      copy(filler, offset);
    }
    cluster.world().runFor(10 * SECOND);
    cluster.nodes().forEach(node -> node.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    assertThat(dateOf(lane)).isEqualTo(millis);
  }

  @Test
  void aLaneWithNoCopyHasTheTimeAtWhichItsRestoreEnded() {
    long lane = restoring("payments");
    long other = restoring("other");
    copy(other, 0);
    int topic = admin.openLanes("payments" + TopicInfo.RESTORING).getFirst().topic();
    admin.call(new Operation.FinishRestore("payments", topic), Result.Done.class);
    cluster.world().runFor(2 * SECOND);
    long millis = dateOf(lane);
    assertThat(millis).isGreaterThanOrEqualTo(dateOf(other));

    admin.call(new Operation.AlterTopic("payments", TopicSettings.DEFAULT), Result.Done.class);
    assertThat(dateOf(lane)).isEqualTo(millis);
  }

  private long restoring(String topic) {
    admin.createTopic(topic + TopicInfo.RESTORING, 1, BY_HAND);
    cluster.world().runFor(2 * SECOND);
    return admin.openLanes(topic + TopicInfo.RESTORING).getFirst().id();
  }

  private void copy(long lane, int offset) {
    byte[] record = Records.encode(1, offset, 0, Message.of("shop", "order", new byte[10_000]));
    admin.call(new Operation.ImportRecords(lane, offset, List.of(record)), Result.Messages.class);
  }

  private long dateOf(long lane) {
    return admin.call(new Operation.DateCopies(lane), Result.LastCopy.class).millis();
  }
}
