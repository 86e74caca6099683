package dev.braid.bench.kafka;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Servers;
import dev.braid.bench.driver.peer.Overrides;
import dev.braid.bench.driver.peer.PeerTarget;
import dev.braid.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;

/**
 * Real Kafka brokers, with a partition for each lane: 3 replicas, {@code acks=all}, two in sync,
 * and idempotence. A partition owns an equal range of positions, so a hot key has the same
 * lane-mates as in Braid.
 */
public abstract sealed class KafkaTarget extends PeerTarget {
  static final Overrides OVERRIDES = new Overrides("BENCH_KAFKA");

  /** Keyed by merchant. */
  public static final class Keyed extends KafkaTarget {
    public Keyed() {
      super("kafka", false, false);
    }
  }

  /** Keyed by merchant and order. */
  public static final class Salted extends KafkaTarget {
    public Salted() {
      super("kafka-salted", true, false);
    }
  }

  /** Salted, and syncing each write before it is acknowledged, as Braid does. */
  public static final class SaltedFsync extends KafkaTarget {
    public SaltedFsync() {
      super("kafka-salted-fsync", true, true);
    }
  }

  private final boolean syncs;

  private KafkaTarget(String name, boolean salts, boolean syncs) {
    super("Kafka", name, salts, OVERRIDES);
    this.syncs = syncs;
  }

  @Override
  public Workload fit(Workload workload, List<String> notes) {
    if (!syncs) {
      notes.add("Kafka acknowledged writes without syncing them");
    }
    return super.fit(workload, notes);
  }

  /** Nearly every send wakes its producer's own thread, which has cost up to 100 µs. */
  @Override
  public int sendsPerThread() {
    return 10_000;
  }

  @Override
  public Servers servers(Workload workload, Path folder) {
    return new KafkaServers(workload.cluster(), folder, syncs);
  }

  @Override
  public Control control(Endpoint endpoint) {
    return new KafkaControl(endpoint, syncs);
  }

  @Override
  public Clients clients(Workload workload, Endpoint endpoint, int threads) {
    return new KafkaClients(workload, endpoint, salts());
  }
}
