package dev.braid.log;

import static dev.braid.log.Cluster.CRAMPED;
import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.NodeReport.Role;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power cut and damage can leave the same hole in a log. Only damage takes what was synced. */
class PowerCutTest {
  private static final String FIRST = Segment.logFile(1);
  private static final long SLOW_SYNC_NANOS = 415 * MILLISECOND;

  /** Which writes a power cut keeps is a matter of chance, so each case has many. */
  private static final int CUTS = 40;

  /**
   * Seed 75009. The slow disk is the leader's, or a follower's; the other two commit without it.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSlowDiskThatLosesPowerMayBeVouchedForWhenAnotherIsGone(int slowNode) {
    long torn = 0;
    for (int seed = 1; seed <= CUTS; seed++) {
      Cluster cluster = new Cluster(seed, 3, seed % 2 == 0 ? ROOMY : CRAMPED);
      Node slow = cluster.node(slowNode);
      List<Node> survivors = List.of(cluster.node(1), cluster.node(2));
      slow.disk.syncTime(SLOW_SYNC_NANOS);
      cluster.write(8);
      cluster.world.runFor(cluster.world.dice().between(0, 2 * SLOW_SYNC_NANOS));
      cluster.node(3).machine.kill();
      survivors.forEach(node -> node.machine.losePower());
      slow.disk.syncTime(MILLISECOND);

      survivors.forEach(Node::start);
      cluster.world.runFor(SECOND);
      assertThat(slow.count("log.damage_at_recovery")).as("seed %d", seed).isZero();
      survivors.forEach(node -> node.run(node.replica::vouch));
      cluster.write(1);
      cluster.awaitAgreement();
      torn += slow.count("log.torn_tail");
    }
    assertThat(torn).isPositive();
  }

  /** Node 3 has none of these entries, so every commit needed both of the other disks. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHoleInWhatACommitNeededIsDamageEvenJustBeforeAPowerCut(int damagedNode) {
    Cluster cluster = new Cluster(ROOMY);
    Node damaged = cluster.node(damagedNode);
    Node gone = cluster.node(3 - damagedNode);
    cluster.isolate(cluster.node(3));
    cluster.write(20);
    gone.machine.kill();
    damaged.machine.losePower();
    long lastButOne = damaged.read(files -> files.size(FIRST)) - 2 * Node.FRAME_BYTES;
    damaged.tamper(folder -> folder.write(FIRST, lastButOne, new byte[Node.FRAME_BYTES]));
    cluster.heal();

    damaged.start();
    cluster.world.runFor(SECOND);
    damaged.run(damaged.replica::vouch);
    cluster.world.runFor(5 * SECOND);
    assertThat(damaged.role()).isEqualTo(Role.WAITING);

    gone.start();
    cluster.write(1);
    cluster.awaitAgreement();
  }

  /** No commit waits for this disk, but what it has synced is on record all the same. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHoleInWhatASlowDiskHadSyncedIsDamage(int slowNode) {
    Cluster cluster = new Cluster(ROOMY);
    Node slow = cluster.node(slowNode);
    slow.disk.syncTime(20 * MILLISECOND);
    cluster.write(200);
    slow.machine.losePower();
    slow.tamper(folder -> folder.write(FIRST, 20 * Node.FRAME_BYTES, new byte[Node.FRAME_BYTES]));

    slow.start();
    cluster.awaitAgreement();
    assertThat(slow.count("log.damage_at_recovery")).isOne();
  }
}
