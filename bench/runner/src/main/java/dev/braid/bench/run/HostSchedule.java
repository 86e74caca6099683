package dev.braid.bench.run;

import dev.braid.bench.history.Time;
import dev.braid.bench.load.RunClock;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Workload;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * A run's times as {@code bench/spread} reads them, in Unix seconds: when the warm-up, the measured
 * part and the drain begin, and then a line for each timed fault on brokers.
 */
final class HostSchedule {
  private HostSchedule() {}

  static String of(Workload workload, RunClock clock) {
    double origin = System.currentTimeMillis() / 1e3 - Time.seconds(clock.now());
    return String.format(
            Locale.ROOT,
            "%.0f %.0f %.0f\n",
            origin - workload.warmupSeconds(),
            origin,
            origin + workload.durationSeconds())
        + workload.faults().stream()
            .filter(it -> it.atSeconds() != null && !it.aim().victim().isClient())
            .sorted(Comparator.comparing(Fault::atSeconds))
            .map(
                it ->
                    String.format(
                        Locale.ROOT,
                        "%s %.3f %s\n",
                        it.action().word(),
                        origin + it.atSeconds(),
                        it.forSeconds() == null ? "infinity" : it.forSeconds()))
            .collect(Collectors.joining());
  }
}
