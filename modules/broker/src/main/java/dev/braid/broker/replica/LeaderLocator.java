package dev.braid.broker.replica;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.LogContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells a producer who leads a log. If that changes soon after, it tells the producer again, so
 * that nobody need keep asking.
 */
final class LeaderLocator {
  private static final long WATCH_NANOS = Clock.SECOND;
  private static final long POLL_NANOS = 5 * Clock.MILLISECOND;
  private static final int MOST_ASKERS = 32_768;

  private record Asker(Client client, long until) {}

  private final LogContext node;
  private final HostedLogs logs;
  private final Map<Integer, ArrayDeque<Asker>> askers = new TreeMap<>();

  /** On all of the node's loops. */
  private final AtomicLong count;

  LeaderLocator(LogContext node, HostedLogs logs, AtomicLong count) {
    this.count = count;
    this.node = node;
    this.logs = logs;
  }

  void onLocate(Client client, int log) {
    Routes routes = logs.routeTo(log);
    client.send(new Reply.Located(routes));
    watch(client, log, routes);
  }

  /**
   * If another node leads the log, now or soon, a producer whose append for it was relayed to that
   * silent node, or refused since that is backed up, is told unasked. A silent one is relayed to
   * all the same, since this node's news may be the older.
   */
  void onRelayedToSilentNode(Client client, int log, int silent) {
    Routes routes = logs.routeTo(log);
    if (leaderIn(routes) == silent || leaderIn(routes) == Ids.NO_NODE) {
      watch(client, log, routes);
    } else {
      client.send(new Reply.Located(routes));
    }
  }

  private void watch(Client client, int log, Routes routes) {
    if (count.get() < MOST_ASKERS && !routes.logs().isEmpty()) {
      if (askers.putIfAbsent(log, new ArrayDeque<>()) == null) {
        node.loop().schedule(POLL_NANOS, () -> poll(log, leaderIn(routes)));
      }
      askers.get(log).add(new Asker(client, node.nanos() + WATCH_NANOS));
      count.incrementAndGet();
    }
  }

  private void poll(int log, int known) {
    Routes routes = logs.routeTo(log);
    boolean news = leaderIn(routes) != known && leaderIn(routes) != Ids.NO_NODE;
    ArrayDeque<Asker> waiting = askers.get(log);
    while (!waiting.isEmpty() && (news || node.nanos() >= waiting.peek().until)) {
      Client client = waiting.poll().client;
      count.decrementAndGet();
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
