package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.LongRunTest.checkpointOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A flood and a trickle share every segment, and the flood goes first. */
class CompactionTest {
  private static final long KIB = 1 << 10;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(128 << 10, 32_768, 64 << 10, 4 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(3, SMALL, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final SimNode last = cluster.nodes().getLast();

  @Test
  void aDeletedTopicLeavesEveryDiskAndWhatIsLeftIsMerged() {
    writeBoth(FIXED);
    deleteTheFlood();
    world.runFor(20 * SECOND);

    assertThatOnlyTheTrickleIsLeft();
    assertThat(checkpointOf(last).nextSegment()).isGreaterThan(25);
    assertThat(checkpointOf(last).segments()).hasSizeLessThan(10);
  }

  /** Idle lanes make each checkpoint far larger than what is left of a segment. */
  @Test
  void rewritesShareTheirCheckpoints() {
    cluster.admin().createTopic("idle", 6_000, FIXED);
    writeBoth(FIXED);
    world.runFor(5 * SECOND);
    int stateBytes = checkpointOf(last).state().length;
    int[] checkpoints = {0};
    last.machine().disk().onDurable(bytes -> checkpoints[0] += bytes.length >= stateBytes ? 1 : 0);
    long before = rewrites();
    deleteTheFlood();
    world.runFor(20 * SECOND);

    assertThat(rewrites() - before).as("on three nodes").isGreaterThan(3 * 75);
    assertThat(checkpoints[0]).as("on one").isLessThan(50);
  }

  @Test
  void aForgottenGroupKeepsOnlyItsOwnTopic() {
    cluster.admin().createTopic("audit", 6, FIXED.withRetention(Duration.ofSeconds(1)));
    cluster.admin().call(new Operation.EnsureGroup("audit", "ledger", GroupSettings.DEFAULT));
    writeBesideAudit(FIXED.withRetention(Duration.ofSeconds(5)));
    world.runFor(20 * SECOND);

    assertThatOnlyTheTrickleIsLeft();
  }

  @Test
  void powerCutsDuringCompactionLoseNothing() {
    writeBoth(FIXED);
    deleteTheFlood();
    for (int cut = 0; cut < 30; cut++) {
      long before = rewrites();
      world.runUntil(() -> world.dice().chance(0.01) && rewrites() > before, 2 * SECOND);
      SimNode node = world.dice().pick(cluster.nodes());
      node.machine().losePower();
      node.start();
    }
    world.runFor(20 * SECOND);

    assertThatOnlyTheTrickleIsLeft();
    assertThat(cluster.marks()).doesNotContainKey("log.file_damaged");
  }

  @Test
  void aWipedNodeIsRefilledWhileItsPeersCompact() {
    writeBoth(FIXED);
    last.machine().kill();
    last.machine().disk().wipe();
    last.start();
    world.runFor(500 * MILLISECOND);
    deleteTheFlood();
    cluster.awaitWhole();
    world.runFor(20 * SECOND);

    assertThatOnlyTheTrickleIsLeft();
  }

  /** It needs a segment in order to compact it, and its peers have already compacted theirs. */
  @ParameterizedTest
  @EnumSource
  void damageIsRepairedFromPeersThatHaveOtherFiles(SimDisk.Damage damage) {
    writeBoth(FIXED);
    last.machine().kill();
    deleteTheFlood();
    world.runFor(15 * SECOND);
    for (int i = 0; i < 10; i++) {
      last.machine().disk().damage(damage, (_, file) -> file.matches("0+\\d\\.(log|index)"));
    }
    last.start();
    world.runFor(20 * SECOND);
    for (int i = 0; i < 10; i++) {
      last.machine().disk().damage(damage, (_, file) -> file.contains("-"));
    }
    world.runFor(30 * SECOND);

    assertThat(cluster.marks()).containsKey("log.file_repaired");
    assertThat(last.broker().report().replicas()).allMatch(it -> it.detail().isEmpty());
    assertThatOnlyTheTrickleIsLeft();
  }

  /** It is too far behind to know of the delete, and has no room to catch up. */
  @Test
  void aFullFollowerCompactsByWhatItsPeersRetain() {
    long reserve = Tuning.DEFAULT.diskReserveBytes();
    last.machine().disk().leaveFree(reserve + 6_000 * KIB);
    writeBoth(FIXED);
    assertThat(last.machine().disk().freeBytes()).isLessThan(reserve);
    last.machine().disk().leaveFree(reserve - 1_000 * KIB);
    deleteTheFlood();
    cluster.awaitWhole();

    assertThat(cluster.marks()).containsKey("log.compacted_by_peer");
    world.runFor(20 * SECOND);
    assertThatOnlyTheTrickleIsLeft();
  }

  /** Seed 3413. No segment closes after the follower is left behind, so it lacks no checkpoint. */
  @Test
  void aFullFollowerDropsWhatItsPeersHaveTrimmed() {
    cluster.admin().createTopic("clicks", 6, FIXED.withRetention(Duration.ofSeconds(20)));
    SimProducer clicks = cluster.producer("clicks");
    for (int i = 0; i < 30; i++) {
      clicks.send("c" + i, "", 200_000);
      world.runFor(50 * MILLISECOND);
    }
    world.runFor(SECOND);
    fillTheLastDiskAndAwaitItsRecovery();
  }

  /** Nothing has closed, and what fills the disk is replaced by the little that is still kept. */
  @Test
  void aFullFollowerReplacesItsOpenSegment() {
    cluster.admin().createTopic("audit", 6, FIXED);
    cluster.admin().createTopic("clicks", 6, FIXED.withRetention(Duration.ofSeconds(20)));
    SimProducer audit = cluster.producer("audit");
    SimProducer clicks = cluster.producer("clicks");
    for (int i = 0; i < 40; i++) {
      audit.send("a" + i, "");
      clicks.send("c" + i, "", 4_000);
    }
    world.runFor(SECOND);
    fillTheLastDiskAndAwaitItsRecovery();
  }

  private void fillTheLastDiskAndAwaitItsRecovery() {
    last.machine().disk().leaveFree(Tuning.DEFAULT.diskReserveBytes() - 50 * KIB);
    world.runFor(40 * SECOND);
    cluster.awaitWhole();
    assertThat(last.machine().disk().usedBytes()).isLessThan(100 * KIB);
  }

  private void writeBoth(TopicSettings flood) {
    cluster.admin().createTopic("audit", 6, FIXED);
    writeBesideAudit(flood);
  }

  /** 12 MB of clicks, and 600 small messages. */
  private void writeBesideAudit(TopicSettings flood) {
    cluster.admin().createTopic("clicks", 6, flood);
    SimProducer clicks = cluster.producer("clicks");
    SimProducer audit = cluster.producer("audit");
    for (int i = 0; i < 600; i++) {
      audit.send("a" + i, "");
      clicks.send("c" + i, "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    cluster.await("all are answered", () -> cluster.history().pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
  }

  private void deleteTheFlood() {
    cluster.admin().call(new Operation.DeleteTopic("clicks"), Result.Done.class);
  }

  private long rewrites() {
    return cluster.marks().getOrDefault("log.segment_rewritten", 0L);
  }

  /** Each node in turn is left out, so that every one's copy is read. */
  private void assertThatOnlyTheTrickleIsLeft() {
    for (SimNode node : cluster.nodes()) {
      assertThat(node.machine().disk().usedBytes()).as("bytes on %s", node).isLessThan(300 * KIB);
    }
    for (SimNode node : cluster.nodes()) {
      node.machine().kill();
      assertThat(
              cluster.admin().openLanes("audit").stream()
                  .flatMap(lane -> cluster.admin().read(lane.id()).stream()))
          .hasSize(600);
      node.start();
      cluster.awaitWhole();
    }
  }
}
