package dev.braid.sim.cluster;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.sim.check.Promise;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A second cluster, founded on two new machines and one that has left the first. The first
 * cluster's nodes, and its running producers, may go on dialling that address.
 */
public final class OtherCluster {
  private static final long WATCH_NANOS = 100 * Clock.MILLISECOND;

  private final SimCluster first;
  private final World world;
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<Machine> readyProducers;
  private final Runnable unblock;
  private boolean stopped;

  public OtherCluster(SimCluster first, Machine reused) {
    this.first = first;
    this.world = first.world();
    first.removeSeed(reused.address());
    this.readyProducers = first.readyProducers();
    this.unblock =
        world
            .network()
            .blockDials("newcomers from " + reused, (from, to) -> to == reused && isNewcomer(from));
    List<Machine> machines =
        new ArrayList<>(
            List.of(reused, world.machine(reused + "-x"), world.machine(reused + "-y")));
    Collections.shuffle(machines, world.dice());
    List<Address> seeds = machines.stream().map(Machine::address).toList();
    for (Machine machine : machines) {
      NodeInfo self = new NodeInfo(nodes.size() + 1, machine.address(), "z", machine.toString());
      SimNode node =
          new SimNode(
              machine, new BrokerSettings(self, seeds, 3, LogSettings.DEFAULT, Tuning.DEFAULT));
      nodes.add(node);
      world.after(world.dice().scale(Clock.MILLISECOND, 2 * Clock.SECOND), () -> start(node));
    }
    watch();
  }

  /** Whoever has yet to learn the first cluster's ID believes its seeds, which must be right. */
  private boolean isNewcomer(Machine machine) {
    return first.clients().contains(machine)
        ? !readyProducers.contains(machine)
        : first.nodes().stream()
            .anyMatch(node -> node.machine() == machine && !node.isDestroyed() && idOf(node) == 0);
  }

  private void start(SimNode node) {
    if (!stopped) {
      node.start();
    }
  }

  private void watch() {
    List<Long> ours = nodes.stream().filter(SimNode::isRunning).map(OtherCluster::idOf).toList();
    for (SimNode node : first.nodes()) {
      Promise.FENCED.require(
          idOf(node) == 0 || !ours.contains(idOf(node)),
          () -> node + " has the same cluster ID as one of " + nodes);
    }
    if (!stopped) {
      world.after(WATCH_NANOS, this::watch);
    }
  }

  private static long idOf(SimNode node) {
    return node.broker().view().clusterId();
  }

  public void stop() {
    stopped = true;
    nodes.forEach(SimNode::destroy);
    unblock.run();
  }
}
