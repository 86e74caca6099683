package dev.braid.broker.node;

import static java.util.Objects.requireNonNull;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.cluster.SharedLimit;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Passes an append to its log's leader, if that is this node, and otherwise says who is. During an
 * election it holds appends for a moment. If it refused them at once, thousands of producers would
 * retry again and again, and crowd out the votes.
 */
final class AppendRouter {
  private static final long WAIT_NANOS = 400 * Clock.MILLISECOND;
  private static final long POLL_NANOS = 2 * Clock.MILLISECOND;
  private static final long WAITING_BYTES = 24 << 20;

  private record Held(ReplyTarget client, Request.Append append, long until) {}

  private final NodeContext node;
  private final Replicas replicas;
  private final Map<Integer, ArrayDeque<Held>> waiting = new TreeMap<>();
  private final SharedLimit waitingBytes = new SharedLimit(WAITING_BYTES);

  AppendRouter(NodeContext node, Replicas replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  void onAppend(ReplyTarget client, Request.Append append) {
    int log = Ids.logOf(append.lane());
    if (!(waiting.containsKey(log) || isElecting(log))
        || !waitingBytes.tryCharge(client.memory(), bytesOf(append))) {
      answer(client, append);
      return;
    }
    if (waiting.putIfAbsent(log, new ArrayDeque<>()) == null) {
      node.loop().schedule(POLL_NANOS, () -> poll(log));
    }
    waiting.get(log).add(new Held(client, append, node.nanos() + WAIT_NANOS));
  }

  private static int bytesOf(Request.Append append) {
    return append.record().length + 128;
  }

  private void poll(int log) {
    ArrayDeque<Held> queue = requireNonNull(waiting.get(log));
    boolean electing = isElecting(log);
    while (!queue.isEmpty() && (!electing || node.nanos() >= queue.peek().until)) {
      Held held = queue.poll();
      waitingBytes.release(held.client.memory(), bytesOf(held.append));
      answer(held.client, held.append);
    }
    if (queue.isEmpty()) {
      waiting.remove(log);
    } else {
      node.loop().schedule(POLL_NANOS, () -> poll(log));
    }
  }

  /**
   * Whether this node has a replica of the log, but neither serves as its leader nor knows of
   * another.
   */
  private boolean isElecting(int log) {
    if (replicas.leaderOf(log) != null || replicas.laneLog(log).isEmpty()) {
      return false;
    }
    int leader = LeaderLocator.leaderIn(replicas.routeTo(log));
    return leader == Ids.NO_NODE || leader == node.id();
  }

  private void answer(ReplyTarget client, Request.Append append) {
    int log = Ids.logOf(append.lane());
    Leader leader = replicas.leaderOf(log);
    if (leader != null) {
      leader.onAppend(client, append);
    } else {
      Refusal refusal = new Refusal.NotLeader(replicas.routeTo(log));
      client.send(Reply.Refused.of(append, refusal));
    }
  }
}
