package dev.braid.broker.node;

import static java.util.Objects.requireNonNull;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.cluster.SharedLimit;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a producer who leads a log. If that changes soon after, it tells the producer again, so
 * that nobody need keep asking.
 */
final class LeaderLocator {
  private static final long WATCH_NANOS = 400 * Clock.MILLISECOND;
  private static final long POLL_NANOS = 5 * Clock.MILLISECOND;
  private static final int ASKER_BYTES = 64;
  private static final long WAITING_BYTES = 3 << 20;

  private record Asker(ReplyTarget client, long until) {}

  private final NodeContext node;
  private final Replicas replicas;
  private final Map<Integer, ArrayDeque<Asker>> askers = new TreeMap<>();
  private final SharedLimit waitingBytes = new SharedLimit(WAITING_BYTES);

  LeaderLocator(NodeContext node, Replicas replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  void onLocate(ReplyTarget client, int log) {
    Routes routes = replicas.routeTo(log);
    client.send(new Reply.Located(routes));
    if (!routes.logs().isEmpty() && waitingBytes.tryCharge(client.memory(), ASKER_BYTES)) {
      if (askers.putIfAbsent(log, new ArrayDeque<>()) == null) {
        node.loop().schedule(POLL_NANOS, () -> poll(log, leaderIn(routes)));
      }
      askers.get(log).add(new Asker(client, node.nanos() + WATCH_NANOS));
    }
  }

  private void poll(int log, int known) {
    Routes routes = replicas.routeTo(log);
    boolean news = leaderIn(routes) != known && leaderIn(routes) != Ids.NO_NODE;
    ArrayDeque<Asker> waiting = requireNonNull(askers.get(log));
    while (!waiting.isEmpty() && (news || node.nanos() >= waiting.peek().until)) {
      ReplyTarget client = waiting.poll().client;
      waitingBytes.release(client.memory(), ASKER_BYTES);
      if (news) {
        client.send(new Reply.Located(routes));
      }
    }
    if (waiting.isEmpty()) {
      askers.remove(log);
    } else {
      node.loop().schedule(POLL_NANOS, () -> poll(log, known));
    }
  }

  static int leaderIn(Routes routes) {
    return routes.logs().isEmpty() ? Ids.NO_NODE : routes.logs().getFirst().leader();
  }
}
