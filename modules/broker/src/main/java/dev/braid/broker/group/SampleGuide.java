package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LogContext;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.NodeRanking;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.List;

/**
 * Answers the statuses on one connection: tells the worker how many nodes to sample, and which. See
 * journal/worker-sampling.md.
 */
final class SampleGuide {
  /** On average. The chance that a node has none is then below one in 10^10. */
  private static final int WORKERS_PER_NODE = 32;

  /** About how many nodes tell a worker that its sample has changed. */
  private static final int LISTERS = 16;

  /** A list is far dearer than the status that asks for it. */
  private static final long RELIST_NANOS = 200 * Clock.MILLISECOND;

  private final Client client;
  private long nodesVersion;
  private long relistAt;
  private long answeredAt;
  private int advisedSize;

  SampleGuide(Client client) {
    this.client = client;
  }

  /**
   * @param groupSize 0 if this node could give the worker no slice, so that a larger sample would
   *     help nobody
   */
  void answer(LogContext node, Request.Status status, double groupSize) {
    ClusterMetadata metadata = node.metadata();
    int nodes = metadata.nodes().size();
    if (nodes > NodeRanking.MIN_SAMPLE && groupSize > 0) {
      advise(Math.max(NodeRanking.MIN_SAMPLE, (int) (WORKERS_PER_NODE * nodes / groupSize)));
    }
    if (shouldList(node, status)) {
      client.send(
          new Reply.Nodes(
              metadata.version(), metadata.routing().toSampleOf(status.worker(), status.wanted())));
    } else if (node.nanos() - answeredAt > Limits.LEASE_NANOS) {
      // So that a worker with nothing to do here can tell a live connection from a dead one.
      answeredAt = node.nanos();
      client.send(new Reply.Lease(status.stampNanos(), List.of(), List.of()));
    }
  }

  private void advise(int size) {
    if (Math.abs(size - advisedSize) > advisedSize / 8) {
      advisedSize = size;
      client.send(new Reply.SampleSize(size));
    }
  }

  private boolean shouldList(LogContext node, Request.Status status) {
    int nodes = node.metadata().nodes().size();
    int sampled = Math.min(status.sampled(), nodes);
    boolean due = nodesVersion != node.metadata().nodesVersion();
    nodesVersion = node.metadata().nodesVersion();
    if (sampled < Math.min(status.wanted(), nodes) && node.nanos() >= relistAt) {
      relistAt = node.nanos() + RELIST_NANOS;
      due = true;
    }
    return due
        && sampled > 0
        && (sampled <= LISTERS || node.host().random().nextInt(sampled) < LISTERS);
  }
}
