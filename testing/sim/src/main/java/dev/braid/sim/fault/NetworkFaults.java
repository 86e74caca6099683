package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Cuts and slows links. Each cut heals by itself, whatever others overlap it. */
final class NetworkFaults {
  private final SimNetwork network;
  private final Target target;
  private final Dice dice;
  private final ActiveFaults active;
  private int listDelays;
  private int clientDelays;

  NetworkFaults(SimNetwork network, Target target, Dice dice, ActiveFaults active) {
    this.network = network;
    this.target = target;
    this.dice = dice;
    this.active = active;
    network.tap(this::delayOf);
    network.tap(this::delayOfClients);
  }

  void isolate(Machine machine) {
    cutBothWays(machine + " <-> all", machine::equals, other -> other != machine);
  }

  void cutOneWay(Machine node) {
    double share = dice.pick(List.of(0.5, 0.8));
    List<Machine> others =
        target.nodes().stream().filter(other -> other != node && dice.chance(share)).toList();
    if (dice.nextBoolean()) {
      cut(others, List.of(node));
    } else {
      cut(List.of(node), others);
    }
  }

  void cut(List<Machine> from, List<Machine> to) {
    active.healLater(
        network.block(
            from + " -> " + to, (one, other) -> from.contains(one) && to.contains(other)));
  }

  /** Machines of the third side reach both of the others. Half the time, so do all clients. */
  void partition(Machine node) {
    List<List<Machine>> sides = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Machine machine : target.nodes()) {
      sides.get(machine == node ? 0 : dice.pick(List.of(0, 1, 1, 1, 2))).add(machine);
    }
    if (dice.nextBoolean()) {
      target.clients().forEach(client -> sides.get(dice.pick(List.of(0, 1, 2, 2))).add(client));
    }
    cutBothWays(
        sides.get(0) + " <-> " + sides.get(1), sides.get(0)::contains, sides.get(1)::contains);
  }

  void bridge(Machine node, Machine other) {
    if (other != node) {
      cutBothWays(node + " <-> " + other, node::equals, other::equals);
    }
  }

  /** Its connections are reset, so that everyone has to dial again. */
  void closePort(Machine node) {
    active.healLater(network.blockDials("dials to " + node, (_, dialled) -> dialled == node));
    target.nodes().forEach(other -> network.reset(node, other));
    target.clients().forEach(client -> network.reset(node, client));
  }

  void closePortForGood(Machine node) {
    var _ = network.blockDials("dials to " + node, (_, dialled) -> dialled == node);
  }

  void cutClients(Machine node) {
    cutBothWays(node + " <-> clients", node::equals, target::isClient);
  }

  void slowDown(Machine node) {
    network.impair(
        node, dice.scale(10 * MILLISECOND, 400 * MILLISECOND), dice.pick(List.of(0.0, 0.1)));
    active.healLater(() -> network.mend(node));
  }

  /** For long enough that a node can restart, and ask for several repairs. */
  void delayListsOfSegments() {
    listDelays++;
    active.healAfter(3 * SECOND + active.duration(), () -> listDelays--);
  }

  /** Mostly just within the time that a repair waits. */
  private long delayOf(SimNetwork.Frame frame) {
    return listDelays > 0
            && !target.isClient(frame.from())
            && !target.isClient(frame.to())
            && target.listsSegments(frame.bytes())
        ? dice.between(500 * MILLISECOND, 1_100 * MILLISECOND)
        : 0;
  }

  void delayClientsFrames() {
    clientDelays++;
    active.healLater(() -> clientDelays--);
  }

  /** Mostly for longer than a producer waits before it tries another way. */
  private long delayOfClients(SimNetwork.Frame frame) {
    return clientDelays > 0 && target.isClient(frame.from()) && dice.chance(0.02)
        ? dice.between(500 * MILLISECOND, 4 * SECOND)
        : 0;
  }

  private void cutBothWays(String what, Predicate<Machine> left, Predicate<Machine> right) {
    active.healLater(
        network.block(
            what,
            (from, to) ->
                (left.test(from) && right.test(to)) || (left.test(to) && right.test(from))));
  }
}
