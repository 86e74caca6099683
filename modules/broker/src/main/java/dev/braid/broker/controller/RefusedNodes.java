package dev.braid.broker.controller;

import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The nodes of another history that the controller has heard in one term, for health to name. Some
 * are in no list of nodes, and may have the only copies of messages.
 */
final class RefusedNodes {
  private static final int MOST_NODES = 64;

  /** One that has been silent for this long has stopped, and is no longer a problem. */
  private static final long SILENT_NANOS = 2 * Clock.SECOND;

  private final SequencedMap<NodeInfo, Long> heardAt = new LinkedHashMap<>();

  void onRefused(NodeInfo node, long now) {
    heardAt.put(node, now);
    if (heardAt.size() > MOST_NODES) {
      heardAt.pollFirstEntry();
    }
  }

  void onAccepted(NodeInfo node) {
    heardAt.remove(node);
  }

  Stream<NodeReport.Notice> notices(long now) {
    return heardAt.entrySet().stream()
        .map(it -> notice(it.getKey(), now - it.getValue() < SILENT_NANOS));
  }

  private static NodeReport.Notice notice(NodeInfo node, boolean runs) {
    return new NodeReport.Notice(
        runs,
        "node %d at %s %s refused, since its folder has another history: its log says what to do"
            .formatted(node.id(), node.address(), runs ? "is" : "was"));
  }
}
