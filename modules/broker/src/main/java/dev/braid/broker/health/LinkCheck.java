package dev.braid.broker.health;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.NodeReport.Notice;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds out whether this node reaches those with which it shares a log. Two followers say nothing
 * to each other until their leader has gone, so it dials them; but only when a report is wanted.
 */
public final class LinkCheck {
  /** Also the least time from a welcome to the next dial, however many ask. */
  private static final long PATIENCE_NANOS = 2 * Clock.SECOND;

  private static final long MEMORY_NANOS = 5 * Clock.SECOND;

  private final NodeContext node;
  private final Map<Integer, Link> links = new TreeMap<>();

  public LinkCheck(NodeContext node) {
    this.node = node;
  }

  /** One for each link that has not just been shown to work. A later call may know more. */
  public List<Notice> check() {
    List<NodeStatus> peers =
        node.metadata().logs().stream()
            .filter(log -> log.replicas().stream().anyMatch(it -> it.node() == node.id()))
            .flatMap(log -> log.replicas().stream().map(ReplicaId::node))
            .distinct()
            .flatMap(peer -> node.metadata().node(peer).stream())
            .filter(peer -> peer.up() && peer.id() != node.id())
            .toList();
    links.keySet().retainAll(peers.stream().map(NodeStatus::id).toList());
    return peers.stream()
        .flatMap(peer -> links.computeIfAbsent(peer.id(), Link::new).check(peer).stream())
        .toList();
  }

  private final class Link implements Connection.Listener {
    private final int peer;
    private Connection dialling;
    private boolean reached;
    private long judgedAt = node.nanos() - MEMORY_NANOS;

    Link(int peer) {
      this.peer = peer;
    }

    Optional<Notice> check(NodeStatus status) {
      long age = node.nanos() - judgedAt;
      if (dialling == null && (!reached || age >= PATIENCE_NANOS)) {
        Connection dial = node.peers().connect(status.info().address(), this);
        dialling = dial;
        node.loop().schedule(PATIENCE_NANOS, () -> judge(dial, false));
      }
      if (age >= MEMORY_NANOS) {
        return Optional.of(Notice.ofUncheckedLink(node.id(), peer));
      }
      return reached ? Optional.empty() : Optional.of(Notice.ofCutLink(node.id(), peer));
    }

    private void judge(Connection dial, boolean welcomed) {
      if (dial == dialling) {
        dialling = null;
        reached = welcomed;
        judgedAt = node.nanos();
        dial.close();
      }
    }

    @Override
    public void onFrame(Connection dial, byte[] frame) {
      try {
        judge(dial, Reply.CODEC.decode(frame) instanceof Reply.Welcome it && it.node() == peer);
      } catch (MalformedException e) {
        judge(dial, false);
      }
    }

    @Override
    public void onClosed(Connection dial) {
      judge(dial, false);
    }
  }
}
