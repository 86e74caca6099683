package dev.braid.client.core.worker;

import dev.braid.protocol.model.Ids;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The worker's other slices that share positions with one. A grant that has lapsed may still be in
 * a call when its successor comes to the same worker. Guarded by its {@link Inbox}.
 */
final class Overlaps {
  private final List<HeldSlice> others = new ArrayList<>();

  static void add(HeldSlice slice, Collection<HeldSlice> held) {
    for (HeldSlice other : held) {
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

  static void remove(HeldSlice slice) {
    slice.overlaps.others.forEach(other -> other.overlaps.others.remove(slice));
    slice.overlaps.others.clear();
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
