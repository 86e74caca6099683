package dev.braid.log;

import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.Cluster.Letter;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rule for restarted replicas. Most tests play a counter-example from
 * testing/models/restart.pml.
 */
class RestartTest {
  private final Cluster cluster = new Cluster(ROOMY);
  private final Node leader = cluster.node(1);
  private final Node forgetful = cluster.node(2);
  private final Node behind = cluster.node(3);

  /** Leaves acknowledged entries on the leader alone. */
  private void writePastOneReplicaAndRollBackTheOther(boolean wipe) {
    SimDisk.Backup old = forgetful.disk.backUp();
    cluster.isolate(behind);
    cluster.write(20);
    forgetful.machine.kill();
    if (wipe) {
      forgetful.disk.wipe();
    } else {
      forgetful.disk.restore(old);
    }
  }

  private void assertNobodyLeadsUntilTheOldLeaderReturns() {
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.leader()).isEmpty();
    leader.start();
    cluster.write(1);
    cluster.awaitAgreement();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsForBothOthers(boolean wipe) {
    writePastOneReplicaAndRollBackTheOther(wipe);
    leader.machine.kill();
    cluster.heal();
    forgetful.start();
    cluster.world.runFor(SECOND);
    assertThat(forgetful.replica.report().detail()).endsWith("to hear from nodes [1]");
    assertNobodyLeadsUntilTheOldLeaderReturns();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHelpsElectNoLogBehindTheirs(boolean wipe) {
    writePastOneReplicaAndRollBackTheOther(wipe);
    cluster.lose = letter -> letter.message() instanceof LogMessage.Append;
    forgetful.start();
    cluster.await(
        "the inquiry", () -> forgetful.role() == Role.CATCHING_UP && forgetful.replica.term() > 0);
    leader.machine.kill();
    cluster.heal();
    assertNobodyLeadsUntilTheOldLeaderReturns();
  }

  /** The leader's last entry reached one follower, and not its own disk. */
  @Test
  void aReplicaNamesTheLostWitnessThatAloneHadAnEntry() {
    Cluster log = new Cluster(Cluster.ROOMY);
    Node restarted = log.node(1);
    Node ahead = log.node(2);
    SimDisk.Backup synced = restarted.disk.backUp();
    long before = ahead.replica.report().lastIndex();
    log.lose = it -> it.message() instanceof LogMessage.OfRaft && it.to() != ahead;
    log.offer(1);
    log.await("the entry", () -> ahead.replica.report().lastIndex() > before);
    restarted.machine.losePower();
    restarted.disk.restore(synced);
    restarted.start();
    log.await("the rejoin", () -> restarted.replica.report().role() == Role.CATCHING_UP);

    ahead.machine.losePower();
    log.heal();
    log.world.runFor(10 * SECOND);

    assertThat(log.leader()).isEmpty();
    assertThat(restarted.replica.report().detail()).endsWith("waits to hear from nodes [2]");
    restarted.run(restarted.replica::vouch);
    log.write(1);
  }

  /** The leader sent an entry, was acknowledged, and testifies while its own sync is under way. */
  @Test
  void aTestimonyCoversWhatIsStillBeingSynced() {
    SimDisk.Backup old = forgetful.disk.backUp();
    List<Letter> sent = new ArrayList<>();
    cluster.lose = letter -> sent.add(letter) && letter.to() == behind;
    leader.disk.syncTime(150 * MILLISECOND);
    long before = cluster.acknowledged;
    cluster.offer(1);
    cluster.world.runFor(20 * MILLISECOND);
    assertThat(cluster.acknowledged).isEqualTo(before);

    forgetful.machine.kill();
    forgetful.disk.restore(old);
    cluster.lose = letter -> letter.message() instanceof LogMessage.Append;
    forgetful.start();
    cluster.await("the commit", () -> cluster.acknowledged > before);
    cluster.await("the inquiry", () -> forgetful.role() != Role.WAITING);
    leader.machine.kill();
    cluster.heal();
    assertNobodyLeadsUntilTheOldLeaderReturns();
  }

  @Test
  void aTestimonyFromBeforeTheRestartIsNotBelieved() {
    List<Letter> sent = new ArrayList<>();
    cluster.lose = letter -> !sent.add(letter);
    forgetful.machine.kill();
    forgetful.start();
    cluster.await("the first inquiry", () -> forgetful.role() == Role.FOLLOWER);

    writePastOneReplicaAndRollBackTheOther(false);
    leader.machine.kill();
    cluster.heal();
    forgetful.start();
    cluster.world.runFor(50 * MILLISECOND);
    sent.stream()
        .filter(letter -> letter.message() instanceof LogMessage.Testimony)
        .forEach(cluster::deliver);
    assertNobodyLeadsUntilTheOldLeaderReturns();
  }

  @Test
  void itDoesNotVoteAgainInATermThatItHasForgotten() {
    SimDisk.Backup old = forgetful.disk.backUp();
    cluster.want(List.of(behind, leader, forgetful));
    cluster.await("the hand-over", behind::isServing);
    cluster.awaitAgreement();
    int term = behind.replica.term();
    forgetful.machine.kill();
    forgetful.disk.restore(old);

    List<LogMessage.Vote> ballots = new ArrayList<>();
    cluster.lose =
        letter ->
            letter.message() instanceof LogMessage.Vote ballot
                ? ballots.add(ballot)
                : letter.message() instanceof LogMessage.OfRaft;
    forgetful.start();
    cluster.await("the inquiry", () -> forgetful.role() == Role.CATCHING_UP);
    cluster.deliver(
        new Letter(
            leader,
            forgetful,
            new LogMessage.RequestVote(false, term, new Point(term, 99), false, 5)));
    cluster.world.runFor(20 * MILLISECOND);
    assertThat(ballots).containsExactly(new LogMessage.Vote(false, term, false, 5));
  }

  /** A vote for what it stood on before its disk was rolled back may arrive at any time. */
  @Test
  void aVoteCountsOnlyForTheRequestThatItAnswers() {
    List<Letter> votes = new ArrayList<>();
    cluster.lose =
        letter ->
            letter.message() instanceof LogMessage.Vote vote
                && vote.granted()
                && !vote.preVote()
                && votes.add(letter);
    leader.machine.kill();
    cluster.await("a vote", () -> !votes.isEmpty());
    Letter letter = votes.getFirst();
    LogMessage.Vote vote = (LogMessage.Vote) letter.message();
    long forgotten = vote.nonce() + 1;
    cluster.deliver(
        new Letter(
            letter.from(), letter.to(), new LogMessage.Vote(false, vote.term(), true, forgotten)));
    cluster.world.runFor(20 * MILLISECOND);
    assertThat(cluster.leader()).isEmpty();

    cluster.deliver(letter);
    cluster.world.runFor(20 * MILLISECOND);
    assertThat(cluster.leader()).contains(letter.to());
  }

  @Test
  void aLogThatLostPowerEverywhereComesBackByItself() {
    cluster.offer(1000);
    cluster.world.runFor(100 * MILLISECOND);
    cluster.nodes.forEach(node -> node.machine.losePower());
    cluster.nodes.forEach(Node::start);
    cluster.write(1);
    cluster.awaitAgreement();
  }

  @ParameterizedTest(name = "its port is found closed: {0}")
  @ValueSource(booleans = {false, true})
  void aLeaderDoesNotListASwappedDiskAsInSync(boolean refused) {
    cluster.await("all are in sync", () -> leader.replica.report().inSync().size() == 3);
    forgetful.machine.kill();
    forgetful.disk.wipe();
    cluster.world.runFor(10 * MILLISECOND);
    cluster.lose = letter -> letter.message() instanceof LogMessage.Fetched;
    if (refused) {
      leader.run(() -> leader.replica.onRefused(2));
    } else {
      forgetful.start();
    }

    for (int i = 0; i < 50; i++) {
      cluster.world.runFor(10 * MILLISECOND);
      assertThat(leader.replica.report().inSync()).containsExactly(1, 3);
    }
  }

  @Test
  void anOperatorMayVouchForADisk() {
    leader.machine.kill();
    forgetful.machine.kill();
    forgetful.start();
    cluster.world.runFor(5 * SECOND);
    assertThat(forgetful.role()).isEqualTo(Role.WAITING);
    forgetful.run(forgetful.replica::vouch);
    cluster.write(1);
  }

  @Test
  void nobodyMayVouchForAnEmptyDisk() {
    writePastOneReplicaAndRollBackTheOther(true);
    leader.machine.kill();
    cluster.heal();
    forgetful.start();
    cluster.world.runFor(SECOND);
    forgetful.run(forgetful.replica::vouch);
    assertNobodyLeadsUntilTheOldLeaderReturns();
  }

  /** What it has copied from the replica that is behind must not pass for its own old log. */
  @Test
  void norAfterItHasCopiedALogAndRestarted() {
    writePastOneReplicaAndRollBackTheOther(true);
    leader.machine.kill();
    cluster.heal();
    forgetful.start();
    cluster.world.runFor(SECOND);
    forgetful.machine.kill();
    forgetful.start();
    cluster.world.runFor(SECOND);
    forgetful.run(forgetful.replica::vouch);
    assertNobodyLeadsUntilTheOldLeaderReturns();
  }

  @Test
  void twoEmptyDisksDoNotReopenTheLogFromTheThird() {
    writePastOneReplicaAndRollBackTheOther(true);
    leader.machine.kill();
    SimDisk.Backup volume = leader.disk.unmount();
    cluster.heal();
    leader.start();
    forgetful.start();
    cluster.world.runFor(SECOND);
    assertThat(forgetful.replica.report().detail()).contains("nodes [1] lost data too");
    assertThat(forgetful.count("log.two_copies_lost")).isOne();
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.leader()).isEmpty();

    leader.machine.kill();
    leader.disk.restore(volume);
    assertNobodyLeadsUntilTheOldLeaderReturns();
  }

  /** What the leader said before it was wiped is the only record of what the other one lost. */
  @Test
  void aWipedReplicaDoesNotLowerItsFloorForAnotherWipedOne() {
    writePastOneReplicaAndRollBackTheOther(true);
    cluster.lose = letter -> letter.message() instanceof LogMessage.Append;
    forgetful.start();
    cluster.world.runFor(200 * MILLISECOND);
    leader.machine.kill();
    leader.disk.wipe();
    leader.start();
    cluster.heal();
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.leader()).isEmpty();
  }

  /** The leader testifies to an entry that nobody else has, and then loses its disk. */
  @Test
  void oneEmptyReplicaDoesNotBlockTwoIntactOnes() {
    forgetful.machine.kill();
    cluster.lose = letter -> letter.message() instanceof LogMessage.Append;
    cluster.offer(1);
    cluster.world.runFor(20 * MILLISECOND);
    forgetful.start();
    cluster.await("the inquiry", () -> forgetful.role() == Role.CATCHING_UP);
    leader.machine.kill();
    leader.disk.wipe();
    cluster.heal();
    leader.start();
    cluster.write(1);
    cluster.awaitAgreement();
  }

  @Test
  void emptyDisksNeverFoundALogAgain() {
    cluster.nodes.forEach(node -> node.machine.kill());
    cluster.nodes.forEach(node -> node.disk.wipe());
    cluster.nodes.forEach(Node::start);
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.nodes).allMatch(node -> node.role() == Role.WAITING);
  }
}
