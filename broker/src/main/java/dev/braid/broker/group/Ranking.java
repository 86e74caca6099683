package dev.braid.broker.group;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Sorts by a figure that follows the clock. A plain sort throws if one changes under it. */
final class Ranking {
  private record Ranked<T>(T item, long figure) {}

  private Ranking() {}

  static <T> List<T> mostFirst(Collection<T> items, ToLongFunction<T> figure) {
    return items.stream()
        .map(item -> new Ranked<>(item, figure.applyAsLong(item)))
        .sorted(Comparator.<Ranked<T>>comparingLong(Ranked::figure).reversed())
        .map(Ranked::item)
        .toList();
  }
}
