package dev.braid.bench.driver;

import dev.braid.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;

/** A system under test. Found by name through {@link ServiceLoader}. */
public interface Target {
  String TOPIC = "payments";

  String name();

  /** How many messages a second one thread can hand to its producers, with room to spare. */
  int sendsPerThread();

  /** Whether it places messages by {@link Positions#salted}. */
  default boolean salts() {
    return false;
  }

  /**
   * The nearest workload that this target can run. Whatever it gives up goes into the notes.
   *
   * @throws WorkloadException if there is none
   */
  default Workload fit(Workload workload, List<String> notes) {
    return workload;
  }

  /** Lays out a cluster on this machine, under a folder, without starting it. */
  Servers servers(Workload workload, Path folder);

  Control control(Endpoint endpoint);

  Clients clients(Workload workload, Endpoint endpoint, int threads);
}
