package dev.braid.log;

import static dev.braid.log.Cluster.LOG;
import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.Recovery;
import org.junit.jupiter.api.Test;

/** A busy segment's file goes on past its last entry. */
class FillerTest {
  private static final String FIRST = Segment.logFile(1);

  /** They take just over a megabyte. */
  private static final int BUSY_ENTRIES = 10_600;

  private static final LogSettings CLOSING_SOON =
      new LogSettings(1_070_000, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  private static Cluster busy(int nodes, LogSettings settings) {
    Cluster cluster = new Cluster(1, nodes, settings);
    cluster.write(BUSY_ENTRIES);
    cluster.awaitAgreement();
    assertThat(size(cluster.node(1))).isGreaterThan(BUSY_ENTRIES * Node.FRAME_BYTES + 100_000);
    return cluster;
  }

  private static long size(Node node) {
    return node.read(files -> files.size(FIRST));
  }

  private static Recovery recover(Node node) {
    return node.read(files -> new Recovery(LOG, node.id.node(), files));
  }

  @Test
  void fillerIsNoTornTailButZerosInPlaceOfEntriesAre() {
    Node node = busy(1, ROOMY).node(1);
    node.machine.kill();
    assertThat(recover(node).isTorn()).isFalse();
    assertThat(recover(node).isDamaged()).isFalse();

    long at = (BUSY_ENTRIES - 10L) * Node.FRAME_BYTES;
    node.tamper(folder -> folder.write(FIRST, at, new byte[Node.FRAME_BYTES]));
    assertThat(recover(node).isDamaged()).isTrue();
    node.tamper(folder -> folder.write(FIRST, at, new byte[20 * Node.FRAME_BYTES]));
    assertThat(recover(node).isTorn()).isTrue();
  }

  @Test
  void powerCutsAmongFillerLoseNothingAndLeaveClosedSegmentsAlike() {
    Cluster cluster = busy(3, CLOSING_SOON);
    for (int cut = 0; cut < 40; cut++) {
      cluster.write(3);
      cluster.offer(5);
      cluster.world.runFor(cluster.world.dice().between(0, 5 * MILLISECOND));
      cluster.nodes.forEach(node -> node.machine.losePower());
      cluster.nodes.forEach(Node::start);
    }
    cluster.write(1);
    cluster.awaitAgreement();
    assertClosedAlike(cluster);
  }

  @Test
  void aSmallEntryAmongLargeOnesBringsNoFiller() {
    Cluster cluster = new Cluster(1, 1, LogSettings.DEFAULT);
    cluster.bodyBytes = 40_000;
    cluster.write(40);
    long before = size(cluster.node(1));
    cluster.bodyBytes = Node.BODY_BYTES;
    cluster.write(1);
    assertThat(size(cluster.node(1))).isEqualTo(before + Node.FRAME_BYTES);

    cluster.write(30);
    assertThat(size(cluster.node(1))).isGreaterThan(before + 100_000);
  }

  @Test
  void aDeposedLeaderCutsItsEntryAndFillsAgain() {
    Cluster cluster = busy(3, CLOSING_SOON);
    cluster.isolate(cluster.node(1));
    cluster.write(5);
    cluster.heal();
    cluster.awaitAgreement();
    assertThat(cluster.node(1).count("log.truncated")).isPositive();
    assertThat(size(cluster.node(1))).isGreaterThan(CLOSING_SOON.segmentBytes());
    cluster.write(200);
    assertClosedAlike(cluster);
  }

  /** As after a crash between the sync of its last entry and the cut. */
  @Test
  void recoveryCutsWhatFollowsAClosedSegment() {
    Cluster cluster = busy(1, CLOSING_SOON);
    Node node = cluster.node(1);
    byte[] checkpoint = node.read(files -> files.readAll("checkpoint").orElseThrow());
    cluster.write(200);
    cluster.world.runFor(SECOND);
    node.machine.kill();
    long closedSize = size(node);
    node.tamper(
        folder -> {
          folder.write(FIRST, closedSize, new byte[1_000]);
          folder.delete("checkpoint");
          folder.write("checkpoint", 0, checkpoint);
        });
    node.start();
    cluster.write(1);
    assertClosedAlike(cluster);
  }

  private static void assertClosedAlike(Cluster cluster) {
    cluster.world.runFor(SECOND);
    String first = cluster.node(1).segments().get(FIRST);
    for (Node node : cluster.nodes) {
      assertThat(size(node)).isLessThan(CLOSING_SOON.segmentBytes() + 2 * Node.FRAME_BYTES);
      assertThat(node.segments().get(FIRST).equals(first)).as("the same as node 1's").isTrue();
      assertThat(recover(node).broken()).isEmpty();
      assertThat(node.count("log.damage_at_recovery")).isZero();
    }
  }
}
