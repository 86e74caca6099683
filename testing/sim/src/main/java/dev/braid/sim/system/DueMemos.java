package dev.braid.sim.system;

import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import java.util.List;

/**
 * Works out where the faults have left time for a memo, in a cluster of three: one node has been
 * down for a while, and the other two have served on. If one of those restarts with no power cut,
 * it must not wait for the one that is down. Nobody is asked whether it did keep a memo.
 */
final class DueMemos {
  private static final int LOOKS_TO_NAME_A_PARTNER = 200;

  private record Survivor(SimNode node, int powerCuts, int restarts) {
    static Survivor of(SimNode node) {
      return new Survivor(node, node.machine().powerCuts(), node.restarts());
    }
  }

  private final SimCluster cluster;
  private final Nemesis nemesis;
  private final Majorities majorities;
  private List<Survivor> survivors = List.of();
  private SimNode out;
  private int restartsOfOut;
  private int looks;

  DueMemos(SimCluster cluster, Nemesis nemesis) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.majorities = new Majorities(cluster, nemesis, (_, _) -> false);
  }

  void look() {
    List<SimNode> up = cluster.nodes().stream().filter(it -> it.machine().isUp()).toList();
    boolean serve =
        cluster.nodes().size() == 3
            && up.size() == 2
            && up.stream().allMatch(SimNode::isReady)
            && majorities.areSoundAndLinked(up);
    if (!stands()
        || (serve
            ? !survivors.equals(up.stream().map(Survivor::of).toList())
            : looks < LOOKS_TO_NAME_A_PARTNER)) {
      looks = 0;
    }
    if (serve && looks++ == 0) {
      survivors = up.stream().map(Survivor::of).toList();
      out = cluster.nodes().stream().filter(it -> !up.contains(it)).findAny().orElseThrow();
      restartsOfOut = out.restarts();
    }
  }

  boolean shouldClear(SimNode node) {
    return looks >= LOOKS_TO_NAME_A_PARTNER
        && stands()
        && survivors.stream()
            .allMatch(
                it ->
                    it.node == node
                        ? it.powerCuts == node.machine().powerCuts()
                        : it.equals(Survivor.of(it.node)))
        && majorities.areSoundAndLinked(survivors.stream().map(Survivor::node).toList());
  }

  private boolean stands() {
    return looks > 0
        && cluster.nodes().size() == 3
        && cluster.nodes().contains(out)
        && out.restarts() == restartsOfOut
        && survivors.stream()
            .map(Survivor::node)
            .allMatch(it -> cluster.nodes().contains(it) && nemesis.hasSoundDisk(it.machine()));
  }
}
