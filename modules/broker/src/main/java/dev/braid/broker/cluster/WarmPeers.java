package dev.braid.broker.cluster;

import dev.braid.protocol.model.NodeStatus;
import java.util.Comparator;
import java.util.List;

/**
 * The nodes to which a busy leader keeps connections open, and among whose logs it places a split's
 * children. A first connection can take seconds, which is too slow for a split.
 */
public final class WarmPeers {
  /** The number of logs that the widest split asks for reservations. */
  static final int COUNT = 41;

  private WarmPeers() {}

  /**
   * The available nodes that follow this one in the ring of IDs, so each node serves equally many.
   */
  public static List<Integer> of(ClusterMetadata metadata, int self) {
    return metadata.nodes().stream()
        .filter(NodeStatus::isAvailable)
        .map(status -> status.info().id())
        .filter(node -> node != self)
        .sorted(
            Comparator.<Integer, Boolean>comparing(node -> node < self).thenComparing(node -> node))
        .limit(COUNT)
        .toList();
  }
}
