package dev.braid.broker.cluster;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds a read until this node's copy of the metadata reflects every command that was answered
 * before the read arrived. It asks a majority of the controller's replicas, as in Paxos Quorum
 * Reads (Charapko et al., 2019), so it needs no leader and no commit. The reads that arrive
 * together share one question.
 */
public final class LinearizableReads {
  private static final long RETRY_NANOS = 50 * Clock.MILLISECOND;
  private static final long TIMEOUT_NANOS = Clock.SECOND;
  private static final int MAX_WAITING = 32_768;

  /** An answer to question {@code firstQuestion}, or to a later one, lets it proceed. */
  private record Read(long firstQuestion, long deadline, Runnable proceed, Runnable giveUp) {}

  private final NodeContext node;
  private final ArrayDeque<Read> waiting = new ArrayDeque<>();

  /** The last reply of each node. */
  private final Map<Integer, PeerMessage.QuorumReply> replies = new HashMap<>();

  /** Starts at random, so that an answer to an earlier process matches no question. */
  private long asked;

  private boolean retrying;

  public LinearizableReads(NodeContext node) {
    this.node = node;
    this.asked = node.host().random().nextLong(Long.MAX_VALUE / 2);
  }

  /** Runs {@code giveUp} instead of {@code proceed} if no majority replies in time. */
  public void await(Runnable proceed, Runnable giveUp) {
    if (waiting.size() >= MAX_WAITING || node.metadata().version() == 0) {
      giveUp.run();
      return;
    }
    waiting.add(new Read(asked + 1, node.nanos() + TIMEOUT_NANOS, proceed, giveUp));
    if (waiting.size() == 1) {
      ask();
    }
  }

  private void ask() {
    PeerMessage question = new PeerMessage.QuorumRead(++asked, node.metadata().version());
    node.metadata()
        .log(Ids.CONTROLLER_LOG)
        .ifPresent(log -> log.replicas().forEach(it -> node.peers().send(it.node(), question)));
    if (!retrying) {
      retrying = true;
      node.loop().schedule(RETRY_NANOS, this::retry);
    }
  }

  private void retry() {
    retrying = false;
    while (!waiting.isEmpty() && node.nanos() >= waiting.peek().deadline) {
      waiting.remove().giveUp.run();
    }
    if (!waiting.isEmpty()) {
      ask();
    }
  }

  public void onReply(int from, PeerMessage.QuorumReply reply) {
    if (reply.id() > asked || reply.version() > node.metadata().version()) {
      return;
    }
    replies.put(from, reply);
    List<ReplicaId> voters = reply.members().voters();
    long confirmed =
        voters.stream()
            .map(voter -> replies.get(voter.node()))
            .filter(other -> other != null && agree(reply, other))
            .map(PeerMessage.QuorumReply::id)
            .sorted(Comparator.reverseOrder())
            .skip(voters.size() / 2)
            .findFirst()
            .orElse(Long.MIN_VALUE);
    while (!waiting.isEmpty() && waiting.peek().firstQuestion <= confirmed) {
      waiting.remove().proceed.run();
    }
    if (!waiting.isEmpty() && confirmed == asked) {
      ask();
    }
  }

  /** Otherwise one of the two may have been replaced, and have missed a commit. */
  private static boolean agree(PeerMessage.QuorumReply one, PeerMessage.QuorumReply other) {
    return one.members().equals(other.members()) && one.fenceVersion() == other.fenceVersion();
  }
}
