package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Takes nodes down, and starts them again with a wall clock that is seldom right. */
final class ProcessFaults {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long MONTH_MILLIS = 30 * 24 * HOUR_MILLIS;

  private final World world;
  private final Target target;
  private final Dice dice;
  private final ActiveFaults active;
  private final Consumer<Machine> onRestart;
  private final long mostSkewMillis;

  /** Each node once for every fault that keeps it down. */
  private final List<Machine> held = new ArrayList<>();

  private final List<Machine> wrongClocks = new ArrayList<>();

  ProcessFaults(
      World world,
      Target target,
      Dice dice,
      ActiveFaults active,
      FaultPlan plan,
      Consumer<Machine> onRestart) {
    this.onRestart = onRestart;
    this.world = world;
    this.target = target;
    this.dice = dice;
    this.active = active;
    // A clock that stays minutes out is a fault, which would make the next one a second.
    this.mostSkewMillis = plan.style() == FaultPlan.Style.SINGLE ? 1_000 : HOUR_MILLIS;
  }

  /** Runs a task that ends the node's process, now or soon, and restarts it after a while. */
  void takeDown(Machine node, Runnable end) {
    end.run();
    holdDown(node, active.duration());
  }

  /** Ends the process, with or without its page cache. */
  void crash(Machine node) {
    takeDown(node, dice.nextBoolean() ? node::kill : node::losePower);
  }

  void pause(Machine machine) {
    machine.pause();
    active.healLater(machine::resume);
  }

  void outage(Machine node) {
    List<Machine> down = new ArrayList<>(dice.nextBoolean() ? target.zoneOf(node) : target.nodes());
    Collections.shuffle(down, dice);
    long nanos = 0;
    for (Machine machine : down.subList(0, dice.between(Math.min(2, down.size()), down.size()))) {
      machine.losePower();
      nanos += active.duration() / 2;
      holdDown(machine, nanos);
    }
  }

  /** The clock jumps under a running node or across a restart, and later jumps back. */
  void setClockWrong(Machine node) {
    wrongClocks.add(node);
    setClock(node, (dice.nextBoolean() ? 1 : -1) * dice.scale(HOUR_MILLIS / 6, MONTH_MILLIS));
    active.healLater(
        () -> {
          wrongClocks.remove(node);
          setClock(node, 0);
        });
    if (dice.nextBoolean()) {
      node.kill();
      restartSoon(node);
    }
  }

  void restartSoon(Machine node) {
    holdDown(node, dice.scale(MILLISECOND, 500 * MILLISECOND));
  }

  /** Restarts the nodes that stopped after their fault had healed, as a service manager would. */
  void restartStopped() {
    target.nodes().forEach(this::restart);
  }

  void holdDown(Machine node, long nanos) {
    held.add(node);
    active.healAfter(
        nanos,
        () -> {
          held.remove(node);
          restart(node);
        });
  }

  private void restart(Machine node) {
    if (!node.isUp() && !held.contains(node) && target.nodes().contains(node)) {
      if (!wrongClocks.contains(node)) {
        setClock(node, dice.pick(List.of(0, 0, -1, 1)) * dice.scale(1, mostSkewMillis));
      }
      target.start(node);
      onRestart.accept(node);
    }
  }

  private void setClock(Machine node, long skewMillis) {
    world.say(node + "'s clock is off by " + skewMillis + " ms");
    node.skewWallClock(skewMillis);
  }
}
