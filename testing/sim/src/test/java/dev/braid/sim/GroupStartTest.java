package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each log hears of a group, or of its seek, in its own time. */
class GroupStartTest {
  private static final String TOPIC = "orders";
  private static final String GROUP = "ledger";
  private static final GroupSettings AT_THE_END = new GroupSettings(GroupSettings.END, true);

  private final SimCluster cluster = SimCluster.start(6);
  private final World world = cluster.world();
  private final SimAdmin admin = cluster.admin();
  private final LaneInfo root = createTopic();
  private final SimProducer producer = cluster.producer(TOPIC);

  /** A log whose leader has no replica of the controller, and so learns only by updates. */
  private final LogInfo remote =
      admin.view().logs().stream()
          .filter(log -> !governs(log.leader()) && log.id() != root.log())
          .findFirst()
          .orElseThrow();

  @Test
  void aGroupAtTheEndIsOwedAllThatFollowsItsAnswerThoughALogHearsLate() {
    admin.move(root.id(), remote.id());
    world.runFor(SECOND);
    SimGroup group = cluster.expectGroup(TOPIC, GROUP, AT_THE_END);
    group.owedSince(Long.MAX_VALUE);
    Trap news = deafenTheRemoteLog();
    admin.start(
        new Operation.EnsureGroup(TOPIC, GROUP, AT_THE_END),
        result -> {
          assertThat(result).isInstanceOf(Result.Done.class);
          group.owedSince(world.now());
        });
    trickle(3 * SECOND);
    news.disarm();
    trickle(3 * SECOND);

    cluster.worker(group);
    cluster.finish();
    assertThat(news.hasSprung()).isTrue();
    assertThat(group.handled()).isNotEmpty();
  }

  @ParameterizedTest(name = "it has a lane of the topic: {0}")
  @ValueSource(booleans = {true, false})
  void aLogThatIsDownHoldsUpOnlyTheNewGroupsOfItsTopics(boolean hasLane) {
    if (hasLane) {
      admin.move(root.id(), remote.id());
    }
    remote.voters().stream()
        .map(ReplicaId::node)
        .filter(node -> !governs(node))
        .forEach(node -> cluster.nodes().get(node - 1).machine().kill());

    for (GroupSettings settings : List.of(AT_THE_END, GroupSettings.DEFAULT)) {
      String name = "from" + settings.startMillis();
      Result result = admin.call(new Operation.EnsureGroup(TOPIC, name, settings));
      if (hasLane) {
        assertThat(Result.problemOf(result).code()).isEqualTo(Problem.Code.UNAVAILABLE);
      } else {
        assertThat(result).isInstanceOf(Result.Done.class);
      }
    }
  }

  @ParameterizedTest(name = "by a seek: {0}")
  @ValueSource(booleans = {true, false})
  void aGroupThatStartsAgainWaitsOutTheLeaseOfAWorkerThatWasNotTold(boolean seek) {
    SimGroup group = cluster.group(TOPIC, GROUP);
    SimWorker cutOff = workerInABacklog(group);
    SimWorker other = cluster.worker(group);
    world.runFor(SECOND);
    world.network().isolate(cutOff.machine());
    if (seek) {
      rewind();
    } else {
      admin.call(new Operation.DeleteGroup(TOPIC, GROUP), Result.Done.class);
      admin.call(new Operation.EnsureGroup(TOPIC, GROUP, GroupSettings.DEFAULT), Result.Done.class);
      other = cluster.worker(group);
    }
    cluster.finish();
    assertThat(other.handled()).containsExactlyElementsOf(cluster.history().sends());
  }

  @Test
  void aSeekWaitsOutNoLeaseThatHasBeenGivenBack() {
    SimGroup group = cluster.group(TOPIC, GROUP);
    world.runFor(8 * SECOND); // Every log's leader has been so for longer than a lease.
    workerInABacklog(group);
    long start = world.now();
    rewind();
    cluster.await("the replay", () -> group.redeliveries() > 0);

    assertThat(world.now() - start).isLessThan(SECOND);
    cluster.finish();
  }

  @ParameterizedTest(name = "the leader changes after the seek: {0}")
  @ValueSource(booleans = {false, true})
  void aSeekInASettledClusterWaitsOutALeaseThatWasNotGivenBack(boolean failover) {
    SimGroup group = cluster.group(TOPIC, GROUP);
    world.runFor(8 * SECOND);
    SimWorker cutOff = workerInABacklog(group);
    SimWorker other = cluster.worker(group);
    world.runFor(SECOND);
    world.network().isolate(cutOff.machine());
    rewind();
    if (failover) {
      world.runFor(100 * MILLISECOND);
      cluster.leaderOf(root.log()).stop();
    }

    cluster.await("the replay", () -> !other.handled().isEmpty());
    int handled = cutOff.handled().size();
    world.runFor(3 * SECOND);
    assertThat(cutOff.handled()).hasSize(handled);
  }

  @Test
  void aSeekWaitsForALogThatStillFeedsTheOldGroupAChild() {
    SimGroup group = cluster.group(TOPIC, GROUP);
    producer.send("merchant", "order");
    cluster.await("the parent has a message", () -> producer.pending() == 0);
    admin.move(root.id(), remote.id());
    workerInABacklog(group);
    cluster.worker(group);
    world.runFor(SECOND);
    Trap news = deafenTheRemoteLog();
    admin.start(new Operation.SeekGroup(TOPIC, GROUP, GroupSettings.BEGINNING), _ -> {});
    world.runFor(5 * SECOND);
    assertThat(news.hasSprung()).isTrue();
    assertThat(group.redeliveries()).isZero();

    news.disarm();
    cluster.await("the replay", () -> group.redeliveries() > 0);
    cluster.finish();
  }

  private LaneInfo createTopic() {
    admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    return admin.openLanes(TOPIC).getFirst();
  }

  private boolean governs(int node) {
    return admin.view().logs().get(Ids.CONTROLLER_LOG).voters().stream()
        .anyMatch(voter -> voter.node() == node);
  }

  /** Ten seconds of work, in one sub-key so that nobody can help. */
  private SimWorker workerInABacklog(SimGroup group) {
    for (int i = 0; i < 500; i++) {
      producer.send("merchant", "order");
    }
    SimWorker worker = cluster.worker(group).costing(20 * MILLISECOND);
    cluster.await("it has begun", () -> worker.handled().size() > 10);
    return worker;
  }

  private void rewind() {
    admin.call(new Operation.SeekGroup(TOPIC, GROUP, GroupSettings.BEGINNING), Result.Done.class);
  }

  private void trickle(long nanos) {
    for (long end = world.now() + nanos; world.now() < end; world.runFor(10 * MILLISECOND)) {
      producer.send("merchant", "order");
    }
  }

  private Trap deafenTheRemoteLog() {
    Machine leader = cluster.leaderOf(remote.id()).machine();
    return cluster
        .aim()
        .atPeerFrame(frame -> frame.to() == leader && isNews(frame.bytes()))
        .always()
        .drop();
  }

  private static boolean isNews(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame) instanceof PeerMessage.Update update
          && !update.changes().isEmpty();
    } catch (MalformedException greeting) {
      return false;
    }
  }
}
