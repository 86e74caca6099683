package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.controller.Decisions.Decision;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.wire.Problem;
import java.util.List;
import java.util.Map;

/** Decides whether the cluster's format may be raised. See docs/upgrades.md. */
record FormatUpgrade(NodeContext node, ClusterMetadata metadata, Liveness liveness) {
  static List<Change> ofFounding(int format) {
    return format > Format.FIRST_ROLLING ? List.of(new Change.FormatRaised(format)) : List.of();
  }

  Decision decide(int format) {
    int current = node.format().get();
    if (format < current) {
      return refuse(
          "the cluster is in format %d, and cannot go back to %d".formatted(current, format));
    }
    Map<Integer, Integer> newest = liveness.newestFormats(node.nanos());
    List<Integer> behind =
        newest.keySet().stream().filter(it -> newest.get(it) < format).sorted().toList();
    if (!behind.isEmpty()) {
      return refuse(
          "nodes %s run a release without format %d: upgrade them first".formatted(behind, format));
    }
    List<Integer> silent =
        metadata.nodes().stream()
            .filter(it -> !newest.containsKey(it.id()) && !isDrained(it))
            .map(NodeStatus::id)
            .toList();
    // Worth trying again, since a new leader has yet to hear every node.
    return silent.isEmpty()
        ? (format == current ? Decision.of() : Decision.of(new Change.FormatRaised(format)))
        : Decision.refuse(
            Problem.Code.UNAVAILABLE,
            "nodes %s do not answer, and may lack format %d: start them, or drain them"
                .formatted(silent, format));
  }

  private boolean isDrained(NodeStatus status) {
    return status.draining()
        && metadata.logs().stream()
            .flatMap(log -> log.replicas().stream())
            .noneMatch(replica -> replica.node() == status.id());
  }

  private static Decision refuse(String why) {
    return Decision.refuse(Problem.Code.INVALID, why);
  }
}
