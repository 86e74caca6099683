package dev.braid.broker.health;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds out whether this node takes no new connections. Its old ones would keep it in the lead,
 * where no new worker or command could reach it, even through a tunnel.
 *
 * <p>A peer whose dial for a tunnel goes unanswered says so, by an old connection. One peer may be
 * at fault itself, so the node asks others to dial it, and two must have failed. Any new connection
 * refutes them.
 */
public final class MissedDials {
  /** A dial that is unanswered by then is reported. A client waits at least twice as long. */
  public static final long DIAL_NANOS = 500 * Clock.MILLISECOND;

  /** News that comes sooner after a new connection may be of a dial that was before it. */
  private static final long STALE_NANOS = 2 * Clock.SECOND;

  /** A client that needs a tunnel asks again far more often. */
  private static final long MEMORY_NANOS = 60 * Clock.SECOND;

  private final NodeContext node;

  /** When each peer last said so, since the last new connection. */
  private final Map<Integer, Long> missedAt = new HashMap<>();

  private long acceptedAt;
  private long askAt = Long.MIN_VALUE;

  public MissedDials(NodeContext node) {
    this.node = node;
    this.acceptedAt = node.nanos();
  }

  /** Without a connection of its own to that node, it asks those that share a log with it. */
  public static void report(NodeContext node, int to) {
    var news = new PeerMessage.DialMissed(node.id(), to);
    if (node.metadata().node(to).filter(NodeStatus::up).isEmpty()) {
      return;
    } else if (node.peers().isOpenTo(to)) {
      node.peers().send(to, news);
      return;
    }
    sharersOf(node, to).forEach(voter -> node.peers().send(voter, news));
  }

  /** The nodes, but for this one, that share a log with that one. */
  private static Stream<Integer> sharersOf(NodeContext node, int to) {
    return node.metadata().logs().stream()
        .map(log -> log.voters().stream().map(ReplicaId::node).toList())
        .filter(voters -> voters.contains(to))
        .flatMap(List::stream)
        .filter(voter -> voter != to && voter != node.id())
        .distinct();
  }

  public void onNews(PeerMessage.DialMissed news) {
    if (news.to() != node.id()) {
      if (node.peers().isOpenTo(news.to())) {
        node.peers().send(news.to(), news);
      }
    } else if (node.nanos() - acceptedAt > STALE_NANOS) {
      missedAt.put(news.by(), node.nanos());
      askOthersUnlessSure();
    }
  }

  /** A client may ask the same peer for a tunnel every time. */
  private void askOthersUnlessSure() {
    boolean sure =
        missedAt.values().stream().filter(at -> node.nanos() - at < MEMORY_NANOS / 2).count() > 1;
    if (!sure && node.nanos() >= askAt) {
      askAt = node.nanos() + STALE_NANOS;
      sharersOf(node, node.id())
          .forEach(peer -> node.peers().send(peer, new PeerMessage.DialBack()));
    }
  }

  public void dialBack(int to) {
    node.metadata().node(to).ifPresent(status -> new Dial(status.info()));
  }

  public void onAccepted() {
    acceptedAt = node.nanos();
    missedAt.clear();
  }

  public boolean takesNoConnections() {
    missedAt.values().removeIf(at -> node.nanos() - at > MEMORY_NANOS);
    return missedAt.size() > 1;
  }

  private final class Dial implements Connection.Listener {
    private boolean answered;

    Dial(NodeInfo to) {
      Connection connection = node.peers().connect(to.address(), this);
      node.loop()
          .schedule(
              DIAL_NANOS,
              () -> {
                connection.close();
                if (!answered) {
                  report(node, to.id());
                }
              });
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      answered = true;
    }

    @Override
    public void onClosed(Connection closed) {}
  }
}
