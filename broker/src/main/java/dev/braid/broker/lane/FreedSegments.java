package dev.braid.broker.lane;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The segments in which runs may have been dropped, since the {@link Compactor} last asked. */
public final class FreedSegments {
  /** From each first number to the end of its range. */
  private final Map<Integer, Integer> ranges = new TreeMap<>();

  private boolean inOpenSegment;

  void add(int from, int end) {
    ranges.merge(from, end, Math::max);
  }

  /** A lane has been deleted with all its messages. */
  void addAllOf(LaneIndex index) {
    index.oldestClosed().ifPresent(run -> add(run.segment(), Integer.MAX_VALUE));
    inOpenSegment |= index.openRun().isPresent();
  }

  /** Whether deleted messages will stay on disk until the open segment is closed. */
  public boolean inOpenSegment() {
    return inOpenSegment;
  }

  void onSegmentClosed() {
    inOpenSegment = false;
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Hands over ranges that do not overlap, and forgets them. */
  void drain(BiConsumer<Integer, Integer> onRange) {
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
