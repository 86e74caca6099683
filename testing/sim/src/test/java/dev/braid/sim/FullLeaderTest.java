package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.TopicSettings;
import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stopped group has filled every disk, and only its reading can free them. */
class FullLeaderTest {
  private static final String TOPIC = "orders";
  private static final long MIB = 1 << 20;
  private static final Tuning TUNING =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, 8 * MIB);
  private static final LogSettings LOG =
      new LogSettings(1 << 19, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(3, LOG, TUNING);
  private final World world = cluster.world();

  /** The first disk may have filled sooner. Its replicas then rejoin without their old segments. */
  @ParameterizedTest(name = "the first disk has {0} MiB, and the others 24")
  @ValueSource(ints = {24, 12})
  void theGroupDrainsAfterTheOtherNodesHaveRestarted(int firstMib) {
    List<SimNode> nodes = cluster.nodes();
    nodes.forEach(node -> node.machine().disk().leaveFree(24 * MIB));
    nodes.getFirst().machine().disk().leaveFree(firstMib * MIB);
    SimGroup ledger = fillEveryDisk();

    for (int restart = 0; restart < 6; restart++) {
      SimNode node = nodes.get(1 + restart % 2);
      node.stop();
      world.runFor(10 * SECOND);
      node.start();
      world.runFor(10 * SECOND);
    }
    cluster.worker(ledger);
    world.runFor(120 * SECOND);

    assertThat(nodes)
        .extracting(node -> node.machine().disk().freeBytes())
        .as("free bytes, with " + nodes.getFirst().broker().report().replicas())
        .allMatch(bytes -> bytes > 10 * MIB);
    cluster.finish();
  }

  private SimGroup fillEveryDisk() {
    TopicSettings brief =
        TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(10));
    cluster.admin().createTopic(TOPIC, 3, brief);
    SimGroup ledger = cluster.group(TOPIC, "ledger");
    SimProducer producer = cluster.producer(TOPIC);
    for (int i = 0; i < 1_000; i++) {
      producer.send("m" + i, "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    world.runFor(70 * SECOND);
    assertThat(cluster.history().sends()).anyMatch(sent -> !sent.isSaved());
    return ledger;
  }
}
