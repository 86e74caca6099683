package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogMessage;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.SimNetwork.Frame;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica repairs a segment from a peer that has compacted it, and compacts it to the same bytes,
 * and so to the same names. Its disk stalls as the compaction is being installed, and the download
 * times out meanwhile. The repair must not then delete those files. The control has no stall.
 */
class SameFileNamesTest {
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(128 << 10, 32_768, 64 << 10, 4 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final SimNode last = cluster.nodes().getLast();
  private final SimDisk disk = last.machine().disk();

  @ParameterizedTest(name = "the disk stalls for {0} ms")
  @ValueSource(ints = {0, 1_500})
  void aCheckpointNamesOnlyFilesThatExist(int stallMillis) {
    cluster.admin().createTopic("audit", 3, FIXED);
    cluster.admin().createTopic("clicks", 3, FIXED.withRetention(Duration.ofSeconds(3)));
    SimProducer audit = cluster.producer("audit");
    SimProducer clicks = cluster.producer("clicks");
    for (int i = 0; i < 20; i++) {
      audit.send("a" + i, "", 5_000);
      clicks.send("c" + i, "", 5_000);
      world.runFor(10 * MILLISECOND);
    }
    world.runFor(SECOND);
    String folder =
        disk.folders().stream().filter(it -> it.startsWith("log-1-")).findAny().orElseThrow();
    Files files = (Files) disk.open(folder);

    // Retention closes segment 1. The node stops before it has compacted that, and its peers go on.
    world.runUntil(() -> files.size(Segment.indexFile(1)) > 0, 5 * SECOND);
    world.runFor(20 * MILLISECOND);
    last.machine().kill();
    world.runFor(5 * SECOND);

    // The file loses its last byte, which is in no record. No answer to a fetch arrives in time.
    int size = (int) files.size(Segment.logFile(1));
    last.machine().boot();
    var queue = disk.open(folder);
    queue.truncate(Segment.logFile(1), size - 1);
    queue.sync(last.machine()::kill);
    world.runFor(SECOND);
    Trap slow = cluster.aim().atPeerFrame(SameFileNamesTest::isFetch).hold(1_500 * MILLISECOND);
    last.start();
    world.runUntil(() -> files.size("compacted.index.draft") > 0, 5 * SECOND);
    assertThat(slow.hasSprung()).isTrue();
    disk.stall(stallMillis * MILLISECOND);

    TreeSet<String> missing = new TreeSet<>();
    world.runUntil(() -> missing.addAll(listedAndMissing(files)), 10 * SECOND);
    world.runFor(3 * SECOND);
    assertThat(listedAndMissing(files)).as("three seconds later").isEmpty();
    assertThat(missing).as("at any moment").isEmpty();
  }

  private static List<String> listedAndMissing(Files files) {
    return files.readAll(Checkpoint.FILE).flatMap(Checkpoint::decode).orElseThrow().parts().stream()
        .map(Segment.Part::name)
        .filter(name -> files.size(name) < 0)
        .toList();
  }

  private static boolean isFetch(Frame frame) {
    try {
      return PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.OfLog it
          && it.message() instanceof LogMessage.FetchChunk;
    } catch (MalformedException aGreeting) {
      return false;
    }
  }
}
