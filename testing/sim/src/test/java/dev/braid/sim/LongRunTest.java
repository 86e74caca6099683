package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What happens only once a cluster has outlived its retention. All settings are the defaults. */
class LongRunTest {
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);

  /** If a trim closed a segment, that would later cause another trim. */
  @Test
  void segmentsDoNotMultiplyUnderSteadyTraffic() {
    int minutes = 10;
    SimCluster cluster = SimCluster.start(1);
    cluster.admin().createTopic("orders", 100, FIXED.withRetention(Duration.ofMinutes(minutes)));
    SimProducer producer = cluster.producer("orders");
    Random random = new Random(1);
    List<Integer> segments = new ArrayList<>();
    for (int period = 1; period <= 8; period++) {
      for (int i = 0; i < minutes * 60 * 200; i++) {
        producer.send("m" + random.nextInt(1_000_000), "");
        cluster.world().runFor(5 * MILLISECOND);
      }
      segments.add(checkpointOf(cluster.nodes().getFirst()).segments().size());
    }
    assertThat(segments.getLast()).as("%s", segments).isLessThan(3 * segments.getFirst());
  }

  @Test
  void aTrickleInOneTopicDoesNotKeepTheFloodOfAnother() {
    SimCluster cluster = SimCluster.start(1);
    TopicSettings brief = FIXED.withRetention(Duration.ofSeconds(10)).withRetentionBytes(10 << 20);
    cluster.admin().createTopic("clicks", 1, brief);
    cluster.admin().createTopic("audit", 1, FIXED);
    SimProducer clicks = cluster.producer("clicks");
    SimProducer audit = cluster.producer("audit");
    for (int second = 0; second < 300; second++) {
      audit.send("a", "");
      for (int i = 0; i < 10; i++) {
        clicks.send("c", "", 100_000);
        cluster.world().runFor(100 * MILLISECOND);
      }
    }
    SimDisk disk = cluster.nodes().getFirst().machine().disk();
    cluster.world().runFor(120 * SECOND);
    assertThat(disk.usedBytes())
        .as("bytes on disk, two minutes after the last click")
        .isLessThan(1 << 20);
    assertThat(cluster.admin().read(cluster.admin().openLanes("audit").getFirst().id()))
        .hasSize(300);
  }

  static Checkpoint checkpointOf(SimNode node) {
    SimDisk disk = node.machine().disk();
    String folder =
        disk.folders().stream().filter(it -> it.startsWith("log-1-")).findAny().orElseThrow();
    Files files = (Files) disk.open(folder);
    return files.readAll(Checkpoint.FILE).flatMap(Checkpoint::decode).orElseThrow();
  }
}
