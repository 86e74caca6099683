package dev.braid.log;

import static dev.braid.log.Cluster.CRAMPED;
import static dev.braid.log.Cluster.LOG;
import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.port.Files;
import dev.braid.sim.world.SimDisk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The segment store: checksums, torn tails, damage, checkpoints and retention. */
class StoreTest {
  private static final String FIRST = Segment.logFile(1);

  private static byte[] contents(Node node, String file) {
    return node.read(files -> files.readAll(file).orElseThrow());
  }

  private static Recovery recover(Node node) {
    return node.read(files -> new Recovery(LOG, node.id.node(), files));
  }

  private static void flip(Node node, String file, int at) {
    byte[] flipped = {(byte) (contents(node, file)[at] ^ 1 << at % 8)};
    node.tamper(folder -> folder.write(file, at, flipped));
  }

  @Test
  void aChangeToAnyByteOfASegmentIsNoticed() {
    Cluster cluster = new Cluster(1, 1, ROOMY);
    Node node = cluster.node(1);
    cluster.write(2);
    node.machine.kill();
    int size = contents(node, FIRST).length;
    for (int at = 0; at < size; at++) {
      flip(node, FIRST, at);
      Recovery recovery = recover(node);
      assertThat(recovery.isTorn()).as("byte %d", at).isTrue();
      // Only a later entry can show that the bad one was ever whole.
      assertThat(recovery.isDamaged()).as("byte %d", at).isEqualTo(at < size - Node.FRAME_BYTES);
      flip(node, FIRST, at);
    }
    assertThat(recover(node).isTorn()).isFalse();
  }

  /** A segment may be larger than the heap. */
  @Test
  void aTornTailIsJudgedWithoutReadingItsWholeSegmentAtOnce() {
    Cluster cluster = new Cluster(1, 1, ROOMY);
    Node node = cluster.node(1);
    cluster.write(20);
    node.machine.kill();
    flip(node, FIRST, contents(node, FIRST).length - 1);

    Recovery recovery =
        node.read(files -> new Recovery(LOG, 1, inReadsOf(Node.FRAME_BYTES, files)));
    assertThat(recovery.isTorn()).isTrue();
    assertThat(recovery.isDamaged()).isFalse();
  }

  @Test
  void damageAtTheStartOfALargeSegmentIsJudgedInSmallReads() {
    Cluster cluster = new Cluster(1, 1, ROOMY);
    Node node = cluster.node(1);
    cluster.write(20_000);
    node.machine.kill();
    node.tamper(folder -> folder.write(FIRST, 0, new byte[1_500_000]));

    Recovery recovery = node.read(files -> new Recovery(LOG, 1, inReadsOf(300_000, files)));
    assertThat(recovery.isDamaged()).isTrue();
  }

  /** It had no secret, which comes last. */
  @Test
  void aCheckpointOfTheVersionBeforeIsRead() {
    byte[] now = Checkpoint.genesis(List.of()).encode(Format.CURRENT);
    byte[] before = HexFormat.of().parseHex("00000000" + "02" + "0000" + "02" + "0000000000");

    assertThat(Checkpoint.decode(Checksum.stamp(before)))
        .hasValueSatisfying(it -> assertThat(it.encode(Format.CURRENT)).isEqualTo(now));
  }

  /** An earlier version could commit one. */
  @Test
  void anEntryOverTheLimitIsRecovered() {
    Cluster cluster = new Cluster(1, 1, ROOMY);
    Node node = cluster.node(1);
    cluster.write(2);
    node.machine.kill();
    byte[] segment = contents(node, FIRST);
    int at = segment.length - Node.FRAME_BYTES;
    byte[] large = Arrays.copyOfRange(segment, at, at + 2 * Entry.MAX_BODY_BYTES);
    ByteBuffer.wrap(large).putInt(4, large.length);
    node.tamper(folder -> folder.write(FIRST, at, Checksum.stamp(large)));

    assertThat(recover(node).isTorn()).isFalse();
    flip(node, FIRST, at + large.length - 1);
    assertThat(node.read(files -> new Recovery(LOG, 1, inReadsOf(300_000, files))).isTorn())
        .isTrue();
  }

  /** Linux marks pages clean when their write-back fails, so a restart can still read them. */
  @Test
  void whatAFailedSyncLeftInThePageCacheIsNotTrusted() {
    Cluster cluster = new Cluster(1, 1, ROOMY);
    Node node = cluster.node(1);
    for (int failure = 0; failure < 20; failure++) {
      node.disk.failNextSync(true);
      cluster.offer(1);
      cluster.await("the failed sync", () -> !node.isUp());
      node.start();
      cluster.write(3);
      node.machine.losePower();
      node.start();
      cluster.await("recovery", node::isServing);
    }
  }

  /** The disk has room for the peer's segments or for its own, but not for both. */
  @Test
  void aRefillFirstDeletesWhatItsPeerNoLongerKeeps() {
    Cluster cluster = new Cluster(CRAMPED);
    cluster.retainedSegments = 20;
    cluster.write(300);
    Node away = cluster.node(3);
    away.machine.kill();
    cluster.write(300);
    away.disk.leaveFree(10L * CRAMPED.segmentBytes());
    away.start();
    cluster.awaitAgreement();
  }

  /** Each file is less than a chunk. */
  @Test
  void aRefillOfSmallFilesKeepsItsPace() {
    int pace = 10_000;
    Cluster cluster = new Cluster(new LogSettings(1_000, 64, 500, pace, 1 << 20, false));
    cluster.write(500);
    Node wiped = cluster.node(3);
    wiped.machine.kill();
    wiped.disk.wipe();
    wiped.start();
    cluster.world.runFor(2 * SECOND);

    assertThat(wiped.disk.usedBytes()).isBetween(1L * pace, 3L * pace);
    cluster.awaitAgreement();
  }

  /** Newer checkpoints replace the one that is being sent. */
  @Test
  void aCheckpointLargerThanAnyFrameRefillsAReplica() {
    Cluster cluster = new Cluster(CRAMPED);
    cluster.statePadding = 33 << 20;
    cluster.write(12);
    Node wiped = cluster.node(3);
    wiped.machine.kill();
    wiped.disk.wipe();
    cluster.lose =
        letter ->
            letter.message() instanceof LogMessage.CheckpointChunk it
                && it.bytes().length > 1 << 20;
    wiped.start();
    cluster.world.runFor(20 * MILLISECOND);
    cluster.write(12);
    cluster.awaitAgreement();
    assertThat(wiped.count("log.refilled")).isOne();
  }

  private static Files inReadsOf(int mostBytes, Files real) {
    return new Files() {
      @Override
      public List<String> list() {
        return real.list();
      }

      @Override
      public long size(String file) {
        return real.size(file);
      }

      @Override
      public boolean read(String file, long at, byte[] into, int from, int length) {
        assertThat(length).isLessThanOrEqualTo(mostBytes);
        return real.read(file, at, into, from, length);
      }

      @Override
      public void settle(String file) {}
    };
  }

  @Test
  void aSegmentTooLargeForItsOffsetsIsRefused() {
    assertThatThrownBy(() -> new LogSettings(Integer.MAX_VALUE, 64, 500, 1, 1, false))
        .hasMessageContaining("segment-bytes");
  }

  @Test
  void aChangeToAnyByteOfTheCheckpointOrTheTermIsNoticed() {
    Cluster cluster = new Cluster(1, 1, CRAMPED);
    Node node = cluster.node(1);
    cluster.write(25);
    node.machine.kill();
    for (String file : new String[] {Checkpoint.FILE, "term"}) {
      for (int at = 0; at < contents(node, file).length; at++) {
        flip(node, file, at);
        assertThat(recover(node).isDamaged()).as("byte %d of %s", at, file).isTrue();
        flip(node, file, at);
      }
    }
    assertThat(recover(node).isDamaged()).isFalse();
  }

  @Test
  void aWholeFrameInTheWrongPlaceIsNotBelieved() {
    Cluster cluster = new Cluster(1, 1, ROOMY);
    Node node = cluster.node(1);
    node.machine.kill();
    byte[] segment = contents(node, FIRST);
    byte[] last = Arrays.copyOfRange(segment, segment.length - Node.FRAME_BYTES, segment.length);
    assertThat(Entry.parse(LOG, last).kind()).isEqualTo(Entry.Kind.DATA);
    assertThatThrownBy(() -> Entry.parse(LOG + 1, last)).isInstanceOf(MalformedException.class);

    node.tamper(folder -> folder.write(FIRST, segment.length, last));
    assertThat(recover(node).isTorn()).isTrue();
  }

  @Test
  void aTornTailIsCutOffAndAllThatWasAcknowledgedIsKept() {
    Cluster cluster = new Cluster(1, 1, CRAMPED);
    Node node = cluster.node(1);
    for (int outage = 0; outage < 200; outage++) {
      cluster.offer(100);
      cluster.world.runFor(cluster.world.dice().between(0L, 3 * MILLISECOND));
      node.machine.losePower();
      cluster.offer(0);
      node.start();
      cluster.await("recovery", node::isServing);
    }
    assertThat(node.count("log.torn_tail")).isPositive();
    assertThat(node.count("log.damage_at_recovery")).isZero();
  }

  @Test
  void damageAmongCommittedEntriesIsRefilledAndCannotBeVouchedFor() {
    Cluster cluster = new Cluster(ROOMY);
    Node damaged = cluster.node(2);
    cluster.isolate(cluster.node(3));
    cluster.write(20);
    cluster.node(1).machine.kill();
    damaged.machine.kill();
    flip(damaged, FIRST, 10 * Node.FRAME_BYTES);
    cluster.heal();
    for (int life = 0; life < 2; life++) { // The second finds the bad entries already cut off.
      damaged.machine.kill();
      damaged.start();
      cluster.world.runFor(SECOND);
      damaged.run(damaged.replica::vouch);
      cluster.world.runFor(5 * SECOND);
      assertThat(damaged.role()).isEqualTo(Role.WAITING);
    }
    cluster.node(1).start();
    cluster.write(1);
    cluster.awaitAgreement();
  }

  /** Cutting it off would destroy the only copy of acknowledged entries. */
  @Test
  void aLoneReplicaDoesNotServePastDamage() {
    Cluster cluster = new Cluster(1, 1, ROOMY);
    Node node = cluster.node(1);
    cluster.write(20);
    node.machine.kill();
    flip(node, FIRST, 10 * Node.FRAME_BYTES);
    byte[] evidence = contents(node, FIRST);
    node.start();
    cluster.world.runFor(5 * SECOND);
    assertThat(node.isServing()).isFalse();
    assertThat(contents(node, FIRST)).isEqualTo(evidence);
  }

  @Test
  void aLeaderThatCannotReadItsOwnTailSendsNothingWrong() {
    Cluster cluster = new Cluster(new LogSettings(1 << 20, 32_768, 500, 1 << 20, 1 << 20, false));
    Node leader = cluster.node(1);
    cluster.isolate(cluster.node(3));
    cluster.write(200);
    leader.disk.damage(SimDisk.Damage.FLIPPED_BIT, (folder, file) -> file.equals(FIRST));
    cluster.heal();
    cluster.awaitAgreement();
    assertThat(leader.count("log.damage_in_tail")).isOne();
    cluster.write(1);
    cluster.awaitAgreement();
  }

  @ParameterizedTest
  @EnumSource
  void theScrubRepairsAClosedSegmentFromAPeer(SimDisk.Damage damage) {
    Cluster cluster = new Cluster(CRAMPED);
    cluster.write(50);
    cluster.world.runFor(SECOND);
    Node node = cluster.node(1);
    Map<String, String> sound = node.segments();
    for (String name : List.of(Segment.logFile(2), Segment.indexFile(3))) {
      // A random chunk may be overwritten with the bytes that it had.
      for (int i = 0; i < 100 && sound.get(name).equals(node.segments().get(name)); i++) {
        node.disk.damage(damage, (folder, file) -> file.equals(name));
      }
      assertThat(node.segments().get(name)).isNotEqualTo(sound.get(name));
    }
    cluster.world.runFor(15 * SECOND);
    assertThat(node.segments()).isEqualTo(sound);
  }

  @Test
  void aPeersDamagedCopyIsNotTaken() {
    Cluster cluster = new Cluster(CRAMPED);
    cluster.write(50);
    cluster.world.runFor(SECOND);
    Map<String, String> sound = cluster.node(3).segments();
    cluster.node(1).disk.damage(SimDisk.Damage.DELETED, (folder, file) -> file.equals(FIRST));
    cluster.node(2).disk.damage(SimDisk.Damage.FLIPPED_BIT, (folder, file) -> file.equals(FIRST));
    cluster.isolate(cluster.node(3));
    cluster.world.runFor(30 * SECOND);
    assertThat(cluster.node(1).segments()).doesNotContainKey(FIRST);
    cluster.heal();
    cluster.world.runFor(5 * SECOND);
    assertThat(cluster.nodes)
        .allSatisfy(node -> assertThat(node.segments()).containsEntry(FIRST, sound.get(FIRST)));
  }

  @Test
  void aRestartReplaysOnlyWhatFollowsTheCheckpoint() {
    Cluster cluster = new Cluster(1, 1, CRAMPED);
    Node node = cluster.node(1);
    cluster.write(500);
    cluster.world.runFor(SECOND);
    node.machine.losePower();
    node.start();
    cluster.await("recovery", node::isServing);
    assertThat(node.applied).hasSize(501);
    assertThat(node.replayed).isLessThanOrEqualTo(CRAMPED.segmentBytes() / Node.FRAME_BYTES + 1);
  }

  @Test
  void retentionDropsWholeSegmentsOnEveryReplica() {
    Cluster cluster = new Cluster(CRAMPED);
    cluster.retainedSegments = 2;
    cluster.isolate(cluster.node(3));
    cluster.write(45); // Within MicroRaft's ring, but past what the disks keep.
    cluster.heal();
    cluster.awaitAgreement();
    cluster.world.runFor(SECOND);
    for (Node node : cluster.nodes) {
      assertThat(node.segments())
          .containsOnlyKeys(
              Segment.logFile(3),
              Segment.indexFile(3),
              Segment.logFile(4),
              Segment.indexFile(4),
              Segment.logFile(5));
      assertThat(node.segments()).isEqualTo(cluster.node(1).segments());
    }
  }
}
