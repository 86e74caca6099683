package dev.braid.bench.driver;

import dev.braid.bench.workload.Workload;
import java.util.Map;

/** Sets up a running cluster, and watches it. */
public interface Control extends AutoCloseable {
  /** Waits for the cluster to form, then creates the topic and the groups that start on time. */
  void prepare(Workload workload);

  void startSplitting();

  /** Takes about a second at most, and may throw while the cluster is down. */
  Snapshot observe();

  /** The sums of the brokers' counters by name, as of the last observation. */
  default Map<String, Long> counts() {
    return Map.of();
  }

  @Override
  void close();
}
