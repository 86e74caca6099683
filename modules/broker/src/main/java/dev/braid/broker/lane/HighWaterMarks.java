package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.List;

/**
 * What one log knows of one named producer: a floor, below which all its records are stored, and
 * above that a high-water mark for each range of positions.
 *
 * <p>These are facts about the topic, not about a lane or a log, and they never become false. So
 * they can be copied to any log, at any time and any number of times, and two sets are merged by
 * taking the maximum at each position.
 *
 * @param first the lowest number that is known to be stored
 * @param expiresAtMillis on the log's uptime clock
 * @param marks sorted and disjoint. None is below the floor, so there is usually one
 */
record HighWaterMarks(
    long floor, long first, int firstFingerprint, long expiresAtMillis, List<Mark> marks) {

  /**
   * Every record up to {@code last} is stored, of those from position {@code start} to {@code end}.
   *
   * @param fingerprint that of record {@code last}
   */
  record Mark(long start, long end, long last, int fingerprint) {
    private static final Mark BEYOND_ALL = new Mark(Long.MAX_VALUE, Long.MAX_VALUE, -1, 0);

    /** The first position after this one at which the mark starts or ends. */
    private long nextBoundary(long position) {
      return start > position ? start : end;
    }
  }

  /** What a single stored record shows. */
  static HighWaterMarks of(long floor, Mark mark, long expiresAtMillis) {
    return new HighWaterMarks(floor, mark.last, mark.fingerprint, expiresAtMillis, List.of(mark));
  }

  /** Whether every record up to this number is stored, of those in these positions. */
  boolean covers(long number, long start, long end) {
    if (number < floor) {
      return true;
    }
    long covered = start;
    for (Mark mark : marks) {
      if (mark.start <= covered && covered < mark.end && number <= mark.last) {
        covered = mark.end;
      }
    }
    return covered >= end;
  }

  long highest() {
    long highest = floor;
    for (Mark mark : marks) {
      highest = Math.max(highest, mark.last);
    }
    return highest;
  }

  /** Compares a record with the stored one of the same number, if that is the first or a mark's. */
  Comparison compare(long number, int fingerprint) {
    for (Mark mark : marks) {
      if (mark.last == number) {
        return Comparison.of(mark.fingerprint == fingerprint);
      }
    }
    return number == first ? Comparison.of(firstFingerprint == fingerprint) : Comparison.UNKNOWN;
  }

  HighWaterMarks merge(HighWaterMarks other) {
    long newFloor = Math.max(floor, other.floor);
    HighWaterMarks older = first <= other.first ? this : other;
    return new HighWaterMarks(
        newFloor,
        older.first,
        older.firstFingerprint,
        Math.max(expiresAtMillis, other.expiresAtMillis),
        maximum(marks, other.marks, newFloor));
  }

  /** Sweeps both lists from the lowest position, and keeps the higher mark at each. */
  private static List<Mark> maximum(List<Mark> left, List<Mark> right, long floor) {
    List<Mark> result = new ArrayList<>(left.size() + right.size());
    long position = 0;
    for (int i = 0, j = 0; i < left.size() || j < right.size(); ) {
      Mark a = i < left.size() ? left.get(i) : Mark.BEYOND_ALL;
      Mark b = j < right.size() ? right.get(j) : Mark.BEYOND_ALL;
      long start = Math.max(position, Math.min(a.start, b.start));
      position = Math.min(a.nextBoundary(start), b.nextBoundary(start));
      Mark higher = b.start > start || (a.start <= start && a.last >= b.last) ? a : b;
      if (higher.last >= floor) {
        extend(result, start, position, higher);
      }
      i += a.end == position ? 1 : 0;
      j += b.end == position ? 1 : 0;
    }
    return List.copyOf(result);
  }

  private static void extend(List<Mark> marks, long start, long end, Mark mark) {
    boolean joins =
        !marks.isEmpty() && marks.getLast().end == start && marks.getLast().last == mark.last;
    long from = joins ? marks.removeLast().start : start;
    boolean whole = from == mark.start && end == mark.end;
    marks.add(whole ? mark : new Mark(from, end, mark.last, mark.fingerprint));
  }

  /** Leaves out the marks outside a range. Logs' clocks differ, so the expiry is relative. */
  void write(ByteWriter out, Range range, long nowMillis) {
    out.varint(first).varint(floor - first).int32(firstFingerprint);
    out.varint(expiresAtMillis - nowMillis);
    for (Mark mark : marks) {
      if (mark.start < range.end() && range.start() < mark.end) {
        out.varint(mark.end - mark.start).varint(mark.start);
        out.varint(mark.last - floor).int32(mark.fingerprint);
      }
    }
    out.varint(0);
  }

  static HighWaterMarks read(ByteReader in, long nowMillis) {
    long first = in.varint();
    long floor = first + in.varint();
    int firstFingerprint = in.int32();
    long expiresAtMillis = nowMillis + in.varint();
    List<Mark> marks = new ArrayList<>();
    for (long width = in.varint(), end = 0; width != 0; width = in.varint()) {
      long start = in.varint();
      if (start < end || start + width <= start || start + width > Range.ALL.end()) {
        throw new MalformedException("a named producer's marks overlap, or are out of range");
      }
      end = start + width;
      marks.add(new Mark(start, end, floor + in.varint(), in.int32()));
    }
    return new HighWaterMarks(floor, first, firstFingerprint, expiresAtMillis, List.copyOf(marks));
  }
}
