package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Peers;
import dev.braid.broker.cluster.Updates;
import dev.braid.protocol.port.Clock;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Sends the controller's changes to the nodes. In a large cluster they go down a tree of nodes, so
 * that no machine sends every change to every node. Whatever a node misses comes with the answer to
 * its next heartbeat.
 */
public final class Broadcast {
  /** A burst of changes goes out as one update. */
  static final long LINGER_NANOS = 10 * Clock.MILLISECOND;

  private static final int FAN_OUT = 8;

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
      var noChanges = Updates.of(metadata, metadata.version(), node.id(), loads);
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
      passOn(node.peers(), liveness.punctual(node.nanos()), updateSince(sentVersion));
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

  /**
   * Sends the update to a few of these nodes, each with those that it is to pass it on to. They are
   * grouped by ranges of IDs, so one that drops out changes few connections.
   *
   * @param nodes in ascending order
   */
  public static void passOn(Peers peers, List<Integer> nodes, PeerMessage.Update update) {
    Collection<List<Integer>> groups = groupsOf(nodes, 1);
    for (long span = FAN_OUT; groups.size() > FAN_OUT; span *= FAN_OUT) {
      groups = groupsOf(nodes, span);
    }
    for (List<Integer> group : groups) {
      peers.send(group.getFirst(), new PeerMessage.PassOn(group.subList(1, group.size()), update));
    }
  }

  private static Collection<List<Integer>> groupsOf(List<Integer> nodes, long span) {
    return nodes.stream()
        .collect(Collectors.groupingBy(id -> id / span, TreeMap::new, Collectors.toList()))
        .values();
  }
}
