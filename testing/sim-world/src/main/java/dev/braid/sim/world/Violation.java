package dev.braid.sim.world;

import java.util.function.Supplier;

/** A checker's verdict. It ends the run, and not just the process in whose task it was thrown. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  public Violation(String invariant, String evidence) {
    super(invariant + ": " + evidence);
  }

  public static void unless(boolean holds, String invariant, Supplier<String> evidence) {
    if (!holds) {
      Violation violation = new Violation(invariant, evidence.get());
      World.running().ifPresent(world -> world.fail(violation));
      throw violation;
    }
  }
}
