package dev.braid.sim.soak;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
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

  /** Steady figures differ by chance, but their means hardly ever by this many standard errors. */
  private static final double STANDARD_ERRORS = 5;

  /** The smaller figures wander by several percent, and too slowly to pass for chance. */
  private static final double LEAST_GROWTH = 0.1;

  private static final double LEAST_HEAP_GROWTH = 0.02;

  /** However much it varies. A figure that grows evenly from nothing gains two fifths. */
  private static final double MOST_GROWTH = 0.25;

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

  /**
   * Compares the last quarter of the periods with the one before. The first half fills caches. Any
   * growth counts that chance cannot explain, so a longer soak finds a slower leak.
   */
  Optional<String> growthIn(List<Map<Measure, Long>> periods) {
    int end = periods.size();
    int quarter = end / 4;
    double[] first = figures(periods.subList(end - 2 * quarter, end - quarter));
    double[] second = figures(periods.subList(end - quarter, end));
    double earlier = mean(first);
    double later = mean(second);
    double chance = STANDARD_ERRORS * Math.sqrt((variance(first) + variance(second)) / quarter);
    double least = this == HEAP_KB ? LEAST_HEAP_GROWTH : LEAST_GROWTH;
    double allowed = Math.clamp(chance, least * earlier, MOST_GROWTH * earlier);
    return later > earlier + allowed + (this == RESTART_MS ? RETRY_MILLIS : 0)
        ? Optional.of("%s grew from %.0f to %.0f".formatted(this, earlier, later))
        : Optional.empty();
  }

  private double[] figures(List<Map<Measure, Long>> periods) {
    return periods.stream().mapToDouble(figures -> figures.get(this)).toArray();
  }

  private static double mean(double[] figures) {
    return DoubleStream.of(figures).average().orElseThrow();
  }

  private static double variance(double[] figures) {
    double mean = mean(figures);
    return DoubleStream.of(figures).map(it -> (it - mean) * (it - mean)).sum()
        / (figures.length - 1);
  }
}
