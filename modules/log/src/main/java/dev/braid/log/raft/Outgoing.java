package dev.braid.log.raft;

import dev.braid.log.LogMessage;
import dev.braid.log.Point;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.transport.Transport;

/** Where MicroRaft's messages leave. One that promises anything waits until the disk has it. */
final class Outgoing implements Transport {
  private final ReplicaContext context;
  private final Raft raft;
  private final RaftOwner owner;
  private final Tail tail;
  private final RaftStorage storage;
  private final Followers followers;
  private boolean probedByGap;
  private long candidateNonce;

  /**
   * The last entry of the append that is being answered. Guard: MicroRaft would acknowledge all
   * that it has committed, which may be of another history than the leader's.
   */
  private long offeredUpTo;

  Outgoing(
      ReplicaContext context,
      Raft raft,
      RaftOwner owner,
      Tail tail,
      RaftStorage storage,
      Followers followers) {
    this.context = context;
    this.raft = raft;
    this.owner = owner;
    this.tail = tail;
    this.storage = storage;
    this.followers = followers;
  }

  /** Notes what MicroRaft is about to be handed, since its answer will not say. */
  void inAnswerTo(LogMessage.OfRaft message, int term) {
    if (message instanceof LogMessage.Append append) {
      offeredUpTo = append.previous().index() + append.frames().size();
    }
    probedByGap =
        message instanceof LogMessage.Append append && append.gap() && append.term() >= term;
    candidateNonce =
        message instanceof LogMessage.RequestVote request ? request.nonce() : candidateNonce;
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    storage.guarded(() -> route(Endpoint.idOf(target), message));
  }

  private void route(ReplicaId to, RaftMessage message) {
    int term = message.getTerm();
    switch (message) {
      case AppendEntriesRequest request -> followers.sendEntries(to, request);
      case InstallSnapshotRequest request ->
          followers.sendGap(
              to,
              term,
              new Point(request.getSnapshotTerm(), request.getSnapshotIndex()),
              request.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse success ->
          sendOnceDurable(
              to,
              new LogMessage.Appended(
                  term,
                  Math.min(success.getLastLogIndex(), offeredUpTo),
                  success.getFlowControlSequenceNumber(),
                  owner.standing(),
                  owner.space(),
                  owner.isIntact()));
      case AppendEntriesFailureResponse _ when probedByGap -> onGap(to, term);
      case AppendEntriesFailureResponse failure ->
          sendOnceDurable(
              to,
              new LogMessage.Mismatched(
                  term, failure.getFlowControlSequenceNumber(), tail.last(), raft.commitIndex()));
      // It promises nothing, and a leader with a slow disk must be able to leave.
      case TriggerLeaderElectionRequest _ ->
          context.send(to, Translation.outgoing(message, owner.nonce(), candidateNonce));
      default -> {
        LogMessage.OfRaft translated = Translation.outgoing(message, owner.nonce(), candidateNonce);
        if (translated instanceof LogMessage.RequestVote request) {
          stand(to, request);
        } else {
          sendOnceDurable(to, translated);
        }
      }
    }
  }

  /** A leader that heard nothing during the refill would step down, and be elected again. */
  private void onGap(ReplicaId leader, int term) {
    context.send(leader, new LogMessage.Syncing(term));
    owner.onGap(leader);
  }

  /** A leader's chosen heir is known to have a sound disk, so it syncs while its voters do. */
  private void stand(ReplicaId voter, LogMessage.RequestVote request) {
    if (!owner.mayElect(context.self(), request.last())
        || (request.preVote() && raft.awaitsItsCandidate())) {
      return;
    } else if (request.preVote() || request.sticky()) {
      sendOnceDurable(voter, request);
    } else {
      context.send(voter, request);
    }
  }

  private void sendOnceDurable(ReplicaId to, LogMessage message) {
    tail.whenDurable(() -> context.send(to, message));
  }
}
