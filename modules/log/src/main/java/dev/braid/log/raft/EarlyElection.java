package dev.braid.log.raft;

import dev.braid.log.LogMessage;
import dev.braid.log.Point;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.List;

/**
 * Cuts short a follower's wait for a leader that is known to have gone, or that both followers keep
 * missing. Every millisecond without one becomes a burst of resends, which the next leader's other
 * logs would feel.
 *
 * <p>A wrong guess costs nothing: the other follower refuses the pre-vote unless it agrees.
 */
final class EarlyElection {
  /** For the last of a dead leader's messages to arrive, which would look like life. */
  private static final long SETTLE_NANOS = 5 * Clock.MILLISECOND;

  /** A leader that has stepped down stands again, and should win if it can hear. */
  private static final long SECOND_CHANCE_NANOS = 150 * Clock.MILLISECOND;

  /** Followers stand in turn, so as not to split the vote. */
  private static final long TURN_NANOS = 30 * Clock.MILLISECOND;

  /** A leader that was silent for the first of these is doubted for the second. */
  private static final long SILENT_NANOS = 500 * Clock.MILLISECOND;

  private static final long DOUBTED_NANOS = 2 * Clock.SECOND;

  private final ReplicaContext context;
  private final RaftScheduler scheduler;
  private final RaftNodeImpl node;
  private final RaftState state;

  // Of the leader that was last heard.
  private int heardTerm;
  private long heardAt;
  private long doubtedUntil;

  EarlyElection(ReplicaContext context, RaftScheduler scheduler, RaftNodeImpl node) {
    this.context = context;
    this.scheduler = scheduler;
    this.node = node;
    this.state = node.state();
  }

  /** Nothing listens where a process has ended. */
  void onRefused(int peer) {
    if (state.leader() != null && Endpoint.idOf(state.leader()).node() == peer) {
      giveUpOn(Endpoint.idOf(state.leader()), SETTLE_NANOS);
    }
  }

  void onLeaderHeard() {
    if (heardTerm != state.term()) {
      doubtedUntil = Long.MIN_VALUE;
    } else if (isLeaderSilent()) {
      doubtedUntil = context.nanos() + DOUBTED_NANOS;
    }
    heardTerm = state.term();
    heardAt = context.nanos();
  }

  private boolean isLeaderSilent() {
    return context.nanos() - heardAt > SILENT_NANOS;
  }

  /** A lossy leader's followers miss it in turn, so each would refuse the other's pre-vote. */
  private boolean doubtsItsLeader() {
    return state.leader() != null
        && heardTerm == state.term()
        && (context.nanos() < doubtedUntil || isLeaderSilent());
  }

  /** A vote that has split is decided sooner if only the better candidate stands again. */
  void onRequestVote(ReplicaId candidate, LogMessage.RequestVote request, Point ownLast) {
    int byLog = request.last().compareTo(ownLast);
    if (request.term() > state.term()) {
      onCandidate(candidate);
    } else if (request.term() == state.term()
        && !request.preVote()
        && state.role() == RaftRole.CANDIDATE
        && (byLog == 0 ? candidate.node() < context.self().node() : byLog > 0)) {
      scheduler.onTiedWithABetter();
    }
  }

  private void onCandidate(ReplicaId candidate) {
    if (new Endpoint(candidate).equals(state.leader())) {
      giveUpOn(candidate, SECOND_CHANCE_NANOS);
    } else if (doubtsItsLeader()) {
      giveUpOn(Endpoint.idOf(state.leader()), 0);
    }
  }

  private void giveUpOn(ReplicaId leader, long afterNanos) {
    List<ReplicaId> heirs =
        Endpoint.idsOf(state.effectiveGroupMembers().getVotingMembers()).stream()
            .filter(voter -> !voter.equals(leader))
            .toList();
    if (heirs.contains(context.self())) {
      inThisTerm(afterNanos, scheduler::skipLeaderTimeout);
      inThisTerm(
          afterNanos + SETTLE_NANOS + heirs.indexOf(context.self()) * TURN_NANOS, this::stand);
    }
  }

  private void stand() {
    if (node.isLeaderHeartbeatTimeoutElapsed() && state.preCandidateState() == null) {
      context.marks().hit("log.stood_early");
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
