package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.sim.check.Marker;
import dev.braid.sim.check.PlainBytes;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The first sector of one log's index file lands in another log's file of the same name, as by a
 * misdirected write, and the node restarts before its scrubber has got that far. The table has
 * sound checksums, and names no lane of this log, so the segment seems to be empty.
 *
 * <p>The control takes the sector from a file with another number, whose checksums give it away.
 */
class MisplacedIndexTest {
  private static final int MESSAGES = 600;
  private static final int VICTIM = 20;
  private static final LogSettings SMALL =
      new LogSettings(128 << 10, 32_768, 64 << 10, 4 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final SimNode node = cluster.nodes().getFirst();
  private final SimDisk disk = node.machine().disk();

  @ParameterizedTest(name = "from the index of segment {0} in another log")
  @ValueSource(ints = {VICTIM - 1, VICTIM})
  void aMisplacedSectorIsRepaired(int source) {
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer("orders");
    for (int i = 0; i < MESSAGES; i++) {
      producer.send("m" + i, "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    cluster.await("all are answered", () -> producer.pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);

    byte[] other = ((Files) folderOf(2)).readAll(Segment.indexFile(source)).orElseThrow();
    Folder victim = folderOf(1);
    int length = (int) Math.min(512, ((Files) victim).size(Segment.indexFile(VICTIM)));
    victim.write(Segment.indexFile(VICTIM), 0, Arrays.copyOf(other, length));
    victim.sync(node.machine()::kill);
    world.runFor(SECOND);
    node.start();
    world.runFor(120 * SECOND);

    assertThat(cluster.isWhole()).isTrue();
    assertThat(messagesOnDisk()).isEqualTo(MESSAGES);
  }

  private Folder folderOf(int log) {
    return disk.open(
        disk.folders().stream().filter(it -> it.startsWith("log-" + log + "-")).findAny().get());
  }

  private int messagesOnDisk() {
    BitSet found = new BitSet();
    for (int log = 1; log <= 3; log++) {
      Files files = (Files) folderOf(log);
      files.list().forEach(it -> Marker.find(PlainBytes.of(files, it).get(), MESSAGES, found::set));
    }
    return found.cardinality();
  }
}
