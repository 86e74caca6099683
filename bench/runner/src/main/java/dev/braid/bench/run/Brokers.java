package dev.braid.bench.run;

import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.workload.Fault.Action;
import java.util.List;
import java.util.Optional;

/** The brokers of a run, as things to do harm to and to take measurements of. */
interface Brokers {
  Endpoint endpoint();

  /** Whether this process carries out faults on them itself, and so knows that it has. */
  boolean areLocal();

  default Optional<String> console() {
    return Optional.empty();
  }

  /** Faults may overlap: a broker is well again once each that has begun has ended. */
  void begin(Action action, List<Integer> nodes);

  void end(Action action, List<Integer> nodes);

  /** Takes the copies that a rollback restores. */
  default void backUp() {}

  /** Called often. Restarts any that has stopped by itself, and returns its last words. */
  default List<String> reviveCrashed() {
    return List.of();
  }

  /** Null, like the other measurements, if these brokers are not ours to measure. */
  default Double cpuSeconds() {
    return null;
  }

  default Long diskBytes() {
    return null;
  }

  default Long peakBytes() {
    return null;
  }
}
