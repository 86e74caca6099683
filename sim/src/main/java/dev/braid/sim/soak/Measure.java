package dev.braid.sim.soak;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What must not grow with a cluster's age. Each is taken on the node that has most of it. */
enum Measure {
  HEAP_KB,
  FILES,
  DISK_KB,
  CHECKPOINT_KB,
  DIRECTORY_KB,
  LANES,
  RESTART_MS;

  /** Steady figures differ by chance. One that grows evenly from nothing gains a half. */
  private static final double TOLERANCE = 1.25;

  static String heading() {
    return Stream.of(values())
        .map(it -> "%14s".formatted(it.name().toLowerCase(Locale.ROOT)))
        .collect(Collectors.joining());
  }

  static String row(Map<Measure, Long> figures) {
    return Stream.of(values())
        .map(it -> String.format(Locale.ROOT, "%,14d", figures.get(it)))
        .collect(Collectors.joining());
  }

  /** Compares the last third of the periods with the second. The first is for caches to fill. */
  Optional<String> growthIn(List<Map<Measure, Long>> periods) {
    int third = periods.size() / 3;
    double earlier = mean(periods.subList(periods.size() - 2 * third, periods.size() - third));
    double later = mean(periods.subList(periods.size() - third, periods.size()));
    return later > TOLERANCE * earlier
        ? Optional.of("%s grew from %.0f to %.0f".formatted(this, earlier, later))
        : Optional.empty();
  }

  private double mean(List<Map<Measure, Long>> periods) {
    return periods.stream().mapToLong(figures -> figures.get(this)).average().orElseThrow();
  }
}
