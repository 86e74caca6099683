package dev.braid.bench.pulsar;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Servers;
import dev.braid.bench.driver.peer.Overrides;
import dev.braid.bench.driver.peer.PeerTarget;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadException;
import java.nio.file.Path;
import java.util.List;

/**
 * Real Pulsar brokers and bookies, with a scalable topic that has a segment for each lane: three
 * copies, two of them synced before the acknowledgement, and deduplication.
 */
public abstract sealed class PulsarTarget extends PeerTarget {
  static final Overrides OVERRIDES = new Overrides("BENCH_PULSAR");
  static final String CLUSTER = "bench";
  static final String NAMESPACE = "public/bench";
  static final String TOPIC_URL = "topic://" + NAMESPACE + "/" + TOPIC;

  /** Keyed by merchant. */
  public static final class Keyed extends PulsarTarget {
    public Keyed() {
      super("pulsar", false);
    }
  }

  /** Keyed by merchant and order. */
  public static final class Salted extends PulsarTarget {
    public Salted() {
      super("pulsar-salted", true);
    }
  }

  private PulsarTarget(String name, boolean salts) {
    super("Pulsar", name, salts, OVERRIDES);
  }

  @Override
  public Workload fit(Workload workload, List<String> notes) {
    refuseIf(Endpoint.authorityFor(workload.cluster(), Path.of("")) != null, "TLS");
    refuseIf(workload.topic().retentionSeconds() != null, "retention_s");
    refuseIf(workload.topic().splittingFromSeconds() != null, "splitting_from_s");
    for (Fault fault : workload.faults()) {
      Fault.Action action = fault.action();
      refuseIf(action.destroysData() || action == Fault.Action.ADD_BROKER, action.word());
      refuseIf(fault.aim().victim() == Fault.Victim.ZONE, "a fault on a zone");
    }
    notes.add("Pulsar's producers and workers shared one client in each process");
    return super.fit(workload, notes);
  }

  private static void refuseIf(boolean asked, String what) {
    if (asked) {
      throw new WorkloadException("the Pulsar targets cannot run a workload with " + what);
    }
  }

  @Override
  public int sendsPerThread() {
    return 25_000;
  }

  @Override
  public Servers servers(Workload workload, Path folder) {
    return new PulsarServers(workload, folder, salts());
  }

  @Override
  public Control control(Endpoint endpoint) {
    return new PulsarControl(Seeds.parse(endpoint.seeds()));
  }

  @Override
  public Clients clients(Workload workload, Endpoint endpoint, int threads) {
    return new PulsarClients(workload, Seeds.parse(endpoint.seeds()), threads, salts());
  }
}
