package dev.braid.broker.node;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.protocol.Limits;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;

/**
 * Tells one worker what it needs in order to choose its nodes: the list of nodes, and its group's
 * size.
 */
final class StatusReplies {
  /** About how many nodes tell a worker that the list of nodes has changed. */
  private static final int LISTERS = 16;

  private final NodeContext node;
  private final ReplyTarget worker;
  private long nodesVersion;
  private int toldSize;
  private long toldAt;

  StatusReplies(NodeContext node, ReplyTarget worker) {
    this.node = node;
    this.worker = worker;
  }

  void answer(Request.Status status, int groupSize) {
    ClusterMetadata metadata = node.metadata();
    if (nodesVersion != metadata.nodesVersion() && status.weight() > 0) {
      nodesVersion = metadata.nodesVersion();
      double sampled = metadata.nodes().size() / status.weight();
      if (sampled <= LISTERS || node.host().random().nextDouble(sampled) < LISTERS) {
        worker.send(new Reply.Nodes(metadata.version(), metadata.routing().toAllNodes()));
      }
    }
    if (Math.max(groupSize, toldSize) >= 2L * Math.min(groupSize, toldSize)
        || node.nanos() - toldAt > Limits.LEASE_NANOS) {
      toldSize = groupSize;
      toldAt = node.nanos();
      worker.send(new Reply.GroupSize(groupSize));
    }
  }
}
