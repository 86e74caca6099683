package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Sends the controller's changes to the nodes. In a large cluster one node of each group passes
 * them on, so that no machine sends every change to every node. Whatever a node misses comes with
 * the answer to its next heartbeat.
 */
final class Broadcast {
  /** A burst of changes goes out as one update. */
  static final long LINGER_NANOS = 10 * Clock.MILLISECOND;

  /** Nodes with adjacent IDs are in one group, which so keeps its connections. */
  private static final int GROUP_NODES = 16;

  /** A cluster this small is sent everything directly. */
  private static final int FEW_NODES = 32;

  /** For so long after it was sent, a node that lacks an update is taken to be about to get it. */
  private static final long TRANSIT_NANOS = 50 * Clock.MILLISECOND;

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Liveness liveness;
  private boolean scheduled;
  private boolean stopped;
  private long sentVersion;
  private long sentSince;
  private long sentAt;

  Broadcast(NodeContext node, ClusterMetadata metadata, Liveness liveness) {
    this.node = node;
    this.metadata = metadata;
    this.liveness = liveness;
    this.sentVersion = metadata.version();
    this.sentSince = sentVersion;
  }

  void onApplied() {
    if (!scheduled) {
      scheduled = true;
      node.loop().schedule(LINGER_NANOS, this::send);
    }
  }

  void stop() {
    stopped = true;
  }

  /** Answers a heartbeat with all that its sender lacks, unless that is on its way. */
  void answer(PeerMessage.Heartbeat heartbeat, LogLoads loads) {
    long covered = node.nanos() - sentAt < TRANSIT_NANOS ? sentSince : sentVersion;
    if (isLarge() && heartbeat.answered() && heartbeat.version() >= covered) {
      var noChanges = PeerMessage.Update.from(metadata, metadata.version(), node.id(), loads);
      node.peers().send(heartbeat.node().id(), noChanges);
    } else {
      node.peers().answer(heartbeat, metadata, node.id(), loads);
    }
  }

  private boolean isLarge() {
    return metadata.nodes().size() > FEW_NODES;
  }

  /** Most nodes are at one version, and share one encoding of what they lack. */
  private void send() {
    scheduled = false;
    if (stopped || sentVersion == metadata.version()) {
      return;
    }
    Map<Long, List<Integer>> behind = liveness.takeBehind(node.nanos());
    if (isLarge()) {
      sendByGroups(updateSince(sentVersion));
    } else {
      behind.forEach((version, ids) -> node.peers().sendToAll(ids, updateSince(version)));
    }
    sentSince = sentVersion;
    sentVersion = metadata.version();
    sentAt = node.nanos();
  }

  private PeerMessage.Update updateSince(long version) {
    return PeerMessage.Update.from(metadata, version, node.id());
  }

  private void sendByGroups(PeerMessage.Update update) {
    List<NodeStatus> all = List.copyOf(metadata.nodes());
    for (int from = 0; from < all.size(); from += GROUP_NODES) {
      List<Integer> group =
          all.subList(from, Math.min(all.size(), from + GROUP_NODES)).stream()
              .filter(it -> liveness.isHeard(it.id(), node.nanos()))
              .sorted(
                  Comparator.comparing(it -> !it.up() || liveness.isLate(it.id(), node.nanos())))
              .map(NodeStatus::id)
              .toList();
      if (!group.isEmpty()) {
        node.peers()
            .send(group.getFirst(), new PeerMessage.PassOn(group.subList(1, group.size()), update));
      }
    }
  }
}
