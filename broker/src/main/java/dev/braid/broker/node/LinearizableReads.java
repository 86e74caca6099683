package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;

/**
 * Holds a read until this node's copy of the directory reflects every command that was answered
 * before the read arrived. This is Raft's ReadIndex, served by a follower: the reads that arrive
 * together share one question to the controller, and the controller sends no maps.
 */
final class LinearizableReads {
  private static final long RETRY_NANOS = 50 * Clock.MILLISECOND;
  private static final long TIMEOUT_NANOS = Clock.SECOND;
  private static final int MAX_WAITING = 32_768;

  /** An answer to question {@code firstQuestion}, or to a later one, lets it proceed. */
  private record Read(long firstQuestion, long deadline, Runnable proceed, Runnable giveUp) {}

  private final NodeContext node;
  private final ArrayDeque<Read> waiting = new ArrayDeque<>();

  /** Starts at random, so that an answer to an earlier process matches no question. */
  private long asked;

  private boolean retrying;

  LinearizableReads(NodeContext node) {
    this.node = node;
    this.asked = node.host().random().nextLong(Long.MAX_VALUE / 2);
  }

  /** Runs {@code giveUp} instead of {@code proceed} if the controller does not answer in time. */
  void await(Runnable proceed, Runnable giveUp) {
    if (waiting.size() >= MAX_WAITING || node.directory().version() == 0) {
      giveUp.run();
      return;
    }
    waiting.add(new Read(asked + 1, node.nanos() + TIMEOUT_NANOS, proceed, giveUp));
    if (waiting.size() == 1) {
      ask();
    }
  }

  /** Only the leader answers, so the question needs no word of who that is. */
  private void ask() {
    PeerMessage question = new PeerMessage.ReadIndex(++asked, node.directory().version());
    node.directory()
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

  void onAnswer(PeerMessage.IndexRead answer) {
    if (answer.id() > asked || answer.version() > node.directory().version()) {
      return;
    }
    while (!waiting.isEmpty() && waiting.peek().firstQuestion <= answer.id()) {
      waiting.remove().proceed.run();
    }
    if (!waiting.isEmpty() && answer.id() == asked) {
      ask();
    }
  }
}
