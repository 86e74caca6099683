package dev.braid.sim.soak;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What must not grow with a cluster's age. Each is taken on the node that has most of it; but
 * {@link #CLIENT_KB} is the heap of one producer and one worker.
 */
enum Measure {
  HEAP_KB,
  CLIENT_KB,
  FILES,
  DISK_KB,
  CHECKPOINT_KB,
  DIRECTORY_KB,
  LANES,
  RESTART_KB,
  RESTART_MS;

  /**
   * Means of {@link #FEW_PERIODS} differ by chance, by up to this fraction. A figure that grows
   * linearly from nothing gains two fifths.
   */
  private static final double TOLERANCE = 0.25;

  /** With more, the tolerance shrinks as the standard error does, so a slow leak shows too. */
  private static final double FEW_PERIODS = 6;

  /** A restart takes one retry longer, or not, by chance. */
  private static final long RETRY_MILLIS = 100;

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

  /** Compares the last quarter of the periods with the one before. The first half fills caches. */
  Optional<String> growthIn(List<Map<Measure, Long>> periods) {
    int end = periods.size();
    int quarter = end / 4;
    double earlier = mean(periods.subList(end - 2 * quarter, end - quarter));
    double later = mean(periods.subList(end - quarter, end));
    double tolerance = TOLERANCE * Math.min(1, Math.sqrt(FEW_PERIODS / quarter));
    return later > (1 + tolerance) * earlier + (this == RESTART_MS ? RETRY_MILLIS : 0)
        ? Optional.of("%s grew from %.0f to %.0f".formatted(this, earlier, later))
        : Optional.empty();
  }

  private double mean(List<Map<Measure, Long>> periods) {
    return periods.stream().mapToLong(figures -> figures.get(this)).average().orElseThrow();
  }
}
