package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client that may write to one topic, which has a quota, sends appends whose sequence numbers are
 * out of order. Another topic has a trickle in the same log.
 *
 * <p>They are written on every replica, and only {@code Lanes.apply} refuses them. So they are in
 * no run, and must still count against the quota, and leave the disks.
 *
 * <p>The control sends the same appends in order, and is stopped by the quota.
 */
class RefusedAppendsFillDisksTest {
  private static final long MIB = 1 << 20;
  private static final long QUOTA = 5 * MIB;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(2 << 20, 32_768, 64 << 10, 100 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final SimDisk disk = cluster.nodes().getFirst().machine().disk();
  private SimProducer orders;

  @ParameterizedTest(name = "in order: {0}")
  @ValueSource(booleans = {true, false})
  void aTopicTakesNoMoreThanItsQuota(boolean inOrder) {
    flood(inOrder);
    world.runFor(120 * SECOND);

    assertThat(disk.usedBytes()).isLessThan(2 * QUOTA);
  }

  @ParameterizedTest(name = "in order: {0}")
  @ValueSource(booleans = {true, false})
  void deletingThatTopicLetsOthersWrite(boolean inOrder) {
    flood(inOrder);
    cluster.admin().call(new Operation.DeleteTopic("guest"), Result.Done.class);
    world.runFor(600 * SECOND);

    Sent later = orders.send("merchant", "order");
    world.runFor(70 * SECOND);
    assertThat(later.answer())
        .as("with %d bytes in use", disk.usedBytes())
        .isEqualTo(Sent.Answer.SAVED);
  }

  /** 4 MB a second for 15 s, at disks that have 50 MiB beyond their reserve. */
  private void flood(boolean inOrder) {
    long room = Tuning.DEFAULT.diskReserveBytes() + 50 * MIB;
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(room));
    cluster.admin().createTopic("orders", 3, FIXED);
    cluster.admin().createTopic("guest", 1, FIXED.withQuotaBytes(QUOTA));
    orders = cluster.producer("orders");
    LaneInfo lane = cluster.admin().openLanes("guest").getFirst();
    Host guest = cluster.client("guest").boot();
    Connection connection =
        guest.network().connect(cluster.leaderOf(lane.log()).machine().address(), new Deaf());
    connection.send(Request.CODEC.encode(new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, "")));
    world.runFor(2 * SECOND);

    for (int i = 0; i < 300; i++) {
      byte[] record = Records.encode(new MessageId(7, i), Message.of("k", "", new byte[200_000]));
      long sequence = inOrder ? i : i + 1;
      connection.send(
          Request.CODEC.encode(
              Request.Appends.of(
                  lane.topic(), lane.id(), sequence, i, 0, world.wallMillis(), 0, false, record)));
      for (int key = 0; key < 3; key++) {
        orders.send("m" + (3 * i + key), "");
      }
      world.runFor(50 * MILLISECOND);
    }
  }

  private static final class Deaf implements Connection.Listener {
    @Override
    public void onFrame(Connection connection, byte[] frame) {}

    @Override
    public void onClosed(Connection connection) {}
  }
}
