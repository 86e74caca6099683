package dev.braid.log;

import static dev.braid.log.Cluster.CRAMPED;
import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.Entry;
import dev.braid.log.store.MemberChange;
import dev.braid.log.store.Recovery;
import dev.braid.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A test for each guard around MicroRaft. Each was seen to fail with its guard taken out: the
 * record is in journal/guards.md. Times are simulated, so they are exact.
 */
class GuardsTest {
  private static final long SLOW_SYNC_NANOS = 200 * MILLISECOND;

  @Test
  void aReplacementNeverHasTwoVoters() {
    Cluster cluster = new Cluster(CRAMPED);
    Node leader = cluster.node(1);
    Node fresh = cluster.add();
    cluster.write(100);
    cluster.offer(Integer.MAX_VALUE);
    cluster.want(List.of(leader, cluster.node(2), fresh));
    fresh.start();
    List<Integer> sizes = new ArrayList<>(List.of(3));
    cluster.await(
        "the replacement",
        () -> {
          if (leader.replica.voters().size() != sizes.getLast()) {
            sizes.add(leader.replica.voters().size());
          }
          return !leader.replica.voters().contains(cluster.node(3).id);
        });
    assertThat(sizes).containsExactly(3, 4, 3);

    leader.machine.kill();
    cluster.node(3).machine.kill();
    cluster.write(10);
  }

  /** Or an earlier entry could be committed by a replica that still thinks itself a learner. */
  @Test
  void aLearnerIsPromotedOnlyWithNothingUncommitted() {
    Cluster cluster = new Cluster(ROOMY);
    Node fresh = cluster.add();
    List<Entry> sent = new ArrayList<>();
    cluster.lose =
        letter -> {
          if (letter.message() instanceof LogMessage.Append append) {
            append.frames().forEach(frame -> sent.add(Entry.parse(Cluster.LOG, frame)));
          }
          return false;
        };
    cluster.offer(Integer.MAX_VALUE);
    cluster.want(List.of(cluster.node(1), cluster.node(2), fresh));
    fresh.start();
    cluster.await("the promotion", () -> cluster.node(1).replica.voters().contains(fresh.id));
    assertThat(sent)
        .filteredOn(
            entry -> entry.change() != null && entry.change().step() == MemberChange.Step.PROMOTE)
        .isNotEmpty()
        .allMatch(entry -> entry.commitIndex() == entry.index() - 1);
  }

  @Test
  void theAnswerToAResendIsFollowedUpAtOnce() {
    Cluster cluster = new Cluster(ROOMY);
    cluster.node(3).machine.kill();
    List<Cluster.Letter> held = new ArrayList<>();
    cluster.lose =
        letter ->
            letter.message() instanceof LogMessage.Appended answer
                && answer.flow() > 0
                && held.add(letter);
    cluster.offer(2);
    cluster.await("a resend", () -> held.size() == 2);
    long before = cluster.acknowledged;
    cluster.heal();
    held.forEach(cluster::deliver);
    cluster.world.runFor(5 * MILLISECOND);
    assertThat(cluster.acknowledged).isEqualTo(before + 2);
  }

  @Test
  void aNewLeaderFindsALaggingFollowersPlaceAtOnce() {
    Cluster cluster = new Cluster(ROOMY);
    cluster.isolate(cluster.node(3));
    cluster.write(5000);
    cluster.node(1).machine.kill();
    cluster.heal();
    cluster.write(1);
    assertThat(cluster.longestStallNanos).isLessThan(1500 * MILLISECOND);
  }

  @Test
  void aLeaderResendsWhatAFollowerHasForgotten() {
    Cluster cluster = new Cluster(ROOMY);
    Node follower = cluster.node(3);
    SimDisk.Backup old = follower.disk.backUp();
    cluster.write(1000); // More than one append can carry.
    cluster.awaitAgreement();
    follower.machine.kill();
    follower.disk.restore(old);
    follower.start();
    cluster.awaitAgreement();
    assertThat(cluster.node(1).replica.term()).isEqualTo(1);
  }

  @Test
  void aHandOverUnderLoadTakesAFewRoundTrips() {
    for (int seed = 0; seed < 10; seed++) {
      Cluster cluster = new Cluster(seed, 3, ROOMY);
      cluster.node(2).disk.syncTime(3 * MILLISECOND);
      cluster.offer(Integer.MAX_VALUE);
      cluster.want(List.of(cluster.node(2), cluster.node(1), cluster.node(3)));
      cluster.await("the hand-over", cluster.node(2)::isServing);
      cluster.world.runFor(50 * MILLISECOND);
      assertThat(cluster.longestStallNanos).as("seed %d", seed).isLessThan(45 * MILLISECOND);
      assertThat(cluster.node(1).count("log.hand_over")).as("attempts, seed %d", seed).isOne();
    }
  }

  /** MicroRaft snapshots at entry 64, and then believes that it has kept the six before. */
  @Test
  void aRestoredLeaderDoesNotOfferEntriesThatItNeverLoaded() {
    Cluster cluster = new Cluster(CRAMPED);
    Node lagging = cluster.node(3);
    cluster.write(57);
    cluster.awaitAgreement();
    cluster.lose =
        letter -> letter.to() == lagging && letter.message() instanceof LogMessage.OfRaft;
    cluster.write(2);
    cluster.node(1).replica.closeSegment();
    cluster.write(1);
    cluster.world.runFor(300 * MILLISECOND);
    for (Node node : List.of(cluster.node(1), cluster.node(2))) {
      node.machine.kill();
      node.start();
    }
    cluster.write(5);
    cluster.heal();
    cluster.awaitAgreement();
  }

  @Test
  void aFollowerAcknowledgesOnlyWhatItHasSynced() {
    Cluster cluster = new Cluster(ROOMY);
    cluster.isolate(cluster.node(3));
    cluster.node(2).disk.syncTime(SLOW_SYNC_NANOS);
    assertAcknowledgedOnlyOnceSyncedOn(cluster, cluster.node(2));
  }

  @Test
  void aLeaderCountsItsOwnCopyOnlyOnceSynced() {
    Cluster cluster = new Cluster(ROOMY);
    cluster.isolate(cluster.node(3));
    cluster.node(1).disk.syncTime(SLOW_SYNC_NANOS);
    assertAcknowledgedOnlyOnceSyncedOn(cluster, cluster.node(1));
  }

  @Test
  void aLoneVoterCommitsOnlyWhatItHasSynced() {
    Cluster cluster = new Cluster(1, 1, ROOMY);
    cluster.node(1).disk.syncTime(SLOW_SYNC_NANOS);
    assertAcknowledgedOnlyOnceSyncedOn(cluster, cluster.node(1));
  }

  private static void assertAcknowledgedOnlyOnceSyncedOn(Cluster cluster, Node node) {
    List<byte[]> durable = new ArrayList<>();
    node.disk.onDurable(durable::add);
    for (int entries = 1; entries <= 3; entries++) {
      cluster.write(1);
      assertThat(durable).filteredOn(write -> write.length == Node.FRAME_BYTES).hasSize(entries);
    }
  }

  @Test
  void aVoteLeavesOnlyOnceItsTermIsSynced() {
    Cluster cluster = new Cluster(ROOMY);
    List<Boolean> votes = new ArrayList<>();
    cluster.nodes.forEach(node -> node.disk.syncTime(20 * MILLISECOND));
    cluster.lose =
        letter -> {
          if (letter.message() instanceof LogMessage.Vote vote
              && vote.granted()
              && !vote.preVote()) {
            votes.add(termOnDisk(letter.from()) >= vote.term());
          }
          return false;
        };
    cluster.node(1).machine.kill();
    cluster.write(1);
    assertThat(votes).containsOnly(true);
  }

  @Test
  void anHeirSyncsItsTermWhileItsVotersDo() {
    Cluster cluster = new Cluster(ROOMY);
    cluster.nodes.forEach(node -> node.disk.syncTime(20 * MILLISECOND));
    List<Long> takeOver = new ArrayList<>();
    List<Long> requests = new ArrayList<>();
    cluster.lose =
        letter -> {
          switch (letter.message()) {
            case LogMessage.TakeOver _ -> takeOver.add(cluster.world.now());
            case LogMessage.RequestVote _ -> requests.add(cluster.world.now());
            default -> {}
          }
          return false;
        };
    handOverToSecond(cluster);
    assertThat(requests.getFirst() - takeOver.getFirst()).isLessThan(5 * MILLISECOND);
  }

  @Test
  void anHeirLeadsOnlyOnceItsTermIsSynced() {
    Cluster cluster = new Cluster(ROOMY);
    cluster.node(2).disk.syncTime(20 * MILLISECOND);
    List<Boolean> appends = new ArrayList<>();
    cluster.lose =
        letter -> {
          if (letter.message() instanceof LogMessage.Append append) {
            appends.add(termOnDisk(letter.from()) >= append.term());
          }
          return false;
        };
    handOverToSecond(cluster);
    assertThat(appends).containsOnly(true);
  }

  /** The leader has stepped down for it, and its votes wait for a sync that does not come. */
  @Test
  void anHeirWhoseDiskStallsIsPassedOverWithinASecondAndAHalf() {
    for (int seed = 1; seed <= 30; seed++) {
      Cluster cluster = new Cluster(seed, 3, ROOMY);
      Node heir = cluster.node(2);
      cluster.lose =
          letter -> {
            if (letter.message() instanceof LogMessage.TakeOver) {
              heir.disk.syncTime(600 * SECOND);
            }
            return false;
          };
      int term = heir.replica.term();
      cluster.offer(Integer.MAX_VALUE);
      cluster.want(List.of(heir, cluster.node(1), cluster.node(3)));
      cluster.await("it stands", () -> heir.replica.term() > term);
      cluster.write(20);
      assertThat(heir.isServing()).isFalse();
      assertThat(cluster.longestStallNanos).isLessThan(1_500 * MILLISECOND);
    }
  }

  private static int termOnDisk(Node node) {
    return node.read(files -> new Recovery(Cluster.LOG, node.id.node(), files)).term();
  }

  private static void handOverToSecond(Cluster cluster) {
    cluster.want(List.of(cluster.node(2), cluster.node(1), cluster.node(3)));
    cluster.await("the hand-over", () -> cluster.node(2).isServing());
  }

  @Test
  void aLeadersSlowDiskDelaysNothingAndItHandsOver() {
    Cluster cluster = new Cluster(ROOMY);
    cluster.node(1).disk.syncTime(2 * SECOND);
    cluster.offer(Integer.MAX_VALUE);
    cluster.await(
        "the hand-over", () -> cluster.node(2).isServing() || cluster.node(3).isServing());
    cluster.world.runFor(SECOND);
    assertThat(cluster.longestStallNanos).isLessThan(45 * MILLISECOND);
  }

  @Test
  void aLeaderKeepsTheLeadWhenEveryDiskIsAsSlow() {
    assertKeepsTheLeadOnSlowDisks(new Cluster(ROOMY));
  }

  @Test
  void itKeepsItOnEverySeed() {
    for (int seed = 1; seed <= 60; seed++) {
      assertKeepsTheLeadOnSlowDisks(new Cluster(seed, 3, ROOMY));
    }
  }

  private static void assertKeepsTheLeadOnSlowDisks(Cluster cluster) {
    cluster.nodes.forEach(node -> node.disk.syncTime(200 * MILLISECOND));
    cluster.offer(Integer.MAX_VALUE);
    assertThat(cluster.world.runUntil(() -> !cluster.node(1).isServing(), 120 * SECOND)).isFalse();
  }

  @Test
  void aLongTailIsKeptOnDiskAndNotInMemory() {
    Cluster cluster = new Cluster(new LogSettings(1 << 20, 32_768, 1000, 1 << 20, 1 << 20, false));
    cluster.isolate(cluster.node(3));
    cluster.write(3000);
    assertThat(cluster.node(1).replica.cached(1, 2900 * Node.FRAME_BYTES)).isNull();
    cluster.heal();
    cluster.awaitAgreement();
    assertThat(cluster.node(3).count("log.refilled")).isZero();
  }

  /** Entries reach MicroRaft three ways: proposed, sent by a leader, and read at a restart. */
  @Test
  void microRaftsEntriesHoldNoBytes() {
    Cluster cluster = new Cluster(new LogSettings(1 << 20, 32_768, 1000, 1 << 20, 1 << 20, false));
    cluster.write(3000);
    cluster.awaitAgreement();
    cluster.node(3).machine.kill();
    cluster.node(3).start();
    cluster.awaitAgreement();
    assertThat(cluster.node(3).replayed).as("all are in the tail").isGreaterThan(3000);
    assertThat(cluster.nodes)
        .allSatisfy(
            node ->
                assertThat(Heap.bytesHeldBy(node.replica)).isLessThan(3000 * Node.BODY_BYTES / 10));
  }

  @Test
  void aFollowerHoldsTheSegmentsBeforeItTakesTheirCheckpoint() {
    Cluster cluster = new Cluster(CRAMPED);
    Node follower = cluster.node(3);
    cluster.isolate(follower);
    cluster.write(300);
    cluster.heal();
    cluster.await("the checkpoint", () -> follower.applied.size() > 200);
    follower.machine.losePower();
    Map<String, String> kept = follower.segments();
    assertThat(kept).hasSizeGreaterThan(40);
    assertThat(cluster.node(1).segments()).containsAllEntriesOf(kept);
  }

  @Test
  void aLostLeaderIsReplacedWithinASecondAndAHalf() {
    for (int seed = 0; seed < 30; seed++) {
      Cluster cluster = new Cluster(seed, 3, ROOMY);
      cluster.node(1).machine.losePower();
      cluster.write(1);
      assertThat(cluster.longestStallNanos).as("seed %d", seed).isLessThan(1500 * MILLISECOND);
    }
  }
}
