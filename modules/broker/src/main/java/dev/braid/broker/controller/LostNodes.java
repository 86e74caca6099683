package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.protocol.model.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which nodes that are lost, and hold no replica, the cluster may forget. */
final class LostNodes {
  private LostNodes() {}

  /**
   * The last node of a zone stays listed while the logs lack that zone, since nothing else tells a
   * cluster that has lost one from one that never had it. A drain gives the zone up.
   */
  static List<Change> forget(Set<Integer> lost, ClusterMetadata metadata) {
    List<Change> changes = new ArrayList<>();
    Map<String, Integer> zones = new HashMap<>();
    metadata.nodes().stream()
        .filter(it -> !it.draining())
        .forEach(it -> zones.merge(it.info().zone(), 1, Integer::sum));
    for (int id : lost) {
      NodeStatus node = metadata.node(id).orElseThrow();
      if (!node.draining()) {
        String zone = node.info().zone();
        if (zones.get(zone) == 1 && zones.size() == metadata.founding().replicas()) {
          continue;
        }
        zones.compute(zone, (_, count) -> count == 1 ? null : count - 1);
      }
      changes.add(new Change.NodeRemoved(id));
    }
    return changes;
  }
}
