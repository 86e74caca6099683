package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The faults that are in force, each with the task that heals it. */
final class ActiveFaults {
  private final World world;
  private final Dice dice;
  private final long longestNanos;
  private final List<Long> leastNanos;
  private final Set<Runnable> heals = new LinkedHashSet<>();
  private long healedAt;

  ActiveFaults(World world, Dice dice, FaultPlan plan) {
    this.world = world;
    this.dice = dice;
    this.longestNanos = plan.longestNanos();
    // A single fault matters most when it outlasts the 5 s that a write may wait.
    this.leastNanos =
        plan.style() == FaultPlan.Style.SINGLE
            ? List.of(MILLISECOND, longestNanos / 2)
            : List.of(MILLISECOND, longestNanos / 20, longestNanos / 3);
  }

  /** A random length for a fault. */
  long duration() {
    return dice.scale(dice.pick(leastNanos), longestNanos);
  }

  void healLater(Runnable heal) {
    healAfter(duration(), heal);
  }

  void healAfter(long nanos, Runnable heal) {
    heals.add(heal);
    world.after(nanos, () -> heal(heal));
  }

  void healAll() {
    List.copyOf(heals).forEach(this::heal);
  }

  long healedAt() {
    return healedAt;
  }

  boolean isEmpty() {
    return heals.isEmpty();
  }

  private void heal(Runnable heal) {
    if (heals.remove(heal)) {
      healedAt = world.now();
      heal.run();
    }
  }
}
