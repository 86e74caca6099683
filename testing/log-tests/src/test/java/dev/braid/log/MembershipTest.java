package dev.braid.log;

import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Entry;
import dev.braid.log.store.MemberChange;
import dev.braid.log.store.MemberChange.Step;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 4 replaces node 3, which is in the same zone. Node 1 leads. */
class MembershipTest {
  /** More than a replacement sends between the first message of one step and that of the next. */
  private static final int MESSAGES_PER_STEP = 24;

  private Cluster cluster;

  @ParameterizedTest(name = "nodes {0}")
  @ValueSource(strings = {"1", "2", "3", "4", "3 4"})
  void writesGoOnAfterTheLossOfANodeOrAZoneAtAnyMessage(String lost) {
    for (Step step : Step.values()) {
      for (int message = 0; message < MESSAGES_PER_STEP; message++) {
        beginReplacement();
        cluster.offer(Integer.MAX_VALUE);
        List<Node> victims =
            Arrays.stream(lost.split(" ")).map(id -> cluster.node(Integer.parseInt(id))).toList();
        runUntilMessage(step, message, victims);
        victims.forEach(node -> node.machine.losePower());

        cluster.write(10);

        assertThat(cluster.longestStallNanos)
            .as("lost at message %d of %s", message, step)
            .isLessThan(3 * SECOND);
      }
    }
  }

  /** That message and all later ones are lost, if they are from or to a victim. */
  private void runUntilMessage(Step step, int number, List<Node> victims) {
    int[] sent = {0};
    cluster.lose =
        letter -> {
          sent[0] += sent[0] > 0 || carries(letter, step) ? 1 : 0;
          return sent[0] > number
              && (victims.contains(letter.from()) || victims.contains(letter.to()));
        };
    cluster.await("the message", () -> sent[0] > number);
  }

  @Test
  void aNewcomerIsAddedThoughOneThatWasChosenLaterGotInFirst() {
    Cluster log = new Cluster(Cluster.ROOMY);
    Node earlier = log.add();
    log.want(List.of(log.node(1), log.node(2), earlier));
    Node later = log.add();
    log.want(List.of(log.node(1), later, earlier));
    later.start();
    log.await("the first repair", () -> log.node(1).replica.voters().contains(later.id));

    earlier.start();

    log.await("the second repair", () -> log.node(1).replica.voters().contains(earlier.id));
  }

  @Test
  void fourVotersCommitOnlyOnThreeCopies() {
    stayAtFourVoters();
    cluster.node(2).machine.kill();
    cluster.node(3).machine.kill();
    long before = cluster.acknowledged;

    cluster.offer(1);
    cluster.world.runFor(5 * SECOND);

    assertThat(cluster.acknowledged).isEqualTo(before);
  }

  @Test
  void theLeadersCopyIsOneOfTheThreeOnlyOnceSynced() {
    stayAtFourVoters();
    cluster.node(2).machine.kill();
    cluster.node(1).disk.syncTime(80 * MILLISECOND);
    List<byte[]> durable = new ArrayList<>();
    cluster.node(1).disk.onDurable(durable::add);

    cluster.write(1);

    assertThat(durable).filteredOn(write -> write.length == Node.FRAME_BYTES).hasSize(1);
  }

  /** Node 2 still hears node 1, and so refuses its vote to the two that do not. */
  @Test
  void aLeaderOfFourVotersThatHearsOnlyOneGivesWay() {
    stayAtFourVoters();
    Node leader = cluster.node(1);
    Node loyal = cluster.node(2);
    cluster.lose =
        letter ->
            (letter.from() == leader && letter.to() != loyal)
                || (letter.to() == leader && letter.from() != loyal);

    cluster.write(3);

    assertThat(cluster.longestStallNanos).isLessThan(3 * SECOND);
  }

  /** A controller that led on so would answer heartbeats, and nobody would admit a new disk. */
  @Test
  void aLeaderThatHearsOnlyItsLearnerStepsDown() {
    beginReplacement();
    awaitLetter(letter -> carries(letter, Step.ADD_LEARNER));
    cluster.world.runFor(20 * MILLISECOND);
    cluster.node(2).machine.losePower();
    cluster.node(3).machine.losePower();
    cluster.offer(1);
    cluster.world.runFor(3 * SECOND);

    assertThat(cluster.node(1).replica.isServing()).isFalse();
  }

  /** The directory says nothing once the promotion is written, so nobody is removed. */
  private void stayAtFourVoters() {
    beginReplacement();
    awaitLetter(letter -> carries(letter, Step.PROMOTE));
    cluster.node(4).disk.syncTime(300 * MILLISECOND);
    cluster.want(List.of());
    cluster.world.runFor(SECOND);
    cluster.node(4).disk.syncTime(MILLISECOND);
    cluster.write(3);
    cluster.awaitAgreement();
    assertThat(cluster.node(1).replica.voters()).hasSize(4);
  }

  /**
   * Found by Spin. Node 1 keeps a promotion that no other voter has, so it needs the learner's
   * vote. Node 2 is elected meanwhile, and is lost before any voter has its first entry.
   */
  @Test
  void aLearnerNeverRunsAheadOfEveryVoter() {
    beginReplacement();
    awaitLetter(letter -> carries(letter, Step.PROMOTE));
    Node old = cluster.node(1);
    cluster.lose =
        letter ->
            letter.from() == old
                || (letter.to() == old && letter.from() != cluster.node(4))
                || (letter.message() instanceof LogMessage.Append && letter.to() != cluster.node(4))
                || (letter.message() instanceof LogMessage.RequestVote
                    && letter.from() != cluster.node(2));
    cluster.await("node 2 is elected", () -> cluster.node(4).replica.leader() == 2);
    cluster.world.runFor(100 * MILLISECOND);
    cluster.node(2).machine.losePower();
    cluster.heal();

    cluster.write(1);
  }

  /** Only the learner has its promotion, so only it can tell node 1 whom that has voted for. */
  @Test
  void aRestartedVoterWaitsForTheLearner() {
    beginReplacement();
    awaitLetter(letter -> carries(letter, Step.ADD_LEARNER));
    cluster.world.runFor(20 * MILLISECOND);
    Node voter = cluster.node(1);
    SimDisk.Backup old = voter.disk.backUp();
    awaitLetter(letter -> carries(letter, Step.PROMOTE));
    cluster.isolate(cluster.node(4));
    voter.machine.kill();
    voter.disk.restore(old);
    voter.start();
    cluster.world.runFor(500 * MILLISECOND);

    assertThat(voter.replica.report().detail()).endsWith("waits to hear from nodes [4]");
  }

  @ParameterizedTest
  @EnumSource(names = {"ADD_LEARNER", "PROMOTE"})
  void aReplicaThatTheDirectoryDropsIsKeptUntilItsRemovalIsCommitted(Step reached) {
    beginReplacement();
    awaitLetter(letter -> carries(letter, reached));
    cluster.world.runFor(20 * MILLISECOND);
    List<ReplicaId> old = cluster.nodes.stream().limit(3).map(node -> node.id).toList();

    cluster.node(4).replica.direct(new LogInfo(Cluster.LOG, old, old, 0, 1, 1), 100);

    assertThat(cluster.node(4).replica.mayBeDeleted()).isFalse();

    cluster.node(4).replica.direct(new LogInfo(Cluster.LOG, old, old, 1_000, 1, 1), 101);
    assertThat(cluster.node(4).replica.mayBeDeleted()).isTrue();
  }

  @Test
  void aLearnerWhoseAdditionWasTruncatedIsDeleted() {
    beginReplacement();
    awaitLetter(letter -> carries(letter, Step.ADD_LEARNER));
    Replica learner = cluster.node(4).replica;
    cluster.await("the learner has its addition", () -> learner.views().size() == 2);
    cluster.isolate(cluster.node(4));
    long added = learner.views().getLast().index();
    List<ReplicaId> old = cluster.nodes.stream().limit(3).map(node -> node.id).toList();

    learner.direct(new LogInfo(Cluster.LOG, old, old, 0, 1, 1), 100);
    assertThat(learner.mayBeDeleted()).as("while the leader that added it leads").isFalse();

    learner.direct(new LogInfo(Cluster.LOG, old, old, added, 2, 2), 101);
    assertThat(learner.mayBeDeleted()).as("if the next leader has the addition").isFalse();

    learner.direct(new LogInfo(Cluster.LOG, old, old, 0, 2, 2), 102);
    assertThat(learner.mayBeDeleted()).as("if the next leader lacks it").isTrue();
  }

  /**
   * Node 3 is gone, and the learner loses power before it has deleted its loss marker. If node 1
   * restarted with a promotion, it would need the learner's vote, and would refuse node 2 its own.
   */
  @Test
  void aLearnerIsNotPromotedWhileItsDiskCountsAsEmpty() {
    beginReplacement();
    Node learner = cluster.node(4);
    cluster.node(3).machine.losePower();
    awaitLetter(letter -> letter.from() == learner && acknowledgesAll(letter));
    learner.machine.losePower();
    cluster.world.runFor(500 * MILLISECOND);
    cluster.node(1).machine.kill();
    List<Node> restarted = List.of(cluster.node(1), learner);
    restarted.forEach(Node::start);
    cluster.world.runFor(SECOND);
    restarted.forEach(node -> node.run(node.replica::vouch));

    cluster.write(1);
  }

  /**
   * The leader's removal of node 3 reaches nobody, and node 2 is elected by four voters. Two of
   * those share a zone, which is lost before node 2 has committed anything.
   */
  @ParameterizedTest(name = "nodes {0}")
  @ValueSource(strings = {"3", "3 4"})
  @KnownBug(
      value = "zone-lost-in-a-promotion",
      failure = "1 acknowledgements among .*leader=0",
      cases = "3 4")
  void writesGoOnAfterAZoneIsLostJustAfterAnElection(String lost) {
    beginReplacement();
    Node old = cluster.node(1);
    Node heir = cluster.node(2);
    boolean[] removing = {false};
    cluster.lose =
        letter -> {
          removing[0] |= carries(letter, Step.REMOVE);
          boolean rival =
              letter.message() instanceof LogMessage.RequestVote && letter.from() != heir;
          boolean append = letter.message() instanceof LogMessage.Append;
          return removing[0] && (letter.from() == old || rival || append);
        };
    cluster.await(
        "node 2 is elected",
        () ->
            heir.replica.report().leader() == 2
                && heir.replica.report().lastIndex() == old.replica.report().lastIndex());
    Arrays.stream(lost.split(" "))
        .forEach(id -> cluster.node(Integer.parseInt(id)).machine.losePower());
    cluster.heal();

    cluster.write(1);
  }

  /**
   * Nodes 2 and 3 are a majority, and enough for the newcomer to copy the log and take an epoch.
   */
  @Test
  void aLeaderThatMissedTheNewcomersInquiryStillAddsIt() {
    beginReplacement();
    Node fresh = cluster.node(4);
    cluster.lose = letter -> letter.from() == fresh && letter.to() == cluster.node(1);
    cluster.world.runFor(5 * SECOND);
    assertThat(fresh.epoch()).isNotZero();
    cluster.heal();

    cluster.await("the replacement", () -> cluster.node(1).replica.voters().contains(fresh.id));
  }

  /** The controller can want two changes at once, if it calls one off that was already made. */
  @ParameterizedTest(name = "the first newcomer is on the machine of node {0}")
  @ValueSource(ints = {2, 3})
  void noChangeLeavesTwoVotersOnOneMachine(int neighbour) {
    cluster = new Cluster(ROOMY);
    Node first = cluster.add();
    Node second = cluster.add();
    cluster.machines.put(first.id.node(), "n" + neighbour);
    cluster.want(List.of(cluster.node(1), first, second));
    first.start();
    Replica leader = cluster.node(1).replica;
    cluster.await(
        "the first change",
        () -> leader.voters().contains(first.id) && leader.voters().size() == 3);

    assertThat(leader.voters()).doesNotContain(cluster.node(neighbour).id);
  }

  private boolean acknowledgesAll(Cluster.Letter letter) {
    return letter.message() instanceof LogMessage.Appended appended
        && appended.lastIndex() == letter.to().replica.report().lastIndex();
  }

  private void beginReplacement() {
    cluster = new Cluster(ROOMY);
    Node fresh = cluster.add();
    cluster.want(List.of(cluster.node(1), cluster.node(2), fresh));
    fresh.start();
  }

  private void awaitLetter(Predicate<Cluster.Letter> test) {
    boolean[] seen = {false};
    cluster.lose =
        letter -> {
          seen[0] |= test.test(letter);
          return false;
        };
    cluster.await("the message", () -> seen[0]);
  }

  private static boolean carries(Cluster.Letter letter, Step step) {
    return letter.message() instanceof LogMessage.Append append
        && append.frames().stream()
            .flatMap(
                frame -> Optional.ofNullable(Entry.parse(Cluster.LOG, frame).change()).stream())
            .map(MemberChange::step)
            .anyMatch(step::equals);
  }
}
