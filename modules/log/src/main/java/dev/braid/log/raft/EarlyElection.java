package dev.braid.log.raft;

import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.List;

/**
 * Skips the election timeout when the leader is known to be gone. Time without a leader turns into
 * a burst of resends, which would delay the next leader's other logs.
 *
 * <p>A wrong guess is harmless: the other follower rejects the pre-vote unless it has lost the
 * leader too.
 */
final class EarlyElection {
  /** The wait for a dead leader's in-flight messages, which would reset the timeout. */
  private static final long SETTLE_NANOS = 5 * Clock.MILLISECOND;

  /** A leader that stepped down becomes a candidate, and gets this long to win again. */
  private static final long REELECTION_GRACE_NANOS = 150 * Clock.MILLISECOND;

  /** Followers start their elections this far apart, to avoid a split vote. */
  private static final long STAGGER_NANOS = 30 * Clock.MILLISECOND;

  private final ReplicaContext context;
  private final RaftScheduler scheduler;
  private final RaftNodeImpl node;
  private final RaftState state;

  EarlyElection(ReplicaContext context, RaftScheduler scheduler, RaftNodeImpl node) {
    this.context = context;
    this.scheduler = scheduler;
    this.node = node;
    this.state = node.state();
  }

  /** The peer refused a connection, so its process has ended. */
  void onRefused(int peer) {
    if (state.leader() != null && Endpoint.idOf(state.leader()).node() == peer) {
      expireLeader(Endpoint.idOf(state.leader()), SETTLE_NANOS);
    }
  }

  void onRequestVote(ReplicaId candidate) {
    if (new Endpoint(candidate).equals(state.leader())) {
      expireLeader(candidate, REELECTION_GRACE_NANOS);
    }
  }

  private void expireLeader(ReplicaId leader, long afterNanos) {
    List<ReplicaId> successors =
        Endpoint.idsOf(state.effectiveGroupMembers().getVotingMembers()).stream()
            .filter(voter -> !voter.equals(leader))
            .toList();
    if (successors.contains(context.self())) {
      inThisTerm(afterNanos, scheduler::skipLeaderTimeout);
      inThisTerm(
          afterNanos + SETTLE_NANOS + successors.indexOf(context.self()) * STAGGER_NANOS,
          this::startPreVote);
    }
  }

  private void startPreVote() {
    if (node.isLeaderHeartbeatTimeoutElapsed() && state.preCandidateState() == null) {
      context.counters().hit("log.stood_early");
      node.leader(null);
      node.runPreVote();
    }
  }

  private void inThisTerm(long afterNanos, Runnable step) {
    int term = state.term();
    Runnable due =
        () -> {
          if (state.term() == term && state.role() == RaftRole.FOLLOWER) {
            step.run();
          }
        };
    context.loop().schedule(afterNanos, () -> scheduler.execute(due));
  }
}
