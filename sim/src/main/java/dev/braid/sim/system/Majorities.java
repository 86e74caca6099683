package dev.braid.sim.system;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which logs the faults have left with a majority: replicas that run, on sound disks, and that
 * reach each other. The brokers are asked only who the replicas are, or a bug could excuse itself.
 */
final class Majorities {
  private final SimCluster cluster;
  private final Nemesis nemesis;
  private final SimNetwork network;
  private final PledgedPairs pairs = new PledgedPairs();
  private ClusterView newest;

  Majorities(SimCluster cluster, Nemesis nemesis) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.network = cluster.world().network();
    var _ = view();
  }

  /** The newest directory that a node has been seen with. They may all have lost it since. */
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
        && hasOneFor(client, log.voters())
        && hasOneFor(client, log.wanted())
        && hasOneFor(client, log.replicas());
  }

  private boolean hasOneFor(Machine client, List<ReplicaId> replicas) {
    List<Machine> sound =
        nodesOf(replicas).stream()
            .filter(this::isSound)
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

  /** To be called often, from before the first fault. */
  void watchPairs() {
    for (LogInfo log : view().logs()) {
      pairs.look(log, nodesOf(log.voters()), this::areUntroubled, cluster.world().now());
    }
  }

  /** Either may be down, but nothing else is wrong with them. */
  private boolean areUntroubled(List<SimNode> pair) {
    List<Machine> machines = pair.stream().map(SimNode::machine).toList();
    return machines.stream().allMatch(it -> nemesis.hasSoundDisk(it) && !it.isPaused())
        && (!machines.stream().allMatch(Machine::isUp)
            || areLinked(machines.getFirst(), machines.getLast()));
  }

  /** The open bug that stops this log just now, if any does. */
  Optional<String> knownStopOf(LogInfo log, Machine client) {
    boolean rejoining = waitsBesideAnOutage(log, Majorities::hasYetToRejoin);
    if (rejoining && !pairs.has(log)) {
      return Optional.of("restart-before-a-pledge or two-restarts-beside-an-outage");
    } else if (!rejoining && !waitsBesideAnOutage(log, KnownStops::awaitsAHolder)) {
      return Optional.empty();
    }
    LogInfo controller = view().log(Ids.CONTROLLER_LOG).orElseThrow();
    boolean controllerIsStopped =
        !hasOneFor(client, controller)
            || waitsBesideAnOutage(controller, KnownStops::awaitsAHolder)
            || (!pairs.has(controller)
                && waitsBesideAnOutage(controller, Majorities::hasYetToRejoin));
    return controllerIsStopped ? Optional.of("controller-waits-for-a-holder") : Optional.empty();
  }

  /** One that is catching up with a leader stops nothing for long. */
  private static boolean hasYetToRejoin(OfReplica replica) {
    return replica.role() == Role.WAITING
        || (replica.role() == Role.CATCHING_UP && replica.leader() == Ids.NO_NODE);
  }

  /** Whether a replica that runs is waiting so, and another of its log is unsound or cut off. */
  private boolean waitsBesideAnOutage(LogInfo log, Predicate<OfReplica> waits) {
    List<SimNode> nodes = nodesOf(log.replicas());
    return nodes.stream()
        .filter(node -> isAwake(node) && replicasOf(node, log).anyMatch(waits))
        .anyMatch(
            waiting ->
                nodes.size() < log.replicas().size()
                    || nodes.stream().anyMatch(other -> isOut(waiting, other)));
  }

  private boolean isOut(SimNode node, SimNode other) {
    return other != node && !(isSound(other) && areLinked(node.machine(), other.machine()));
  }

  private static Stream<OfReplica> replicasOf(SimNode node, LogInfo log) {
    return node.broker().report().replicas().stream().filter(it -> it.log() == log.id());
  }

  private List<SimNode> nodesOf(List<ReplicaId> replicas) {
    return cluster.nodes().stream()
        .filter(node -> replicas.stream().anyMatch(it -> it.node() == node.id()))
        .toList();
  }
}
