package dev.braid.log.raft;

import static dev.braid.log.raft.RaftStorage.MODEL;

import dev.braid.log.LogMessage;
import dev.braid.log.Point;
import dev.braid.log.store.Entry;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/** Between MicroRaft's messages and ours. */
final class Translation {
  private Translation() {}

  /** Of a message about an election. Those about entries need more than it holds. */
  static LogMessage.OfRaft outgoing(RaftMessage message, long ownNonce, long candidateNonce) {
    int term = message.getTerm();
    return switch (message) {
      case PreVoteRequest m ->
          new LogMessage.RequestVote(
              true, term, new Point(m.getLastLogTerm(), m.getLastLogIndex()), true, ownNonce);
      case VoteRequest m ->
          new LogMessage.RequestVote(
              false,
              term,
              new Point(m.getLastLogTerm(), m.getLastLogIndex()),
              m.isSticky(),
              ownNonce);
      case PreVoteResponse m -> new LogMessage.Vote(true, term, m.isGranted(), candidateNonce);
      case VoteResponse m -> new LogMessage.Vote(false, term, m.isGranted(), candidateNonce);
      case TriggerLeaderElectionRequest m ->
          new LogMessage.TakeOver(term, new Point(m.getLastLogTerm(), m.getLastLogIndex()));
      default -> throw new AssertionError("no such message is expected: " + message);
    };
  }

  static RaftMessage incoming(
      Integer log, RaftEndpoint from, LogMessage.OfRaft message, List<Entry> entries, long query) {
    return switch (message) {
      case LogMessage.Append m ->
          MODEL
              .createAppendEntriesRequestBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(m.term())
              .setPreviousLogTerm(m.previous().term())
              .setPreviousLogIndex(m.previous().index())
              .setCommitIndex(m.commitIndex())
              .setFlowControlSequenceNumber(m.flow())
              .setLogEntries(entries.stream().map(RaftStorage::handleOf).toList())
              .build();
      case LogMessage.Appended m ->
          MODEL
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(m.term())
              .setLastLogIndex(m.lastIndex())
              .setQuerySequenceNumber(query)
              .setFlowControlSequenceNumber(m.flow())
              .build();
      case LogMessage.Mismatched m ->
          MODEL
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(m.term())
              .setFlowControlSequenceNumber(m.flow())
              .build();
      default -> ofElection(log, from, message);
    };
  }

  private static RaftMessage ofElection(Integer log, RaftEndpoint from, LogMessage.OfRaft message) {
    return switch (message) {
      case LogMessage.RequestVote m when m.preVote() ->
          MODEL
              .createPreVoteRequestBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(m.term())
              .setLastLogTerm(m.last().term())
              .setLastLogIndex(m.last().index())
              .build();
      case LogMessage.RequestVote m ->
          MODEL
              .createVoteRequestBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(m.term())
              .setLastLogTerm(m.last().term())
              .setLastLogIndex(m.last().index())
              .setSticky(m.sticky())
              .build();
      case LogMessage.Vote m when m.preVote() ->
          MODEL
              .createPreVoteResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(m.term())
              .setGranted(m.granted())
              .build();
      case LogMessage.Vote m ->
          MODEL
              .createVoteResponseBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(m.term())
              .setGranted(m.granted())
              .build();
      case LogMessage.TakeOver m ->
          MODEL
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(log)
              .setSender(from)
              .setTerm(m.term())
              .setLastLogTerm(m.last().term())
              .setLastLogIndex(m.last().index())
              .build();
      default -> throw new AssertionError("not of an election: " + message);
    };
  }
}
