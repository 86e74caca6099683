package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static java.util.Collections.disjoint;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controller calls a replacement off just as the log's leader removes the outgoing voter. */
class CalledOffTest {
  private static final long STALL_NANOS =
      (Tuning.DEFAULT.replaceAfterMillis() + 10_000) * MILLISECOND;

  private final SimCluster cluster = SimCluster.start(9);
  private final int log = logApartFromTheController();

  /** Seed 4346. With two voters left the learner may be the third, so a restart must hear it. */
  @Test
  void theLearnerIsNotDeletedWhileItIsAMember() {
    List<SimNode> voters = votersOf(info());
    SimNode leader = cluster.leaderOf(log);
    List<SimNode> followers = voters.stream().filter(node -> node != leader).toList();
    List<Machine> removing = new ArrayList<>();
    cluster.aim().atLogLine("log " + log + ": repair step REMOVE", removing::add);
    cluster.admin().call(new Operation.DrainNode(followers.getLast().id(), true));
    cluster.world().runUntil(() -> !removing.isEmpty(), 60 * SECOND);
    assertThat(removing).containsExactly(leader.machine());

    // The removal cannot commit, and the controller gives the learner up for lost.
    followers.forEach(node -> node.machine().disk().syncTime(STALL_NANOS));
    ReplicaId learner =
        info().wanted().stream()
            .filter(it -> !info().voters().contains(it))
            .findAny()
            .orElseThrow();
    nodeOf(learner).machine().kill();
    cluster.admin().call(new Operation.DrainNode(followers.getLast().id(), false));
    cluster.await("it is called off", () -> !info().wanted().contains(learner));
    nodeOf(learner).start();
    cluster.world().runFor(2 * SECOND);

    voters.forEach(node -> node.machine().kill());
    followers.forEach(node -> node.machine().disk().syncTime(MILLISECOND));
    voters.forEach(SimNode::start);

    cluster.awaitWhole();
  }

  /** So that the controller works on while its disks are stalled. */
  private int logApartFromTheController() {
    cluster.world().runFor(5 * SECOND);
    List<LogInfo> logs = cluster.admin().view().logs();
    return logs.stream()
        .filter(it -> disjoint(votersOf(it), votersOf(logs.getFirst())))
        .findFirst()
        .orElseThrow()
        .id();
  }

  private List<SimNode> votersOf(LogInfo info) {
    return info.voters().stream().map(this::nodeOf).toList();
  }

  private LogInfo info() {
    return cluster.leaderOf(Ids.CONTROLLER_LOG).broker().view().log(log).orElseThrow();
  }

  private SimNode nodeOf(ReplicaId replica) {
    return cluster.nodes().get(replica.node() - 1);
  }
}
