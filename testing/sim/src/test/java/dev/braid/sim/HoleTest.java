package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.sim.check.Marker;
import dev.braid.sim.check.PlainBytes;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint leaves out segments that its state retains, as if some bug had dropped them. */
class HoleTest {
  private static final String TOPIC = "orders";
  private static final LogSettings SMALL =
      new LogSettings(128 << 10, 64, 64 << 10, 4 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final LaneInfo lane = createTopic();
  private final SimProducer producer = cluster.producer(TOPIC);
  private final SimNode last = cluster.nodes().getLast();
  private final List<SimNode> others = cluster.nodes().subList(0, 2);

  @Test
  void aReplicaFetchesWhatItLacks() {
    write(200);
    drop(last, number -> number % 5 == 3 || number == 16);
    world.runFor(60 * SECOND);

    assertThatAllHaveEverything();
  }

  @Test
  void aHoleThatNobodyCanFillIsReported() {
    write(100);
    cluster.nodes().forEach(node -> drop(node, number -> number == 3));
    world.runFor(10 * SECOND);

    for (int second = 0; second < 30; second++) {
      assertThat(cluster.nodes()).allMatch(it -> detailOn(it).contains("lacks retained messages"));
      world.runFor(SECOND);
    }
  }

  @ParameterizedTest(name = "its disk is full: {0}")
  @ValueSource(booleans = {false, true})
  void theOnlyCopyIsNotGivenUpForARefill(boolean full) {
    write(100);
    last.machine().kill();
    write(200);
    others.forEach(node -> drop(node, number -> number == 3));
    if (full) {
      last.machine().disk().leaveFree(Tuning.DEFAULT.diskReserveBytes() - 1);
    }
    last.start();
    world.runFor(30 * SECOND);
    last.machine().disk().leaveFree(1L << 40);
    world.runFor(30 * SECOND);

    assertThatAllHaveEverything();
  }

  /** The peers lack the segment that it was writing, so its copy of the first part is the last. */
  @Test
  void norIsTheOnlyCopyOfAnOpenSegment() {
    write(100);
    int open = checkpointOf(last).nextSegment();
    last.machine().kill();
    write(200);
    others.forEach(node -> drop(node, number -> number == open));
    last.start();
    world.runFor(60 * SECOND);

    assertThat(messagesOn(last).nextClearBit(0)).isGreaterThanOrEqualTo(100);
  }

  private void assertThatAllHaveEverything() {
    for (SimNode node : cluster.nodes()) {
      assertThat(messagesOn(node).cardinality()).isEqualTo(cluster.history().sends().size());
      assertThat(detailOn(node)).isEmpty();
    }
    assertThat(cluster.isWhole()).isTrue();
  }

  private LaneInfo createTopic() {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    return cluster.admin().openLanes(TOPIC).getFirst();
  }

  private void write(int count) {
    for (int i = 0; i < count; i++) {
      producer.send("m", "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    cluster.await("all are answered", () -> producer.pending() == 0);
    world.runFor(SECOND);
  }

  /**
   * Restarts a node with a checkpoint that lacks these segments, so that it deletes their files.
   */
  private void drop(SimNode node, IntPredicate numbers) {
    Checkpoint whole = checkpointOf(node);
    var rest = whole.segments().stream().filter(it -> !numbers.test(it.number())).toList();
    assertThat(rest).hasSizeLessThan(whole.segments().size());
    node.machine().kill();
    node.machine().boot();
    Folder folder = folderOn(node);
    SmallFile.replace(folder, Checkpoint.FILE, whole.withSegments(rest).encode(Format.CURRENT));
    folder.sync(node.machine()::kill);
    world.runFor(100 * MILLISECOND);
    node.start();
  }

  private Checkpoint checkpointOf(SimNode node) {
    return ((Files) folderOn(node)).readAll(Checkpoint.FILE).flatMap(Checkpoint::decode).get();
  }

  private Folder folderOn(SimNode node) {
    var disk = node.machine().disk();
    String prefix = "log-" + lane.log() + "-";
    return disk.open(disk.folders().stream().filter(it -> it.startsWith(prefix)).findAny().get());
  }

  private String detailOn(SimNode node) {
    return node.broker().report().replicas().stream()
        .filter(it -> it.log() == lane.log())
        .map(NodeReport.OfReplica::detail)
        .findAny()
        .orElseThrow();
  }

  private BitSet messagesOn(SimNode node) {
    BitSet found = new BitSet();
    Files files = (Files) folderOn(node);
    files.list().forEach(it -> Marker.find(PlainBytes.of(files, it).get(), 1_000, found::set));
    return found;
  }
}
