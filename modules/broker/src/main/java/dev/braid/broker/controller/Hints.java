package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.PeerMessage.Load;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The logs' loads and delays, as {@link LogLoads}. A node is told of them when they change. */
final class Hints {

  /** For a node that missed the news, or has restarted since. */
  private static final long REMIND_NANOS = 2 * Clock.SECOND;

  private final ClusterMetadata metadata;
  private final Map<Integer, Load> loads = new HashMap<>();
  private final Map<Integer, Long> toldAt = new HashMap<>();
  private LogLoads latest = LogLoads.UNKNOWN;
  private long rankedVersion;
  private boolean loadsChanged;

  Hints(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** In whole messages, since a load that is dying away never quite stops changing. */
  void hear(Load load) {
    Load rounded =
        new Load(
            load.log(),
            Math.rint(load.messagesPerSecond()),
            load.delayMillis(),
            load.latestMillis());
    loadsChanged |= !rounded.equals(loads.put(load.log(), rounded));
  }

  double messagesPerSecond(int log) {
    return loads.containsKey(log) ? loads.get(log).messagesPerSecond() : 0;
  }

  void review() {
    if (loadsChanged || rankedVersion != metadata.version()) {
      loadsChanged = false;
      rankedVersion = metadata.version();
      LogLoads ranked = LogLoads.of(ofAvailableLogs());
      if (!ranked.equals(latest)) {
        latest = ranked;
        toldAt.clear();
      }
    }
  }

  private List<Load> ofAvailableLogs() {
    return metadata.logsOfLanes().stream()
        .filter(log -> metadata.node(log.leader()).filter(NodeStatus::isAvailable).isPresent())
        .map(log -> loads.getOrDefault(log.id(), new Load(log.id(), 0, 0, 0)))
        .toList();
  }

  /** Unknown if the node has them already. */
  LogLoads takeFor(int node, long now) {
    Long told = toldAt.get(node);
    if (told != null && now - told < REMIND_NANOS) {
      return LogLoads.UNKNOWN;
    }
    toldAt.put(node, now);
    return latest;
  }
}
