package dev.braid.client.core.producer;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Which lane a producer sends each position to.
 *
 * <p>A seal changes only the ranges that pointed at the sealed lane. After a merge, the second
 * parent's range goes on to that parent until it too has refused. So a position's unanswered sends
 * are always in one outbox, in order, and none can overtake another through any lineage.
 */
final class LaneMap {
  private static final int GUESSES = 3;

  private long[] starts;
  private long[] lanes;
  private int size;

  private LaneMap(int capacity) {
    starts = new long[capacity];
    lanes = new long[capacity];
  }

  /** Empty unless the routes cover every position. */
  static Optional<LaneMap> of(List<Routes.ToLane> routes) {
    LaneMap map = new LaneMap(routes.size());
    return map.cover(0, Position.END, routes) ? Optional.of(map) : Optional.empty();
  }

  long laneOf(long position) {
    return lanes[indexOf(position)];
  }

  /** Whether the position's lane has only a part of its key. */
  boolean isSplit(long position) {
    int index = indexOf(position);
    Range key = Position.keyRange(position);
    return starts[index] > key.start() || endOf(index) < key.end();
  }

  /**
   * Most lanes are about as wide as each other, so it first guesses by that. Each step of a binary
   * search is a cache miss to a producer that sends little.
   */
  private int indexOf(long position) {
    long width = Position.END / size;
    long guess = position / width;
    for (int i = 0; i < GUESSES; i++) {
      int index = (int) Math.max(0, Math.min(guess, size - 1));
      if (starts[index] <= position && position < endOf(index)) {
        return index;
      }
      long step = Math.floorDiv(position - starts[index], width);
      guess = index + (step == 0 ? 1 : step);
    }
    int found = Arrays.binarySearch(starts, 0, size, position);
    return found >= 0 ? found : -found - 2;
  }

  /**
   * Changes nothing, and returns false, unless the successors cover all that pointed at the lane.
   */
  boolean replace(long sealed, List<Routes.ToLane> successors) {
    LaneMap next = new LaneMap(size + successors.size());
    for (int i = 0; i < size; i++) {
      if (lanes[i] != sealed) {
        next.add(starts[i], lanes[i]);
      } else if (!next.cover(starts[i], endOf(i), successors)) {
        return false;
      }
    }
    starts = next.starts;
    lanes = next.lanes;
    size = next.size;
    return true;
  }

  /**
   * Replaces the lane only where the successors cover it, and returns whether that changed
   * anything. After a rollback one ID may stand here for a lost lane and for a new one, and a node
   * answers for one at a time.
   */
  boolean replaceInPart(long sealed, List<Routes.ToLane> successors) {
    List<Routes.ToLane> padded = new ArrayList<>();
    long end = 0;
    for (Routes.ToLane route : successors) {
      pad(padded, sealed, end, route.range().start());
      padded.add(route);
      end = route.range().end();
    }
    pad(padded, sealed, end, Position.END);
    long before = widthOf(sealed);
    return replace(sealed, padded) && widthOf(sealed) < before;
  }

  private static void pad(List<Routes.ToLane> routes, long lane, long start, long end) {
    if (start < end) {
      routes.add(new Routes.ToLane(lane, 0, new Range(start, end)));
    }
  }

  private long widthOf(long lane) {
    return IntStream.range(0, size)
        .mapToLong(i -> lanes[i] == lane ? endOf(i) - starts[i] : 0)
        .sum();
  }

  /** False if the routes, in their order, leave a gap in these positions or overlap there. */
  private boolean cover(long start, long end, List<Routes.ToLane> routes) {
    long covered = start;
    for (Routes.ToLane route : routes) {
      Range range = route.range();
      if (range.start() < end && start < range.end()) {
        if (Math.max(range.start(), start) != covered) {
          return false;
        }
        add(covered, route.lane());
        covered = Math.min(range.end(), end);
      }
    }
    return covered == end;
  }

  private void add(long start, long lane) {
    if (size == 0 || lanes[size - 1] != lane) {
      if (size == starts.length) {
        starts = Arrays.copyOf(starts, 2 * size);
        lanes = Arrays.copyOf(lanes, 2 * size);
      }
      starts[size] = start;
      lanes[size++] = lane;
    }
  }

  private long endOf(int index) {
    return index + 1 < size ? starts[index + 1] : Position.END;
  }

  /** The positions around this one that go to the same lane. */
  Range rangeAt(long position) {
    int index = indexOf(position);
    return new Range(starts[index], endOf(index));
  }

  /**
   * Sends all of a range to one lane, and returns the lanes that had any of it. Only a named
   * producer may, since a send can then overtake its own earlier attempt.
   */
  List<Long> assign(Range range, long lane) {
    List<Long> replaced = new ArrayList<>();
    LaneMap next = new LaneMap(size + 2);
    for (int i = 0; i < size; i++) {
      if (starts[i] < range.start()) {
        next.add(starts[i], lanes[i]);
      }
      if (starts[i] < range.end() && range.start() < endOf(i)) {
        replaced.add(lanes[i]);
        next.add(range.start(), lane);
      }
      if (range.end() < endOf(i)) {
        next.add(Math.max(starts[i], range.end()), lanes[i]);
      }
    }
    starts = next.starts;
    lanes = next.lanes;
    size = next.size;
    return replaced;
  }
}
