package dev.braid.broker.node;

import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation.FoundCluster;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a new cluster, if this process has been told to: as it started, or by a command. That is
 * never saved, so it cannot outlive a disk.
 */
final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

  /** In this time, the running nodes of an earlier cluster have dialled a seed that has started. */
  private static final long LISTEN_NANOS = 3 * Clock.SECOND;

  private final NodeContext node;
  private final long startedAt;
  private int nodes;

  Founding(NodeContext node) {
    this.node = node;
    this.startedAt = node.nanos();
    this.nodes = node.settings().formatNodes();
  }

  /** How many nodes the new cluster starts with; or 0. */
  int nodes() {
    return nodes;
  }

  void tick(Replicas replicas) {
    if (nodes > 0 && node.metadata().version() == 0) {
      List<Integer> founders =
          node.settings().seeds().isEmpty()
              ? List.of(node.id())
              : foundingSeeds(nodes).stream().map(node.peers()::nodeAt).toList();
      if (!founders.contains(Ids.NO_NODE) && areDistinct(founders)) {
        replicas.found(founders.stream().map(id -> new ReplicaId(id, 0)).toList());
      }
    }
  }

  private List<Address> foundingSeeds(int count) {
    List<Address> seeds = node.settings().seeds();
    return seeds.stream().limit(FoundCluster.foundersOf(Math.min(seeds.size(), count))).toList();
  }

  private static boolean areDistinct(List<Integer> ids) {
    return Set.copyOf(ids).size() == ids.size();
  }

  /** Why this node does not carry the command out, or who does. Empty if it may. */
  Optional<Result> objectionTo(FoundCluster command) {
    Fence fence = node.peers().fence();
    int count = FoundCluster.foundersOf(command.nodes());
    List<Address> seeds = foundingSeeds(command.nodes());
    List<Integer> founders = seeds.stream().map(node.peers()::nodeAt).toList();
    if (fence.clusterId() != 0) {
      return refuse(Problem.Code.ALREADY_EXISTS, "is in cluster " + fence.clusterId());
    } else if (fence.memberThatDialled().isPresent()) {
      NodeInfo member = fence.memberThatDialled().orElseThrow();
      return refuse(
          Problem.Code.INVALID,
          ("is empty, but node %d at %s has dialled it, and has a cluster. Mount this node's disk,"
                  + " or add that node to its seeds. To found another cluster, stop that node and"
                  + " restart this one")
              .formatted(member.id(), member.address()));
    } else if (command.nodes() < 1 || command.nodes() >= Ids.LOGS) {
      return refuse(Problem.Code.INVALID, "founds clusters of 1 to " + (Ids.LOGS - 1) + " nodes");
    } else if (seeds.size() < count || command.founder() < 0 || command.founder() >= count) {
      return refuse(
          Problem.Code.INVALID,
          "must have the addresses of %d founders first in its seeds".formatted(count));
    } else if (founders.contains(Ids.NO_NODE)) {
      return refuse(
          Problem.Code.UNAVAILABLE,
          "has no answer from the founder at " + seeds.get(founders.indexOf(Ids.NO_NODE)));
    } else if (!areDistinct(founders)) {
      return refuse(
          Problem.Code.INVALID,
          "finds nodes " + founders + " at its first seeds: each needs an id of its own");
    } else if (founders.get(command.founder()) != node.id()) {
      return Optional.of(
          new Result.Redirect(founders.get(command.founder()), seeds.get(command.founder())));
    } else if (node.nanos() - startedAt < LISTEN_NANOS) {
      return refuse(Problem.Code.UNAVAILABLE, "has just started, and listens for its cluster");
    }
    return Optional.empty();
  }

  private Optional<Result> refuse(Problem.Code code, String why) {
    return Optional.of(Result.Failed.of(code, "node " + node.id() + " " + why));
  }

  Result perform(FoundCluster command) {
    if (!command.dryRun() && nodes != command.nodes()) {
      LOG.warn("AUDIT: an operator founds a cluster of {} nodes", command.nodes());
      nodes = command.nodes();
    }
    return new Result.Done();
  }
}
