package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.PeerMessage.Load;
import dev.braid.broker.cluster.Room;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The logs' loads, delays and room, as {@link LogLoads}. A node is told of them when they change.
 */
final class Hints {

  /** For a node that missed the news, or has restarted since. */
  private static final long REMIND_NANOS = 2 * Clock.SECOND;

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Dealer dealer;
  private final Map<Integer, Load> loads = new HashMap<>();
  private final Map<Integer, Long> toldAt = new HashMap<>();
  private LogLoads latest = LogLoads.UNKNOWN;
  private long rankedVersion;
  private boolean loadsChanged;

  Hints(NodeContext node, ClusterMetadata metadata) {
    this.node = node;
    this.metadata = metadata;
    this.dealer = new Dealer(node.peers()::sendToLeader);
  }

  void hear(PeerMessage.Heartbeat heartbeat) {
    heartbeat.loads().forEach(this::hear);
    dealer.hear(heartbeat.node().id(), heartbeat.use(), heartbeat.loads(), node.nanos());
  }

  /** In whole messages, since a load that is dying away never quite stops changing. */
  private void hear(Load load) {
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

  /** Among few logs, each node follows most, and moving a lead changes little of its work. */
  void review() {
    Room room =
        node.format().get() >= Room.FORMAT && metadata.logsOfLanes().size() >= LogLoads.MANY_LOGS
            ? dealer.deal(metadata.logsOfLanes(), this::isAvailable, node.nanos())
            : Room.AMPLE;
    if (loadsChanged || !room.equals(latest.room()) || rankedVersion != metadata.version()) {
      loadsChanged = false;
      rankedVersion = metadata.version();
      LogLoads ranked = LogLoads.of(ofAvailableLogs(), room);
      if (!ranked.equals(latest)) {
        latest = ranked;
        toldAt.clear();
      }
    }
  }

  private boolean isAvailable(int id) {
    return metadata.node(id).filter(NodeStatus::isAvailable).isPresent();
  }

  private List<Load> ofAvailableLogs() {
    return metadata.logsOfLanes().stream()
        .filter(log -> isAvailable(log.leader()))
        .map(log -> loads.getOrDefault(log.id(), new Load(log.id(), 0, 0, 0)))
        .toList();
  }

  /** Unknown if the node has them already. */
  LogLoads takeFor(int id, long now) {
    Long told = toldAt.get(id);
    if (told != null && now - told < REMIND_NANOS) {
      return LogLoads.UNKNOWN;
    }
    toldAt.put(id, now);
    return latest;
  }
}
