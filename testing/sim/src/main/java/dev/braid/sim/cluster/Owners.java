package dev.braid.sim.cluster;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import dev.braid.sim.check.Lineage;
import dev.braid.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps an eye on who owns what, for promise 7. */
final class Owners {
  static final long WATCH_NANOS = 25 * Clock.MILLISECOND;
  private static final int ROUNDS_PER_REPORT = 8;

  private final World world;
  private final List<SimNode> nodes;
  private final Lineage lineage;
  private final Map<Integer, Long> versions = new HashMap<>();
  private final long watchNanos;
  private int round;

  Owners(World world, List<SimNode> nodes, Lineage lineage, long watchNanos) {
    this.watchNanos = watchNanos;
    this.world = world;
    this.nodes = nodes;
    this.lineage = lineage;
  }

  void watch() {
    for (SimNode node : nodes) {
      if (node.machine().isUp() && !node.isDestroyed()) {
        ClusterView view = node.broker().view();
        Long known = versions.put(node.id(), view.version());
        if (known == null || known != view.version()) {
          lineage.onView(view);
        }
        if (round % ROUNDS_PER_REPORT == 0) {
          inspect(node.broker().report());
        }
      }
    }
    round++;
    world.after(watchNanos, this::watch);
  }

  private void inspect(NodeReport report) {
    for (NodeReport.OfReplica replica : report.replicas()) {
      report.lanes().stream()
          .filter(lane -> Ids.logOf(lane.lane()) == replica.log())
          .forEach(lane -> lineage.onLed(lane, replica.term()));
    }
  }
}
