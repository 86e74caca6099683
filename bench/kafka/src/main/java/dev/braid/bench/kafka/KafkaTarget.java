package dev.braid.bench.kafka;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Servers;
import dev.braid.bench.driver.Target;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Fault.Action;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Real Kafka brokers, with a partition for each lane: 3 replicas, {@code acks=all}, two in sync,
 * and idempotence. A partition owns an equal range of positions, so a hot key has the same
 * lane-mates as in Braid.
 */
public abstract sealed class KafkaTarget implements Target {
  /** Each Kafka producer has a thread of its own, and depends on batching. */
  private static final int MOST_PRODUCERS = 400;

  private static final int FEWER_PRODUCERS = 200;
  private static final Set<Action> NOT_INJECTED =
      EnumSet.of(
          Action.ISOLATE,
          Action.ONE_WAY,
          Action.SLOW_DISK,
          Action.FULL_DISK,
          Action.BRIDGE,
          Action.CUT_CLIENTS,
          Action.WRONG_CLOCK);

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

  private final String name;
  private final boolean salts;
  private final boolean syncs;

  private KafkaTarget(String name, boolean salts, boolean syncs) {
    this.name = name;
    this.salts = salts;
    this.syncs = syncs;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public boolean salts() {
    return salts;
  }

  @Override
  public Workload fit(Workload workload, List<String> notes) {
    for (Workload.Group group : workload.groups()) {
      if (group.handler().concurrency() > 1) {
        throw new WorkloadException(
            "Kafka's consumer makes one call at a time, so it cannot run group "
                + group.name()
                + " with concurrency");
      }
    }
    List<Fault> faults =
        workload.faults().stream().map(fault -> fit(fault, workload, notes)).toList();
    Workload.Producers producers = workload.producers();
    int count =
        Optional.ofNullable(Overrides.of("run").get("producers"))
            .map(Integer::parseInt)
            .orElse(producers.count() > MOST_PRODUCERS ? FEWER_PRODUCERS : producers.count());
    Overrides.given().ifPresent(text -> notes.add("Kafka was tuned with " + text));
    if (count != producers.count()) {
      notes.add(
          "Kafka ran with "
              + count
              + " producers, not "
              + producers.count()
              + ", which lets each of them batch more");
      producers =
          new Workload.Producers(
              count,
              producers.sleepers() * count / producers.count(),
              producers.wakeAtSeconds(),
              producers.restartsPerSecond());
    }
    if (!syncs) {
      notes.add("Kafka acknowledged writes without syncing them");
    }
    return workload.with(producers, faults);
  }

  private static Fault fit(Fault fault, Workload workload, List<String> notes) {
    if (NOT_INJECTED.contains(fault.action())
        || (fault.action() == Action.PAUSE && fault.aim().victim() == Fault.Victim.WORKER)) {
      throw new WorkloadException(
          "the Kafka targets cannot " + fault.action().word() + " " + fault.aim());
    } else if (fault.trigger() == null) {
      return fault;
    }
    double at =
        workload.surges().stream()
            .filter(surge -> surge.key().equals(fault.trigger().key()))
            .findFirst()
            .map(
                surge ->
                    fault.trigger().merge()
                        ? surge.endSeconds()
                        : surge.atSeconds() + surge.rampSeconds() / 2)
            .orElse(0.0);
    notes.add("Kafka has no " + fault.trigger() + ", so that fault struck at " + at + " s");
    return new Fault(at, null, fault.action(), fault.aim(), fault.forSeconds());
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
    return new KafkaClients(workload, endpoint, salts);
  }
}
