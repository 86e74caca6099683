package dev.braid.sim.system;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Matches the logs that have stopped beside a destroyed node to the open bug that explains it. */
public final class KnownStops {
  /** A seed that needed an operator has a mark of this and the bug's name. */
  public static final String MARK = "stopped by ";

  private final SimCluster cluster;

  KnownStops(SimCluster cluster) {
    this.cluster = cluster;
  }

  boolean isAnyStopped() {
    return !stopped().isEmpty();
  }

  /** The logs that nobody leads, and in which a replica waits for another. */
  private Set<Integer> stopped() {
    return running().stream()
        .flatMap(node -> node.broker().report().replicas().stream())
        .filter(it -> it.role() == Role.WAITING || it.role() == Role.CATCHING_UP)
        .map(OfReplica::log)
        .filter(log -> running().stream().noneMatch(node -> node.leads(log)))
        .collect(Collectors.toSet());
  }

  /**
   * Names the bug; or none, unless it explains every stop. While the controller's log is stopped,
   * only that is judged, since others may be waiting for it.
   */
  Set<String> match() {
    Set<Integer> logs = stopped();
    Set<Integer> judged = logs.contains(Ids.CONTROLLER_LOG) ? Set.of(Ids.CONTROLLER_LOG) : logs;
    return !judged.isEmpty() && judged.stream().allMatch(this::hasADestroyedReplica)
        ? Set.of("restart-beside-an-outage")
        : Set.of();
  }

  /** By any node's directory, since a replica goes by its own until it has rejoined. */
  private boolean hasADestroyedReplica(int log) {
    return cluster.nodes().stream()
        .flatMap(node -> node.broker().view().log(log).stream())
        .flatMap(info -> info.replicas().stream())
        .anyMatch(
            replica ->
                cluster.nodes().stream()
                    .anyMatch(node -> node.id() == replica.node() && node.isDestroyed()));
  }

  private List<SimNode> running() {
    return cluster.nodes().stream().filter(SimNode::isRunning).toList();
  }
}
