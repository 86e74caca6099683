package dev.braid.broker.node;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Set;

/** How a node that the controller does not answer looks for it, and helps others to. */
final class ControllerSearch {
  private static final int FOUNDERS = 3;

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private int turn;

  ControllerSearch(NodeContext node) {
    this.node = node;
    this.metadata = node.metadata();
  }

  /** Sends a heartbeat to some seeds, and adds some more nodes to those that are to be sent it. */
  void widen(PeerMessage heartbeat, Set<Integer> targets) {
    // Any node can say where the controller has gone, and pass on what it has heard from it.
    metadata
        .log(Ids.CONTROLLER_LOG)
        .ifPresent(log -> log.replicas().forEach(replica -> targets.add(replica.node())));
    List<Integer> known = node.peers().known();
    targets.add(known.isEmpty() ? Ids.NO_NODE : known.get(Math.floorMod(turn, known.size())));
    // The first seeds found a cluster, so they are the first to know of it.
    List<Address> seeds = node.settings().seeds();
    for (int i = 0; i < seeds.size(); i++) {
      if (i < FOUNDERS
          || i == FOUNDERS + Math.floorMod(node.id() + turn, seeds.size() - FOUNDERS)) {
        node.peers().sendToAddress(seeds.get(i), heartbeat);
      }
    }
    turn++;
  }

  /** Two of the controller's replicas that have both moved could not otherwise find each other. */
  void passOnAddress(PeerMessage.Heartbeat heartbeat) {
    NodeInfo sender = heartbeat.node();
    List<Integer> holders =
        metadata.log(Ids.CONTROLLER_LOG).stream()
            .flatMap(log -> log.replicas().stream())
            .map(ReplicaId::node)
            .toList();
    if (holders.contains(sender.id())
        && metadata
            .node(sender.id())
            .filter(it -> !it.info().address().equals(sender.address()))
            .isPresent()) {
      var moved =
          new PeerMessage.Introduce(
              sender,
              node.peers().fence().clusterId(),
              heartbeat.incarnation(),
              0,
              0,
              History.Point.START,
              0);
      node.peers().sendToAll(holders, new PeerMessage.Moved(moved));
    }
  }
}
