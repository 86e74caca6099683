package dev.braid.sim.system;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import java.util.function.Predicate;

/**
 * Recognises the open bug bound-without-a-controller, and nothing else: a replica is still bound by
 * a pledge, and the faults have left it no controller to release it.
 */
final class Bonds {
  static final String BUG = "bound-without-a-controller";

  private final SimCluster cluster;
  private final Majorities rejoined;

  Bonds(SimCluster cluster, Nemesis nemesis, Restarts restarts) {
    this.cluster = cluster;
    this.rejoined = new Majorities(cluster, nemesis, restarts::holdsBack);
  }

  /** Whether a bound replica will not work with this node's, or be the witness that it awaits. */
  boolean holdsBack(SimNode node, int log) {
    String against = has(node, log, it -> it.role() == Role.WAITING) ? "\\d+" : "" + node.id();
    String says = ".*cannot work with node " + against + " until the controller answers";
    return cluster.nodes().stream()
        .filter(other -> other.isRunning() && has(other, log, it -> it.detail().matches(says)))
        .anyMatch(
            bound ->
                !rejoined.hasOneFor(
                    bound.machine(), rejoined.view().log(Ids.CONTROLLER_LOG).orElseThrow()));
  }

  private static boolean has(SimNode node, int log, Predicate<OfReplica> test) {
    return node.broker().report().replicas().stream().filter(it -> it.log() == log).anyMatch(test);
  }
}
