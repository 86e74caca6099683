package dev.braid.sim.cluster;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Optional;

/** Judges a cluster by what its nodes report, as an operator would. */
record Health(List<SimNode> nodes) {
  /** The first thing that is amiss, if any. */
  Optional<String> ailment() {
    for (SimNode node : nodes) {
      if (!node.isReady() && !node.isDestroyed()) {
        return Optional.of(node + " is not ready: " + unready(node));
      }
    }
    List<List<OfReplica>> reports =
        nodes.stream()
            .map(
                node ->
                    node.isDestroyed() ? List.<OfReplica>of() : node.broker().report().replicas())
            .toList();
    return nodes.stream()
        .filter(node -> !node.isDestroyed())
        .flatMap(node -> node.broker().view().logs().stream())
        .distinct()
        .flatMap(log -> ailmentOf(log, reports).stream())
        .findFirst();
  }

  private static List<OfReplica> unready(SimNode node) {
    return node.broker().report().replicas().stream()
        .filter(it -> it.role() != Role.LEADER)
        .filter(it -> it.role() != Role.FOLLOWER || it.leader() == Ids.NO_NODE)
        .toList();
  }

  private Optional<String> ailmentOf(LogInfo log, List<List<OfReplica>> reports) {
    if (!log.isSettled() || log.voters().size() < (nodes.size() < 3 ? 1 : 3)) {
      return Optional.of("not settled: " + log);
    }
    for (ReplicaId voter : log.voters()) {
      if (voter.node() > reports.size()) {
        return Optional.of("an unlisted node votes in " + log);
      }
      List<OfReplica> found =
          reports.get(voter.node() - 1).stream().filter(it -> it.log() == log.id()).toList();
      if (found.size() != 1 || !isFit(found.getFirst(), voter.node() == log.leader(), log)) {
        return Optional.of("node " + voter.node() + " has " + found + " of " + log);
      }
    }
    return Optional.empty();
  }

  private static boolean isFit(OfReplica replica, boolean leader, LogInfo log) {
    List<Integer> voters = log.voters().stream().map(ReplicaId::node).toList();
    return replica.term() == log.term()
        && replica.role() == (leader ? Role.LEADER : Role.FOLLOWER)
        && (!leader || replica.inSync().containsAll(voters));
  }
}
