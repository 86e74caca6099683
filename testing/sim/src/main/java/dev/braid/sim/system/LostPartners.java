package dev.braid.sim.system;

import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognises the open bug partner-ends-unseen: a replica waits for the end of its partner's
 * process, and that node is back, but has lost its power or its machine.
 */
final class LostPartners {
  static final String BUG = "partner-ends-unseen";

  record Hold(int log, SimNode holder, SimNode partner) {}

  private final SimCluster cluster;

  /** With those that have been replaced. */
  private final Collection<SimNode> seen;

  LostPartners(SimCluster cluster, Collection<SimNode> seen) {
    this.cluster = cluster;
    this.seen = seen;
  }

  boolean holdsBack(SimNode node, int log) {
    return holds().stream()
        .anyMatch(it -> it.log == log && (it.holder == node || it.partner == node));
  }

  List<Hold> holds() {
    List<SimNode> running = cluster.nodes().stream().filter(SimNode::isRunning).toList();
    List<SimNode> forgetful = running.stream().filter(this::hasLostItsMemory).toList();
    List<Hold> holds = new ArrayList<>();
    for (SimNode node : forgetful.isEmpty() ? List.<SimNode>of() : running) {
      for (OfReplica replica : node.broker().report().replicas()) {
        forgetful.stream()
            .filter(it -> replica.awaitedEnd().filter(id -> id == it.id()).isPresent())
            .forEach(it -> holds.add(new Hold(replica.log(), node, it)));
      }
    }
    return holds;
  }

  /** Those of the node's partners that an operator can see to have restarted. */
  Stream<SimNode> stoppedFor(SimNode node) {
    return holds().stream()
        .filter(it -> it.holder == node && hasNoOtherProcess(it.partner) && !hasJoined(it))
        .map(Hold::partner);
  }

  private static boolean hasJoined(Hold hold) {
    return hold.partner.broker().report().replicas().stream()
        .anyMatch(
            it -> it.log() == hold.log && (it.role() == Role.FOLLOWER || it.role() == Role.LEADER));
  }

  private boolean hasNoOtherProcess(SimNode node) {
    return seen.stream().noneMatch(it -> it != node && it.id() == node.id() && it.machine().isUp());
  }

  private boolean hasLostItsMemory(SimNode node) {
    return node.machine().powerCuts() > 0
        || seen.stream().anyMatch(it -> it != node && it.id() == node.id());
  }
}
