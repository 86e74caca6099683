package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.LongRunTest.checkpointOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.Copies;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Half of each value is noise, so a segment shrinks to about half, in several blocks. */
class CompressionTest {
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final int SEGMENT_BYTES = 256 << 10;
  private static final LogSettings SMALL =
      new LogSettings(SEGMENT_BYTES, 32_768, 64 << 10, 4 << 20, 4 << 20, false, 250);
  private static final int MESSAGES = 900;
  private static final int VALUE_BYTES = 5_000;
  private static final long PLAIN_BYTES = (long) MESSAGES * VALUE_BYTES;

  private final World world = World.scripted();
  private final SimCluster cluster =
      SimCluster.found(world, 3, 1, SMALL, Tuning.DEFAULT, Segment.COMPRESSED_FORMAT - 1);
  private final SimNode last = cluster.nodes().getLast();

  @Test
  void segmentsShrinkOnlyOnceTheFormatIsRaised() {
    write(0.5, "payments");
    world.runFor(10 * SECOND);
    assertThat(segmentsOf(last)).isNotEmpty().noneMatch(Segment::compacted);

    raiseTheFormat();
    awaitCompression(cluster.nodes());
    assertThat(last.machine().disk().usedBytes()).isLessThan(PLAIN_BYTES * 2 / 3);
    assertThat(segmentsOf(last)).isEqualTo(segmentsOf(cluster.nodes().getFirst()));
    assertThatEveryCopyIsWhole();
  }

  @Test
  void bytesThatDoNotShrinkAreLookedAtOnceAndLeftAlone() {
    write(1, "payments");
    raiseTheFormat();
    world.runFor(10 * SECOND);
    long looked = cluster.marks().get("log.segment_left_alone");
    world.runFor(10 * SECOND);

    assertThat(cluster.marks()).containsEntry("log.segment_left_alone", looked);
    assertThat(segmentsOf(last)).isNotEmpty().noneMatch(Segment::compacted);
  }

  @Test
  void powerCutsDuringCompressionLoseNothing() {
    write(0.5, "payments");
    raiseTheFormat();
    for (int cut = 0; cut < 15; cut++) {
      long before = compressions();
      world.runUntil(() -> compressions() > before, 2 * SECOND);
      world.runFor(world.dice().nextLong(150 * MILLISECOND));
      SimNode node = world.dice().pick(cluster.nodes());
      node.machine().losePower();
      node.start();
    }
    awaitCompression(cluster.nodes());

    assertThat(cluster.marks()).doesNotContainKey("log.file_damaged");
    assertThatEveryCopyIsWhole();
  }

  @ParameterizedTest
  @EnumSource
  void damageToACompressedFileIsMended(SimDisk.Damage damage) {
    write(0.5, "payments");
    raiseTheFormat();
    awaitCompression(cluster.nodes());
    damage(last, damage, ".*-zstd-.*\\.log");

    assertThatItIsMended();
  }

  @Test
  void aPlainFileIsMendedFromCompressedOnes() {
    write(0.5, "payments");
    raiseTheFormat();
    last.machine().kill();
    awaitCompression(cluster.nodes().subList(0, 2));
    damage(last, SimDisk.Damage.FLIPPED_BIT, "0+[234]\\.log");
    last.start();

    assertThatItIsMended();
  }

  /** At their pace, the peers each compress one segment and then rest for hours. */
  @Test
  void aCompressedFileIsMendedFromPlainOnes() {
    write(0.5, "payments");
    for (SimNode peer : cluster.nodes().subList(0, 2)) {
      peer.machine().kill();
      peer.start(new LogSettings(SEGMENT_BYTES, 32_768, 64 << 10, 4, 4 << 20, false, 250));
      cluster.awaitWhole();
    }
    raiseTheFormat();
    awaitCompression(List.of(last));
    damage(last, SimDisk.Damage.FLIPPED_BIT, "0+[23]-1-.*-zstd-.*\\.log");
    cluster.await("a repair", () -> cluster.marks().containsKey("log.file_repaired"));

    assertThat(segmentsOf(cluster.nodes().getFirst())).noneMatch(Segment::compressed);
    assertThatItIsMended();
  }

  @Test
  void aWipedNodeIsRefilledWhileItsPeersCompress() {
    write(0.5, "payments");
    raiseTheFormat();
    last.machine().kill();
    last.machine().disk().wipe();
    last.start();
    cluster.awaitWhole();
    awaitCompression(cluster.nodes());

    assertThatEveryCopyIsWhole();
  }

  @Test
  void aDeletedTopicLeavesACompressedFile() {
    write(0.5, "payments", "clicks");
    raiseTheFormat();
    awaitCompression(cluster.nodes());
    cluster.admin().call(new Operation.DeleteTopic("clicks"), Result.Done.class);
    world.runFor(20 * SECOND);

    assertThat(cluster.marks()).containsKey("log.segment_rewritten");
    assertThat(last.machine().disk().usedBytes()).isLessThan(PLAIN_BYTES * 2 / 3);
    assertThatEveryCopyIsWhole();
  }

  private void write(double noise, String... topics) {
    cluster.awaitWhole();
    cluster.history().setNoise(noise);
    for (String topic : topics) {
      cluster.admin().createTopic(topic, 6, FIXED);
    }
    List<SimProducer> producers = List.of(topics).stream().map(cluster::producer).toList();
    for (int i = 0; i < MESSAGES; i++) {
      for (SimProducer producer : producers) {
        producer.send("m" + i, "", VALUE_BYTES);
      }
      world.runFor(2 * MILLISECOND);
    }
    cluster.await("all are answered", () -> cluster.history().pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
  }

  private void raiseTheFormat() {
    cluster.admin().call(new Operation.RaiseFormat(Segment.COMPRESSED_FORMAT));
  }

  private void awaitCompression(List<SimNode> nodes) {
    world.runFor(15 * SECOND);
    nodes.forEach(it -> assertThat(segmentsOf(it)).isNotEmpty().allMatch(Segment::compressed));
  }

  private static List<Segment> segmentsOf(SimNode node) {
    return checkpointOf(node).segments();
  }

  private long compressions() {
    return cluster.marks().getOrDefault("log.segment_compressed", 0L);
  }

  private static void damage(SimNode node, SimDisk.Damage damage, String pattern) {
    for (int i = 0; i < 3; i++) {
      assertThat(node.machine().disk().damage(damage, (_, file) -> file.matches(pattern))).isTrue();
    }
  }

  private void assertThatItIsMended() {
    world.runFor(20 * SECOND);
    assertThat(cluster.marks()).containsKey("log.file_repaired");
    assertThat(last.broker().report().replicas()).allMatch(it -> it.detail().isEmpty());
    assertThatEveryCopyIsWhole();
  }

  /** In its files' bytes, and as read through each pair of nodes. */
  private void assertThatEveryCopyIsWhole() {
    new Copies(cluster).requireOnEveryVoter();
    for (SimNode node : cluster.nodes()) {
      node.machine().kill();
      assertThat(cluster.readAll()).hasSize(MESSAGES);
      node.start();
      cluster.awaitWhole();
    }
  }
}
