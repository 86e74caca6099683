package dev.braid.broker.controller;

import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.PeerMessage.Load;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The quietest logs, where a split looks first. A node is told of them when they change. */
final class Hints {
  private static final int HINTED_LOGS = 64;

  /** For a node that missed the news, or has restarted since. */
  private static final long REMIND_NANOS = 2 * Clock.SECOND;

  private final Directory directory;
  private final Map<Integer, Load> loads = new HashMap<>();
  private final Map<Integer, Long> toldAt = new HashMap<>();
  private List<Load> quietest = List.of();
  private long rankedVersion;
  private boolean loadsChanged;

  Hints(Directory directory) {
    this.directory = directory;
  }

  /** In whole messages, since a load that is dying away never quite stops changing. */
  void hear(Load load) {
    Load rounded = new Load(load.log(), Math.rint(load.messagesPerSecond()), load.delayMillis());
    loadsChanged |= !rounded.equals(loads.put(load.log(), rounded));
  }

  void review() {
    if (loadsChanged || rankedVersion != directory.version()) {
      loadsChanged = false;
      rankedVersion = directory.version();
      List<Load> ranked = rank();
      if (!ranked.equals(quietest)) {
        quietest = ranked;
        toldAt.clear();
      }
    }
  }

  private List<Load> rank() {
    return directory.logsOfLanes().stream()
        .filter(log -> directory.node(log.leader()).filter(NodeStatus::isAvailable).isPresent())
        .map(log -> loads.getOrDefault(log.id(), new Load(log.id(), 0, 0)))
        .sorted(Comparator.comparingDouble(Load::messagesPerSecond))
        .limit(HINTED_LOGS)
        .toList();
  }

  /** Empty if the node has them already. */
  List<Load> takeFor(int node, long now) {
    Long told = toldAt.get(node);
    if (told != null && now - told < REMIND_NANOS) {
      return List.of();
    }
    toldAt.put(node, now);
    return quietest;
  }
}
