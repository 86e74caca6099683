package dev.braid.sim.system;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Recognises the open bug bound-without-a-controller, and nothing else: a replica is still bound by
 * a pledge, and the faults have left it no controller to release it. Nor has it had time to be
 * released since that pledge could last have been made.
 */
final class Bonds {
  static final String BUG = "bound-without-a-controller";

  /** After this many looks with no fault anywhere, every bond must have been released. */
  private static final int LOOKS_TO_RELEASE = 50;

  private final SimCluster cluster;
  private final Nemesis nemesis;
  private final Majorities rejoined;

  /** The nodes against which a replica may rightly be bound. */
  private final Set<Integer> pledgedAgainst = new TreeSet<>();

  private int calmLooks;

  Bonds(SimCluster cluster, Nemesis nemesis, Restarts restarts) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.rejoined = new Majorities(cluster, nemesis, restarts::holdsBack);
    look();
  }

  private void look() {
    List<SimNode> nodes = cluster.nodes();
    calmLooks = rejoined.areSoundAndLinked(nodes) ? calmLooks + 1 : 0;
    if (calmLooks >= LOOKS_TO_RELEASE) {
      pledgedAgainst.clear();
    }
    // A disk that was lost may come back as an old copy, with any bond on it.
    boolean anyLost =
        nodes.stream()
            .map(SimNode::machine)
            .anyMatch(it -> !nemesis.hasSoundDisk(it) && !nemesis.hasSlowOrFullDisk(it));
    for (SimNode node : nodes) {
      if (anyLost || !node.isRunning()) {
        pledgedAgainst.add(node.id());
      }
      if (node.isRunning()) {
        node.broker().view().nodes().stream()
            .filter(it -> !it.up())
            .forEach(it -> pledgedAgainst.add(it.id()));
      }
    }
    cluster.world().after(Restarts.LOOK_NANOS, this::look);
  }

  /** Whether a bound replica will not work with this node's, or be the witness that it awaits. */
  boolean holdsBack(SimNode node, int log) {
    boolean waiting = has(node, log, it -> it.role() == Role.WAITING);
    String against =
        pledgedAgainst.stream()
            .filter(id -> waiting || id == node.id())
            .map(String::valueOf)
            .collect(Collectors.joining("|"));
    String says = ".*cannot work with node (" + against + ") until the controller answers";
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
