package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every disk is full, and a topic with three tenths of the bytes is deleted. It shares its segments
 * with another.
 *
 * <p>A rewrite must then borrow from the reserve for all that its segment retains. The control has
 * the default ratio, a reserve of four segments.
 */
class LargeSegmentsOnFullDisksTest {
  private static final int SEGMENT = 2 << 20;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);

  private SimCluster cluster;
  private World world;

  @ParameterizedTest(name = "a reserve of {0} segments")
  @ValueSource(ints = {4, 2, 1})
  void deletingATopicMakesRoomOnFullDisks(int reserveSegments) {
    long reserve = (long) reserveSegments * SEGMENT;
    start(reserve);
    write(1_000);
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(reserve - 10_000));
    world.runFor(SECOND);
    long used = cluster.nodes().getFirst().machine().disk().usedBytes();

    delete("clicks");
    world.runFor(300 * SECOND);

    assertThat(cluster.nodes().getFirst().machine().disk().usedBytes())
        .as("bytes in use, of %d before the delete", used)
        .isLessThan(used * 8 / 10);
  }

  private void start(long reserve) {
    cluster =
        SimCluster.start(
            3,
            new LogSettings(SEGMENT, 32_768, 64 << 10, 4 << 20, 4 << 20, false),
            new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, reserve));
    world = cluster.world();
    cluster.admin().createTopic("orders", 6, FIXED);
    cluster.admin().createTopic("clicks", 6, FIXED);
  }

  /** Three tenths of it is clicks. */
  private void write(int count) {
    SimProducer orders = cluster.producer("orders");
    SimProducer clicks = cluster.producer("clicks");
    for (int i = 0; i < count; i++) {
      orders.send("o" + i, "", 14_000);
      clicks.send("c" + i, "", 6_000);
      world.runFor(10 * MILLISECOND);
    }
    cluster.await("all are answered", () -> cluster.history().pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
  }

  private void delete(String topic) {
    cluster.admin().call(new Operation.DeleteTopic(topic), Result.Done.class);
  }
}
