package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.node.Broker;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Failing seeds, told as scripts: a seed tells another story as soon as any code changes. */
class RegressionsTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final LaneInfo lane = createTopic();
  private final SimGroup group = cluster.group("orders", "ledger");
  private final SimProducer producer = cluster.producer("orders");
  private final Machine leader = cluster.leaderOf(lane.log()).machine();

  private LaneInfo createTopic() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    return cluster.admin().openLanes("orders").getFirst();
  }

  @Test
  void aMergeWaitsForALaneThatIsReservedButNotYetOpen() {
    List<LaneInfo> halves = cluster.admin().split(lane.id(), 2);
    long left = gather(halves.getFirst(), lane.log() % 3 + 1).id();
    long right = gather(halves.getLast(), lane.log()).id();

    // The word to open it, and the news of it, are both late in reaching the lane's new log.
    Machine target = cluster.leaderOf(Ids.logOf(left)).machine();
    cluster.aim().atLogLine("sealed: kind=MOVE", _ -> delayPeersOf(target));
    var move = new Operation.MoveLane(right, Ids.logOf(left));
    long moved = cluster.admin().call(move, Result.Moved.class).child();

    cluster.admin().call(new Operation.MergeLanes(left, List.of(moved)), Result.Done.class);
  }

  private LaneInfo gather(LaneInfo child, int log) {
    return child.log() == log ? child : cluster.admin().move(child.id(), log);
  }

  private void delayPeersOf(Machine node) {
    for (Machine peer : Stream.concat(others().stream(), Stream.of(leader)).toList()) {
      cluster.aim().atPeerFrame(it -> it.from() == peer && it.to() == node).hold(300 * MILLISECOND);
    }
  }

  @Test
  void aNodeRedialsAPeerThatItHearsButCannotReach() {
    Machine follower = others().getFirst();
    cluster
        .aim()
        .atPeerFrame(frame -> frame.from() == leader && frame.to() == follower)
        .hold(600 * SECOND);
    producer.send("merchant", "order");
    cluster.world().runFor(5 * SECOND);

    cluster.awaitWhole();
  }

  @Test
  void aDeposedLeadersLateAssignmentDoesNotDivertProgress() {
    Trap late = cluster.aim().atReply(Reply.Assign.class, _ -> true).hold(2 * SECOND);
    cluster.worker(group);
    cluster.await("the assignment", late::hasSprung);
    cluster.world().network().partition(List.of(leader), others());
    cluster.world().runFor(3 * SECOND);

    producer.send("merchant", "order");
    cluster.await("the delivery", () -> group.handled().size() == 1);
    cluster.admin().split(lane.id(), 2);
    producer.send("merchant", "order");

    cluster.finish();
  }

  @Test
  void aReturnThatIsStillOnItsWayFreesNoLiveLease() {
    SimWorker slow = cluster.worker(group).costing(100 * MILLISECOND);
    producer.send("merchant", "order");
    cluster.await("the first delivery", () -> group.handled().size() == 1);
    Trap late = cluster.aim().atRequest(Request.Return.class, _ -> true).hold(7 * SECOND);
    slow.setPaused(true);
    slow.setPaused(false);
    cluster.await("the return", late::hasSprung);

    // Another node leads for a while, and offers the worker the same grant.
    cluster.world().network().partition(List.of(leader), others());
    cluster.world().runFor(1_500 * MILLISECOND);
    cluster.world().network().heal();
    for (int i = 0; i < 100; i++) {
      producer.send("merchant", "order");
    }
    cluster.world().runFor(5 * SECOND);
    assertThat(cluster.leaderOf(lane.log()).machine()).isSameAs(leader);
    cluster.aim().atReply(Reply.Revoke.class, _ -> true).hold(SECOND);
    cluster.worker(group);

    cluster.finish();
  }

  @Test
  void aChildDoesNotExpireBeforeItsParentInAnotherLog() {
    cluster.worker(group);
    cluster
        .admin()
        .call(
            new Operation.AlterTopic(
                "orders", TopicSettings.DEFAULT.withSplitting(false).withRetentionBytes(10_000)));
    producer.send("merchant", "order");
    cluster.await("the first delivery", () -> group.handled().size() == 1);
    LaneInfo child = cluster.admin().move(lane.id(), lane.log() % 3 + 1);
    for (int i = 0; i < 20; i++) {
      producer.send("merchant", "order", 1_000);
    }
    cluster.await("the rest", () -> group.handled().size() == 21);

    cluster.await("the child expires", () -> cluster.admin().read(child.id()).isEmpty());

    assertThat(cluster.admin().read(lane.id())).isEmpty();
  }

  @Test
  void aNodeThatIsLostInTheMiddleOfADrainIsReplaced() {
    cluster.addNode();
    cluster.awaitWhole();
    cluster.admin().call(new Operation.DrainNode(2, true));
    cluster.nodes().get(2).destroy();
    cluster.world().runFor(SECOND);
    cluster.admin().call(new Operation.DrainNode(2, false));

    cluster.awaitWhole();
  }

  @Test
  void aLogThatLosesAFounderBeforeItFormsIsFoundedAfresh() {
    SimNode added = cluster.addNode();
    Broker controller = cluster.leaderOf(Ids.CONTROLLER_LOG).broker();
    cluster.await("a fourth log", () -> controller.view().log(4).isPresent());
    assertThat(controller.view().log(4).orElseThrow().term()).isZero();
    added.destroy();

    cluster.awaitWhole();
  }

  private List<Machine> others() {
    return cluster.nodes().stream().map(SimNode::machine).filter(it -> it != leader).toList();
  }
}
