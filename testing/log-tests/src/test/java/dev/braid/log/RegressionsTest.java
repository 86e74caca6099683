package dev.braid.log;

import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Failing seeds, told as scripts: a seed tells another story as soon as any code changes. */
class RegressionsTest {
  @Test
  void theOnlyElectableLogLearnsTheTermFromATrialVote() {
    Cluster cluster = new Cluster(ROOMY);
    Node ahead = cluster.node(1);
    cluster.lose =
        letter ->
            letter.from() == ahead
                || letter.to() == ahead
                || (letter.message() instanceof LogMessage.Vote ballot && !ballot.preVote());
    cluster.offer(1);
    cluster.await(
        "fruitless elections",
        () -> cluster.node(2).replica.term() > 4 && cluster.node(3).replica.term() > 4);
    cluster.world.runFor(10 * MILLISECOND);
    restart(cluster.node(2), cluster.node(3));
    cluster.heal();

    cluster.write(1);
  }

  @Test
  void aCandidateThatCannotWinDoesNotSilenceOneThatCan() {
    Cluster cluster = new Cluster(ROOMY);
    Node ahead = cluster.node(1);
    cluster.lose =
        letter ->
            letter.from() == ahead
                || (letter.message() instanceof LogMessage.Vote ballot && !ballot.preVote());
    cluster.offer(1);
    cluster.await("fruitless elections", () -> ahead.replica.term() > 6);
    cluster
        .node(cluster.node(2).replica.leader() == 3 ? 2 : 3)
        .machine
        .kill(); // The candidate's only voter.
    cluster.heal();
    cluster.offer(1);

    cluster.await("a leader", () -> cluster.leader().isPresent());
  }

  @Test
  void anEntryThatOnlyALearnerHasBarsNoCandidate() {
    Cluster cluster = new Cluster(ROOMY);
    Node leader = cluster.node(1);
    Node learner = cluster.add();
    cluster.want(List.of(leader, cluster.node(2), learner));
    learner.start();
    cluster.await("a learner", () -> learner.replica.leader() == 1);
    cluster.want(List.of());
    cluster.world.runFor(SECOND);

    cluster.lose = letter -> letter.to() != learner;
    leader.disk.syncTime(100 * SECOND);
    cluster.offer(1);
    cluster.world.runFor(20 * MILLISECOND);
    leader.disk.syncTime(MILLISECOND);
    leader.machine.losePower();
    restart(cluster.node(2), cluster.node(3));
    cluster.heal();
    cluster.world.runFor(SECOND);
    leader.start();

    cluster.write(1);
  }

  @Test
  void nobodyWaitsForAWitnessThatTheDirectoryHasDropped() {
    Cluster cluster = new Cluster(ROOMY);
    Node fresh = cluster.add();
    List<Node> staying = List.of(cluster.node(1), cluster.node(2), fresh);
    cluster.want(staying);
    fresh.start();
    cluster.await(
        "the removal", () -> !cluster.node(1).replica.voters().contains(cluster.node(3).id));
    long removal = cluster.node(1).replica.views().getFirst().index();

    cluster.node(3).machine.kill();
    restart(cluster.node(1), cluster.node(2));
    List<ReplicaId> wanted = staying.stream().map(node -> node.id).toList();
    LogInfo info = new LogInfo(Cluster.LOG, wanted, wanted, removal, 1, 1);
    staying.forEach(node -> node.replica.direct(info, 100));

    cluster.write(1);
  }

  @Test
  void theCacheDoesNotOfferAnEntryThatItHasDropped() {
    Cluster cluster = new Cluster(new LogSettings(1 << 20, 16, 1 << 20, 1 << 20, 1 << 20, false));
    assertThat(cluster.node(1).replica.cached(1, 0)).isNotNull();

    cluster.write(100);

    assertThat(cluster.node(1).replica.cached(1, 0)).isNull();
  }

  private static void restart(Node... nodes) {
    for (Node node : nodes) {
      node.machine.losePower();
      node.start();
    }
  }

  @Test
  void aNewLeaderWhoseOnlyFollowerIsFullRefusesMessagesAtOnce() {
    Cluster cluster = new Cluster(ROOMY);
    Node full = cluster.node(3);
    full.replica.setReserveBytes(full.disk.freeBytes() + 1);
    cluster.lose =
        letter -> letter.from() == full && letter.message() instanceof LogMessage.RequestVote;
    cluster.node(1).machine.losePower();

    cluster.await("node 2 leads", cluster.node(2)::isServing);

    assertThat(cluster.node(2).replica.availableBytes()).isZero();
  }

  /** The vouch was given before anyone knew that another disk had been admitted as that node. */
  @Test
  void aFenceRevokesAVouchAndASecondVouchRestartsTheLog() {
    Cluster cluster = new Cluster(ROOMY);
    Node fenced = cluster.node(2);
    cluster.node(3).machine.losePower();
    fenced.machine.kill();
    fenced.start();
    fenced.run(fenced.replica::vouch);
    cluster.write(1);

    fenced.run(fenced.replica::distrust);
    cluster.world.runFor(5 * SECOND);
    assertThat(fenced.replica.report().detail()).endsWith("waits to hear from nodes [3]");

    fenced.run(fenced.replica::vouch);
    cluster.write(1);
  }
}
