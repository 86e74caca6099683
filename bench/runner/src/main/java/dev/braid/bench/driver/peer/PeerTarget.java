package dev.braid.bench.driver.peer;

import dev.braid.bench.driver.Target;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Fault.Action;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Another broker, run beside Braid. Every peer is given the same easier workload. */
public abstract class PeerTarget implements Target {
  /** The peers depend on batching, which thousands of small producers cannot do. */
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

  private final String system;
  private final String name;
  private final boolean salts;
  private final Overrides overrides;

  protected PeerTarget(String system, String name, boolean salts, Overrides overrides) {
    this.system = system;
    this.name = name;
    this.salts = salts;
    this.overrides = overrides;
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
            system
                + "'s consumer makes one call at a time, so it cannot run group "
                + group.name()
                + " with concurrency");
      }
    }
    List<Fault> faults =
        workload.faults().stream().map(fault -> fit(fault, workload, notes)).toList();
    Workload.Producers producers = workload.producers();
    int count =
        overrides.number(
            "run",
            "producers",
            producers.count() > MOST_PRODUCERS ? FEWER_PRODUCERS : producers.count());
    overrides.given().ifPresent(text -> notes.add(system + " was tuned with " + text));
    if (count != producers.count()) {
      notes.add(
          system
              + " ran with "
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
    return workload.with(producers, faults);
  }

  private Fault fit(Fault fault, Workload workload, List<String> notes) {
    if (NOT_INJECTED.contains(fault.action())
        || (fault.action() == Action.PAUSE && fault.aim().victim() == Fault.Victim.WORKER)) {
      throw new WorkloadException(
          "the " + system + " targets cannot " + fault.action().word() + " " + fault.aim());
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
    notes.add(system + " has no " + fault.trigger() + ", so that fault struck at " + at + " s");
    return new Fault(at, null, fault.action(), fault.aim(), fault.forSeconds());
  }
}
