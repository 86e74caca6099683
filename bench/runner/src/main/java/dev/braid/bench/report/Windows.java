package dev.braid.bench.report;

import dev.braid.bench.check.KeyClass;
import dev.braid.bench.check.Latencies;
import dev.braid.bench.check.Tally;
import dev.braid.bench.check.Tally.Cell;
import dev.braid.bench.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run's latencies in windows of one second, with each message in its final class. */
final class Windows {
  /** One window of one class, for acknowledgement or for one group. */
  private record Window(KeyClass keyClass, int group, int second) {}

  private final Map<Window, Latencies> windows = new HashMap<>();
  private final Map<Cell, Latencies> hotDeliveries = new HashMap<>();

  Windows(Tally tally) {
    tally
        .cells()
        .forEach(
            (cell, latencies) -> {
              windows
                  .computeIfAbsent(
                      new Window(cell.keyClass(), cell.group(), cell.second()),
                      _ -> new Latencies())
                  .add(latencies);
              if (cell.keyClass() == KeyClass.HOT && cell.group() != Cell.ACK) {
                hotDeliveries.put(cell, latencies);
              }
            });
  }

  /** For each second, the highest p99 of any quiet class, to acknowledgement or to any group. */
  Map<Integer, Double> quietP99BySecond() {
    return p99BySecond(
        windows.entrySet().stream().filter(entry -> entry.getKey().keyClass().isQuiet()));
  }

  /** The same, with the seconds in which any of the surges is above its base rate taken as one. */
  Optional<Double> quietP99During(List<Workload.Surge> surges) {
    Map<Window, Latencies> pooled = new HashMap<>();
    windows.forEach(
        (window, latencies) -> {
          if (window.keyClass().isQuiet()
              && surges.stream()
                  .anyMatch(
                      surge ->
                          window.second() + 1 > surge.atSeconds()
                              && window.second() < surge.endSeconds())) {
            pooled
                .computeIfAbsent(
                    new Window(window.keyClass(), window.group(), 0), _ -> new Latencies())
                .add(latencies);
          }
        });
    return Optional.ofNullable(p99BySecond(pooled.entrySet().stream()).get(0));
  }

  private Stream<Map.Entry<Window, Latencies>> of(KeyClass keyClass, boolean delivery) {
    return windows.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().keyClass() == keyClass
                    && (entry.getKey().group() != Cell.ACK) == delivery);
  }

  Latencies overall(KeyClass keyClass, boolean delivery) {
    Latencies all = new Latencies();
    of(keyClass, delivery).forEach(entry -> all.add(entry.getValue()));
    return all;
  }

  /** For each second, the p99 in milliseconds of the group that did worst. */
  Map<Integer, Double> p99BySecond(KeyClass keyClass, boolean delivery) {
    return p99BySecond(of(keyClass, delivery));
  }

  private static Map<Integer, Double> p99BySecond(Stream<Map.Entry<Window, Latencies>> windows) {
    return windows.collect(
        Collectors.toMap(
            entry -> entry.getKey().second(),
            entry -> entry.getValue().quantileMillis(0.99),
            Math::max,
            TreeMap::new));
  }

  Optional<Double> worstP99(KeyClass keyClass, boolean delivery) {
    return p99BySecond(keyClass, delivery).values().stream().max(Double::compare);
  }

  Map<Integer, Double> sentBySecond() {
    return windows.entrySet().stream()
        .filter(entry -> entry.getKey().group() == Cell.ACK)
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().second(),
                entry -> (double) entry.getValue().count(),
                Double::sum,
                TreeMap::new));
  }

  /** From the end of the ramp to the end of the hold's last slow window. */
  double recoverySeconds(Workload.Surge surge, int hotKey) {
    return hotDeliveries.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().hotKey() == hotKey
                    && entry.getKey().second() < surge.holdUntilSeconds())
        .filter(entry -> entry.getValue().quantileMillis(0.99) >= Report.QUIET_MILLIS)
        .mapToDouble(entry -> entry.getKey().second() + 1 - surge.holdFromSeconds())
        .reduce(0, Math::max);
  }
}
