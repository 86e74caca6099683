package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.LongRunTest.checkpointOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import org.junit.jupiter.api.Test;

/** Lanes with runs in hundreds of segments, of which the heap knows only a few. */
class ManySegmentsTest {
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings TINY =
      new LogSettings(16 << 10, 32_768, 16 << 10, 100 << 20, 1, false);

  private final SimCluster cluster = SimCluster.start(1, TINY, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final SimNode node = cluster.nodes().getFirst();

  @Test
  void theStateDoesNotGrowWithTheSegmentsAndAllOfThemCanBeRead() {
    cluster.admin().createTopic("orders", 50, FIXED);
    SimProducer producer = cluster.producer("orders");
    write(producer, 3_000);
    int early = checkpointOf(node).state().length;
    write(producer, 57_000);

    assertThat(checkpointOf(node).segments()).hasSizeGreaterThan(300);
    assertThat(checkpointOf(node).state().length)
        .as("after 20 times the data")
        .isLessThan(2 * early);
    node.machine().losePower();
    node.start();
    cluster.worker(cluster.group("orders", "ledger"));
    cluster.finish();
  }

  @Test
  void aGroupThatStartsAtATimeDoesNotReadWhatCameBefore() {
    cluster.admin().createTopic("orders", 1, FIXED);
    SimProducer producer = cluster.producer("orders");
    write(producer, 30_000);
    world.runFor(5 * SECOND);
    long start = world.wallMillis();
    long startNanos = world.now();
    world.runFor(5 * SECOND);
    write(producer, 1_000);

    long before = node.machine().disk().bytesRead();
    SimGroup group = cluster.group("orders", "ledger", new GroupSettings(start, true));
    group.owedSince(startNanos);
    cluster.worker(group);
    cluster.await("it catches up", group::hasCaughtUp);
    assertThat(group.handled()).hasSize(1_000);
    assertThat(node.machine().disk().bytesRead() - before).isLessThan(200 << 10);
  }

  @Test
  void aSmallerSizeLimitTakesEffectInSeconds() {
    cluster.admin().createTopic("orders", 5, FIXED);
    write(cluster.producer("orders"), 40_000);
    cluster.admin().call(new Operation.AlterTopic("orders", FIXED.withRetentionBytes(200 << 10)));
    world.runFor(10 * SECOND);

    assertThat(node.machine().disk().usedBytes()).isBetween(180L << 10, 450L << 10);
  }

  private void write(SimProducer producer, int messages) {
    for (int i = 0; i < messages; i++) {
      producer.send("m" + i, "", 60);
      world.runFor(MILLISECOND / 4);
    }
    cluster.await("all are answered", () -> producer.pending() == 0);
  }
}
