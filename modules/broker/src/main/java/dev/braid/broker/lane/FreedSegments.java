package dev.braid.broker.lane;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The segments in which runs may have been dropped, since the {@code Compactor} last asked. */
public final class FreedSegments {
  /** From each first number to the end of its range. */
  private final Map<Integer, Integer> ranges = new TreeMap<>();

  public void add(int from, int end) {
    ranges.merge(from, end, Math::max);
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Hands over ranges that do not overlap, and forgets them. */
  public void drain(BiConsumer<Integer, Integer> onRange) {
    int covered = 0;
    for (Map.Entry<Integer, Integer> range : ranges.entrySet()) {
      if (range.getValue() > covered) {
        onRange.accept(Math.max(covered, range.getKey()), range.getValue());
        covered = range.getValue();
      }
    }
    ranges.clear();
  }
}
