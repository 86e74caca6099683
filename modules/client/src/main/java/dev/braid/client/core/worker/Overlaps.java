package dev.braid.client.core.worker;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The worker's other slices that share positions with one. A grant that has lapsed may still be in
 * a call when its successor comes to the same worker. Guarded by its {@link Inbox}.
 */
final class Overlaps {
  final List<HeldSlice> others = new ArrayList<>();

  /** All of a worker's slices, so that a new one is compared only with those that are near it. */
  static final class Index {
    /** By the highest bit of their width, and then by their start. */
    private final Map<Long, NavigableMap<Long, List<HeldSlice>>> byWidth = new TreeMap<>();

    void add(HeldSlice slice) {
      Range range = slice.range();
      byWidth.forEach(
          (width, byStart) -> {
            long earliest = Math.max(0, range.start() - width) - width;
            byStart.subMap(earliest, range.end()).values().forEach(near -> link(slice, near));
          });
      peersOf(range).computeIfAbsent(range.start(), start -> new ArrayList<>(1)).add(slice);
    }

    void remove(HeldSlice slice) {
      Map<Long, List<HeldSlice>> byStart = peersOf(slice.range());
      byStart.get(slice.range().start()).remove(slice);
      byStart.remove(slice.range().start(), List.of());
      slice.overlaps.others.forEach(other -> other.overlaps.others.remove(slice));
      slice.overlaps.others.clear();
    }

    private Map<Long, List<HeldSlice>> peersOf(Range range) {
      return byWidth.computeIfAbsent(Long.highestOneBit(range.width()), width -> new TreeMap<>());
    }
  }

  private static void link(HeldSlice slice, List<HeldSlice> near) {
    for (HeldSlice other : near) {
      if (other.range().overlaps(slice.range()) && !areApart(slice.lane(), other.lane())) {
        slice.overlaps.others.add(other);
        other.overlaps.others.add(slice);
      }
    }
  }

  /** No sub-key is in two starting lanes, though a topic's partitions all have one range. */
  private static boolean areApart(long lane, long other) {
    return lane != other && Ids.isStarting(lane) && Ids.isStarting(other);
  }

  boolean haveCallWith(Pending message) {
    for (int i = 0; i < others.size(); i++) {
      HeldSlice other = others.get(i);
      for (Pending it = other.unfinished.first(); it != null && other.inCalls > 0; it = it.later) {
        if (it.call != null && it.position == message.position) {
          return true;
        }
      }
    }
    return false;
  }
}
