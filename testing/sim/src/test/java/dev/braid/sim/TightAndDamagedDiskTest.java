package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node returns to a full disk that holds a deleted topic, and its peers have merged its segments
 * with later ones, as in {@link TightDiskTest}. One index file of each of its logs is damaged, and
 * cannot be repaired yet. It must compact the sound segments all the same.
 */
class TightAndDamagedDiskTest {
  private static final long KIB = 1 << 10;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(128 << 10, 32_768, 64 << 10, 4 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final SimNode last = cluster.nodes().getLast();
  private final SimDisk disk = last.machine().disk();

  @ParameterizedTest(name = "an index file is damaged: {0}")
  @ValueSource(booleans = {false, true})
  void aFullNodeFreesItsGarbageAndCatchesUp(boolean damaged) {
    cluster.admin().createTopic("audit", 6, FIXED);
    cluster.admin().createTopic("clicks", 6, FIXED);
    SimProducer audit = cluster.producer("audit");
    SimProducer clicks = cluster.producer("clicks");
    for (int i = 0; i < 600; i++) {
      if (i == 200) {
        last.machine().kill();
      }
      if (i % 6 == 0) {
        audit.send("a" + i, "");
      }
      clicks.send("c" + i, "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    cluster.await("all are answered", () -> cluster.history().pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
    cluster.admin().call(new Operation.DeleteTopic("clicks"), Result.Done.class);
    cluster.admin().createTopic("orders", 6, FIXED);
    SimProducer orders = cluster.producer("orders");
    for (int i = 0; i < 100; i++) {
      orders.send("o" + i, "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    world.runFor(20 * SECOND);

    if (damaged) {
      disk.folders().stream().filter(it -> it.matches("log-[1-9]-.*")).forEach(this::spoilAnIndex);
    }
    disk.leaveFree(Tuning.DEFAULT.diskReserveBytes() - 100 * KIB);
    last.start();
    world.runFor(600 * SECOND);

    assertThat(cluster.isWhole())
        .as("%d KiB in use; %s", disk.usedBytes() / KIB, last.broker().report().replicas())
        .isTrue();
  }

  private void spoilAnIndex(String folder) {
    Files files = (Files) disk.open(folder);
    Segment newest =
        files
            .readAll(Checkpoint.FILE)
            .flatMap(Checkpoint::decode)
            .orElseThrow()
            .segments()
            .getLast();
    disk.spoil(folder, newest.indexFile(), 0, 8, false);
  }
}
