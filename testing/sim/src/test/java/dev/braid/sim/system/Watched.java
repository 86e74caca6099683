package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.FaultPlan;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.fault.Target;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;

/**
 * A cluster under the seeds' checkers, whose faults come from a script. B leads a log on A, B and
 * C. Of nine nodes, none of those three holds the controller.
 */
final class Watched {
  final SimCluster cluster;
  final World world;
  final Nemesis nemesis;
  final Restarts restarts;
  final Bonds bonds;
  final KnownStops stops;
  final List<SimNode> controller;
  final LaneInfo lane;
  final SimNode a;
  final SimNode b;
  final SimNode c;

  Watched(int size) {
    cluster = SimCluster.start(size);
    world = cluster.world();
    FaultPlan none = new FaultPlan(FaultPlan.Style.BURST, List.of(), SECOND, SECOND, SECOND, 0);
    nemesis = new Nemesis(world, new Untouched(), none);
    restarts = new Restarts(cluster, nemesis);
    bonds = new Bonds(cluster, nemesis, restarts);
    stops = new KnownStops(cluster, restarts, bonds);
    cluster.admin().createTopic(Orders.TOPIC, size, TopicSettings.DEFAULT.withSplitting(false));
    world.runFor(10 * SECOND);
    controller = votersOf(Ids.CONTROLLER_LOG);
    lane =
        cluster.admin().openLanes(Orders.TOPIC).stream()
            .filter(it -> size == 3 || votersOf(it.log()).stream().noneMatch(controller::contains))
            .findFirst()
            .orElseThrow();
    b = cluster.leaderOf(lane.log());
    List<SimNode> others = votersOf(lane.log()).stream().filter(it -> it != b).toList();
    a = others.getFirst();
    c = others.getLast();
  }

  String keyInTheLane() {
    int i = 0;
    while (!lane.range().contains(Position.of("m" + i, ""))) {
      i++;
    }
    return "m" + i;
  }

  /** What the node says of its replica of that log. */
  String detailOf(SimNode node) {
    return replicaOn(node).detail();
  }

  OfReplica replicaOn(SimNode node) {
    return node.broker().report().replicas().stream()
        .filter(it -> it.log() == lane.log())
        .findAny()
        .orElseThrow();
  }

  List<SimNode> votersOf(int log) {
    return cluster.admin().view().log(log).orElseThrow().voters().stream()
        .map(voter -> cluster.nodes().get(voter.node() - 1))
        .toList();
  }

  /** Gives the nemesis no node, so that it restarts none. */
  private static final class Untouched implements Target {
    @Override
    public List<Machine> nodes() {
      return List.of();
    }

    @Override
    public void start(Machine node) {}

    @Override
    public void stop(Machine node) {}

    @Override
    public boolean mayLose(Machine node) {
      return false;
    }

    @Override
    public boolean isWhole() {
      return true;
    }
  }
}
