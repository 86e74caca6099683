package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.PeerMessage.Load;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The logs with the most headroom, where a split looks first. A node is told of them when they
 * change.
 */
final class PlacementHints {
  private static final int HINTED_LOGS = 64;

  /** Hints are resent this often, for a node that missed them or has restarted. */
  private static final long REMIND_NANOS = 2 * Clock.SECOND;

  /** The mean gap between resends across all nodes, which bounds their cost in a large cluster. */
  private static final long REMINDER_GAP_NANOS = Clock.SECOND / 8;

  private final ClusterMetadata metadata;
  private final Map<Integer, Load> loads = new HashMap<>();
  private final Map<Integer, Long> remindAt = new HashMap<>();
  private List<Load> quietest = List.of();
  private long rankedVersion;
  private boolean loadsChanged;

  PlacementHints(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** Rounds to whole messages a second, since a decaying average never stops changing. */
  void onLoad(Load load) {
    Load rounded =
        new Load(
            load.log(),
            Math.rint(load.messagesPerSecond()),
            Math.rint(load.capacity()),
            load.delayMillis());
    loadsChanged |= !rounded.equals(loads.put(load.log(), rounded));
  }

  void review() {
    if (loadsChanged || rankedVersion != metadata.version()) {
      loadsChanged = false;
      rankedVersion = metadata.version();
      List<Load> ranked = rank();
      if (!ranked.equals(quietest)) {
        quietest = ranked;
        remindAt.clear();
      }
    }
  }

  private List<Load> rank() {
    return metadata.logsOfLanes().stream()
        .filter(log -> metadata.node(log.leader()).filter(NodeStatus::isAvailable).isPresent())
        .map(log -> loads.getOrDefault(log.id(), new Load(log.id(), 0, Integer.MAX_VALUE, 0)))
        .sorted(Comparator.comparingDouble(Load::headroom).reversed())
        .limit(HINTED_LOGS)
        .toList();
  }

  /** The hints to send to a node; empty if it has them already. */
  List<Load> takeFor(int node, long now) {
    Long due = remindAt.get(node);
    if (due != null && now - due < 0) {
      return List.of();
    }
    remindAt.put(node, now + Math.max(REMIND_NANOS, remindAt.size() * REMINDER_GAP_NANOS));
    return quietest;
  }
}
