package dev.braid.sim.cluster;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.port.Clock;
import dev.braid.sim.check.Lineage;
import dev.braid.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps an eye on who owns what, for promise 7. */
final class Owners {
  private static final long WATCH_NANOS = 10 * Clock.MILLISECOND;

  private final World world;
  private final List<SimNode> nodes;
  private final Lineage lineage;
  private final Map<Integer, Long> versions = new HashMap<>();

  Owners(World world, List<SimNode> nodes, Lineage lineage) {
    this.world = world;
    this.nodes = nodes;
    this.lineage = lineage;
  }

  void watch() {
    for (SimNode node : nodes) {
      if (node.machine().isUp()) {
        ClusterView view = node.broker().view();
        Long known = versions.put(node.id(), view.version());
        if (known == null || known != view.version()) {
          lineage.onView(view);
        }
      }
    }
    world.after(WATCH_NANOS, this::watch);
  }
}
