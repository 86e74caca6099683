package dev.braid.sim.run;

import dev.braid.sim.world.World;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** What came of one seed. */
public record Outcome(
    long seed, long trace, long nanos, Map<String, Long> marks, Optional<Throwable> failure) {

  public static Outcome of(Scenario scenario, long seed) {
    return narrated(scenario, seed, null);
  }

  /** The same run, step for step, with every log line and fault told to the narrator. */
  public static Outcome narrated(Scenario scenario, long seed, Consumer<String> narrator) {
    World world = new World(seed);
    world.narrateTo(narrator);
    try {
      Map<String, Long> marks = scenario.play(world);
      return new Outcome(seed, world.trace(), world.now(), marks, Optional.empty());
    } catch (RuntimeException | Error e) {
      return new Outcome(seed, world.trace(), world.now(), Map.of(), Optional.of(e));
    }
  }

  @Override
  public String toString() {
    return "seed %d, %.3f s, trace %016x: %s"
        .formatted(seed, nanos / 1e9, trace, failure.map(Throwable::getMessage).orElse("passed"));
  }
}
