package dev.braid.sim.system;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Works out where the faults have left time for a pledge: one voter has been down for a while, and
 * the other two have served on, within the controller's reach. The next restart of either must then
 * not wait for the one that is down. Nobody is asked whether it did pledge.
 */
final class DuePledges {
  private static final int LOOKS_TO_PLEDGE = 40;

  private final SimCluster cluster;
  private final Nemesis nemesis;

  /** The majorities of replicas that have joined and caught up. */
  private final Majorities serving;

  private final Map<Integer, Outage> byLog = new HashMap<>();

  /** A node after so many restarts. */
  private record Life(SimNode node, int restarts) {
    static Life of(SimNode node) {
      return new Life(node, node.restarts());
    }
  }

  /** For so many looks in a row, {@code out} was down and those two served. */
  private record Outage(
      LogInfo log, Life out, List<Life> pledgers, List<Life> controller, int looks) {}

  DuePledges(SimCluster cluster, Nemesis nemesis) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.serving = new Majorities(cluster, nemesis, (node, log) -> !serves(node, log));
  }

  void look() {
    if (byLog.isEmpty() && cluster.nodes().stream().allMatch(it -> it.machine().isUp())) {
      return;
    }
    ClusterView view = serving.view();
    byLog.values().removeIf(it -> !stands(it, view));
    for (LogInfo log : view.logs()) {
      Optional<Outage> now = outageOf(log, view);
      Outage before = byLog.get(log.id());
      if (now.isPresent()) {
        Outage it = now.get();
        boolean goesOn = before != null && before.pledgers.equals(it.pledgers);
        byLog.put(
            log.id(),
            goesOn
                ? new Outage(log, it.out, it.pledgers, before.controller, before.looks + 1)
                : it);
      } else if (before != null && before.looks < LOOKS_TO_PLEDGE) {
        byLog.remove(log.id());
      }
    }
  }

  /** Whether this node's replica has all that it needs to join on a pledge. */
  boolean shouldClear(SimNode node, int log) {
    Outage outage = byLog.get(log);
    return outage != null
        && outage.looks >= LOOKS_TO_PLEDGE
        && stands(outage, serving.view())
        && outage.pledgers.contains(new Life(node, node.restarts() - 1))
        && haveTheController(outage.pledgers.stream().map(Life::node).toList());
  }

  /** A pledge is released if the third returns or the members change. A lost disk can use none. */
  private boolean stands(Outage outage, ClusterView view) {
    SimNode out = outage.out.node;
    return !out.machine().isUp()
        && outage.out.equals(Life.of(out))
        && cluster.nodes().contains(out)
        && !mayHaveForgotten(outage.controller)
        && view.log(outage.log.id())
            .filter(it -> it.isSettled() && it.membersIndex() == outage.log.membersIndex())
            .isPresent()
        && outage.pledgers.stream()
            .map(Life::node)
            .allMatch(it -> cluster.nodes().contains(it) && nemesis.hasSoundDisk(it.machine()));
  }

  /** The controller releases every pledge unless its leader knows that only one has restarted. */
  private static boolean mayHaveForgotten(List<Life> controller) {
    List<SimNode> restarted =
        controller.stream().filter(it -> !it.equals(Life.of(it.node))).map(Life::node).toList();
    return restarted.size() > 1 || restarted.stream().anyMatch(it -> it.leads(Ids.CONTROLLER_LOG));
  }

  private Optional<Outage> outageOf(LogInfo log, ClusterView view) {
    List<SimNode> voters = serving.nodesOf(log.voters());
    List<SimNode> up = voters.stream().filter(it -> it.machine().isUp()).toList();
    List<SimNode> controller = serving.nodesOf(view.log(Ids.CONTROLLER_LOG).orElseThrow().voters());
    boolean due =
        voters.size() == 3
            && up.size() == 2
            && log.isSettled()
            && !controller.containsAll(voters)
            && up.stream().allMatch(it -> serves(it, log.id()))
            && haveTheController(up);
    return voters.stream()
        .filter(it -> due && !up.contains(it))
        .findAny()
        .map(
            out ->
                new Outage(
                    log,
                    Life.of(out),
                    up.stream().map(Life::of).toList(),
                    controller.stream().map(Life::of).toList(),
                    1));
  }

  /** Whether they run on sound disks, and reach each other and a controller that can commit. */
  private boolean haveTheController(List<SimNode> pair) {
    LogInfo controller = serving.view().log(Ids.CONTROLLER_LOG).orElseThrow();
    return cluster.nodes().stream()
        .filter(it -> it.leads(Ids.CONTROLLER_LOG) && serving.hasOneFor(it.machine(), controller))
        .anyMatch(
            leader -> serving.areSoundAndLinked(List.of(leader, pair.getFirst(), pair.getLast())));
  }

  private static boolean serves(SimNode node, int log) {
    return node.broker().report().replicas().stream()
        .anyMatch(
            it -> it.log() == log && (it.role() == Role.FOLLOWER || it.role() == Role.LEADER));
  }
}
