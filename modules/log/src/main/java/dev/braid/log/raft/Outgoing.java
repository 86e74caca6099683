package dev.braid.log.raft;

import dev.braid.log.EntryId;
import dev.braid.log.LogMessage;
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

/**
 * MicroRaft's transport. A message that promises anything, such as a vote or an acknowledgement,
 * waits for the fsync.
 */
final class Outgoing implements Transport {
  private final ReplicaContext context;
  private final Raft raft;
  private final Raft.Owner owner;
  private final Tail tail;
  private final RaftStorage storage;
  private final Followers followers;
  private boolean probedByGap;
  private long candidateNonce;

  Outgoing(
      ReplicaContext context,
      Raft raft,
      Raft.Owner owner,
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

  /** Records details of the request that MicroRaft handles next, since its reply omits them. */
  void inAnswerTo(LogMessage.OfRaft message, int term) {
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
              new EntryId(request.getSnapshotTerm(), request.getSnapshotIndex()),
              request.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse success ->
          sendOnceDurable(
              to,
              new LogMessage.Appended(
                  term,
                  success.getLastLogIndex(),
                  success.getFlowControlSequenceNumber(),
                  owner.fitness(),
                  owner.space(),
                  owner.isIntact()));
      case AppendEntriesFailureResponse _ when probedByGap -> onGap(to, term);
      case AppendEntriesFailureResponse failure ->
          sendOnceDurable(
              to,
              new LogMessage.Mismatched(
                  term, failure.getFlowControlSequenceNumber(), tail.last(), raft.commitIndex()));
      // This message promises nothing, so a leader with a slow disk need not wait for it.
      case TriggerLeaderElectionRequest _ ->
          context.send(to, MessageTranslator.outgoing(message, owner.nonce(), candidateNonce));
      default -> {
        LogMessage.OfRaft translated =
            MessageTranslator.outgoing(message, owner.nonce(), candidateNonce);
        if (translated instanceof LogMessage.RequestVote request) {
          requestVote(to, request);
        } else {
          sendOnceDurable(to, translated);
        }
      }
    }
  }

  /** Replies first: a leader that heard nothing during the snapshot fetch would step down. */
  private void onGap(ReplicaId leader, int term) {
    context.send(leader, new LogMessage.Syncing(term));
    owner.onGap(leader);
  }

  /**
   * Requests a vote. The target of a leadership transfer is known to have a sound disk, so it
   * fsyncs its own vote in parallel with the voters.
   */
  private void requestVote(ReplicaId voter, LogMessage.RequestVote request) {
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
