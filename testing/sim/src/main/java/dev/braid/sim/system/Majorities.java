package dev.braid.sim.system;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Which logs the faults have left with a majority: replicas that run, on sound disks, and that
 * reach each other. The brokers are asked only who the replicas are, or a bug could excuse itself.
 */
final class Majorities {
  private final SimCluster cluster;
  private final Nemesis nemesis;
  private final SimNetwork network;
  private final BiPredicate<SimNode, Integer> leftOut;

  /** Kept, since every node may start again with none. Null until it is asked for. */
  private ClusterView newest;

  /** The test says which nodes are to count as down for a log, whatever their state. */
  Majorities(SimCluster cluster, Nemesis nemesis, BiPredicate<SimNode, Integer> leftOut) {
    this.leftOut = leftOut;
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.network = cluster.world().network();
  }

  /** The newest directory that any node has had. */
  ClusterView view() {
    for (SimNode node : cluster.nodes()) {
      ClusterView view = node.broker().view();
      newest = newest == null || view.version() > newest.version() ? view : newest;
    }
    return newest;
  }

  /** While its members change, both the old and the new must have one, and all of them together. */
  boolean hasOneFor(Machine client, LogInfo log) {
    return !client.isPaused()
        && hasOneFor(client, log.id(), log.voters())
        && hasOneFor(client, log.id(), log.wanted())
        && hasOneFor(client, log.id(), log.replicas())
        && calledOff(log).allMatch(four -> hasOneFor(client, log.id(), four));
  }

  /**
   * No directory lists four voters, so a newcomer that was promoted vanishes from it if the
   * controller chooses again. One counts only while it is left out, and its log has no leader.
   */
  private Stream<List<ReplicaId>> calledOff(LogInfo log) {
    if (log.isSettled() || cluster.nodes().stream().anyMatch(it -> it.leads(log.id()))) {
      return Stream.empty();
    }
    List<SimNode> listed = nodesOf(log.replicas());
    return cluster.nodes().stream()
        .filter(it -> it.isRunning() && !listed.contains(it) && isWaiting(it, log.id()))
        .filter(it -> leftOut.test(it, log.id()))
        .map(it -> new ReplicaId(it.id(), 0))
        .map(it -> Stream.concat(log.voters().stream(), Stream.of(it)).toList());
  }

  private static boolean isWaiting(SimNode node, int log) {
    return node.broker().report().replicas().stream()
        .anyMatch(it -> it.log() == log && it.role() == Role.WAITING);
  }

  private boolean hasOneFor(Machine client, int log, List<ReplicaId> replicas) {
    List<Machine> sound =
        nodesOf(replicas).stream()
            .filter(node -> isSound(node) && !leftOut.test(node, log))
            .map(SimNode::machine)
            .filter(node -> node == client || network.isClear(client, node))
            .toList();
    return hasConnected(sound, replicas.size() / 2 + 1);
  }

  /** A seal joins several logs, and so needs a way between their majorities. */
  boolean haveAWayBetween(List<LogInfo> logs) {
    return cluster.nodes().stream()
        .filter(Majorities::isAwake)
        .anyMatch(node -> logs.stream().allMatch(log -> hasOneFor(node.machine(), log)));
  }

  boolean areSoundAndLinked(List<SimNode> nodes) {
    List<Machine> machines = nodes.stream().map(SimNode::machine).distinct().toList();
    return nodes.stream().allMatch(this::isSound) && hasConnected(machines, machines.size());
  }

  private boolean hasConnected(List<Machine> nodes, int needed) {
    if (needed == 0 || nodes.size() < needed) {
      return needed == 0;
    }
    Machine first = nodes.getFirst();
    List<Machine> rest = nodes.subList(1, nodes.size());
    return hasConnected(rest.stream().filter(it -> areLinked(first, it)).toList(), needed - 1)
        || hasConnected(rest, needed);
  }

  private boolean areLinked(Machine one, Machine other) {
    return network.isClear(one, other) && network.isClear(other, one);
  }

  private boolean isSound(SimNode node) {
    return isAwake(node) && nemesis.hasSoundDisk(node.machine());
  }

  private static boolean isAwake(SimNode node) {
    return node.isRunning() && !node.machine().isPaused();
  }

  List<SimNode> nodesOf(List<ReplicaId> replicas) {
    return cluster.nodes().stream()
        .filter(node -> replicas.stream().anyMatch(it -> it.node() == node.id()))
        .toList();
  }
}
