package dev.braid.client.core;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Which lane a producer sends each position to.
 *
 * <p>A seal changes only the ranges that pointed at the sealed lane. After a merge, the second
 * parent's range goes on to that parent until it too has refused. So a position's unanswered sends
 * are always in one outbox, in order, and none can overtake another through any lineage.
 */
final class LaneMap {
  private long[] starts;
  private long[] lanes;

  LaneMap(List<Routes.ToLane> routes) {
    set(routes);
  }

  static boolean covers(List<Routes.ToLane> routes, Range range) {
    return range.isTiledBy(
        routes.stream()
            .map(Routes.ToLane::range)
            .filter(range::overlaps)
            .map(range::intersect)
            .toList());
  }

  long laneOf(long position) {
    return lanes[indexOf(position)];
  }

  /** Whether the position's lane has only a part of its key. */
  boolean isSplit(long position) {
    int index = indexOf(position);
    Range key = Position.keyRange(position);
    return starts[index] > key.start()
        || (index + 1 < starts.length && starts[index + 1] < key.end());
  }

  private int indexOf(long position) {
    int found = Arrays.binarySearch(starts, position);
    return found >= 0 ? found : -found - 2;
  }

  /**
   * Changes nothing, and returns false, unless the successors cover all that pointed at the lane.
   */
  boolean replace(long sealed, List<Routes.ToLane> successors) {
    List<Routes.ToLane> next = new ArrayList<>(starts.length + successors.size());
    for (int i = 0; i < starts.length; i++) {
      Range range = new Range(starts[i], i + 1 < starts.length ? starts[i + 1] : Position.END);
      if (lanes[i] != sealed) {
        next.add(new Routes.ToLane(lanes[i], 0, range));
      } else if (!covers(successors, range)) {
        return false;
      } else {
        for (Routes.ToLane successor : successors) {
          if (successor.range().overlaps(range)) {
            next.add(new Routes.ToLane(successor.lane(), 0, successor.range().intersect(range)));
          }
        }
      }
    }
    set(next);
    return true;
  }

  private void set(List<Routes.ToLane> routes) {
    starts = new long[routes.size()];
    lanes = new long[routes.size()];
    int count = 0;
    for (Routes.ToLane route : routes) {
      if (count == 0 || lanes[count - 1] != route.lane()) {
        starts[count] = route.range().start();
        lanes[count++] = route.lane();
      }
    }
    starts = Arrays.copyOf(starts, count);
    lanes = Arrays.copyOf(lanes, count);
  }
}
