package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Numbering;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * What one log knows of one named producer: a floor, below which all its records are stored, and
 * above that a high-water mark for each range of positions.
 *
 * <p>These are facts about the topic, not about a lane or a log, and they never become false. So
 * they can be copied to any log, at any time and any number of times, and two sets are merged by
 * taking the maximum at each position. Only inferred ones may be false: see {@link #overrules}.
 *
 * @param owner whose limit they count towards
 * @param first the lowest number that is known to be stored
 * @param start with {@code end}, it bounds the positions of the records that they were made from
 * @param expiresAtMillis on the log's uptime clock
 * @param isLasting whether they become {@linkplain SpareNames spare} then, and are not dropped
 * @param marks sorted and disjoint. None is below the floor, so there is usually one
 */
record Watermarks(
    int owner,
    long floor,
    long first,
    int firstDigest,
    long start,
    long end,
    long expiresAtMillis,
    boolean isLasting,
    List<Mark> marks) {
  /** Heap for a producer, with its place in the table; and for each of its marks. */
  private static final int PRODUCER_BYTES = 160;

  private static final int MARK_BYTES = 48;

  /** A first that is below every number, so that each merge keeps it. */
  private static final long ELSEWHERE = -1;

  /** The digest of that first, if only copied records told of the name. */
  private static final int INFERRED = 1;

  /** The same, if a switch has carried them since. That makes them no truer. */
  private static final int ONCE_INFERRED = 3;

  /** They cover nothing: see {@link WatermarkTable#noteLapse}. */
  static final Watermarks LAPSE =
      new Watermarks(SpareNames.OWNER, 0, ELSEWHERE, 2, 0, Range.ALL.end(), 0, true, List.of());

  /** It is added to the expiry of lasting ones as they are written, which no other comes near. */
  private static final long LASTING_MILLIS = 1L << 50;

  /**
   * Every record up to {@code last} is stored, of those from position {@code start} to {@code end}.
   *
   * @param digest that of record {@code last}; or 0, if it is not known
   */
  record Mark(long start, long end, long last, int digest) {
    private static final Comparator<Mark> BY_END = Comparator.comparingLong(Mark::end);
    private static final Mark BEYOND_ALL = new Mark(Long.MAX_VALUE, Long.MAX_VALUE, -1, 0);

    /** The first position after this one at which the mark starts or ends. */
    private long nextBoundary(long position) {
      return start > position ? start : end;
    }
  }

  /** What a single stored record shows. */
  static Watermarks of(
      Batch.Numbered append, long position, Mark mark, long nowMillis, int format) {
    return new Watermarks(
        append.owner(),
        append.floor(),
        mark.last,
        mark.digest,
        position,
        position + 1,
        nowMillis + append.memoryMillis(),
        format >= SpareNames.FORMAT && append.memoryMillis() == Numbering.MAX_MEMORY_MILLIS,
        List.of(mark));
  }

  /** What a copied record shows. It does not say whose it is. */
  static Watermarks inferredFrom(Mark mark, long nowMillis) {
    return new Watermarks(
        SpareNames.OWNER,
        0,
        ELSEWHERE,
        INFERRED,
        mark.start,
        mark.end,
        nowMillis,
        true,
        List.of(mark));
  }

  Watermarks asSpare() {
    return new Watermarks(
        SpareNames.OWNER, floor, first, firstDigest, start, end, expiresAtMillis, true, marks);
  }

  boolean isSpare() {
    return isLasting && owner == SpareNames.OWNER;
  }

  boolean areInferred() {
    return beganElsewhere() && firstDigest == INFERRED;
  }

  /** Whether a switch carried them, and only the producer's own appends made them. */
  boolean areVouchedFor() {
    return beganElsewhere() && firstDigest == 0;
  }

  /**
   * As they are true of another site, whose lanes may never have had the oldest records. Whether a
   * principal's will last there depends on that site's format.
   */
  Watermarks abroad() {
    int digest = beganElsewhere() && !areVouchedFor() ? ONCE_INFERRED : 0;
    return new Watermarks(
        owner, floor, ELSEWHERE, digest, start, end, expiresAtMillis, isSpare(), marks);
  }

  Watermarks asLasting() {
    return new Watermarks(
        owner, floor, first, firstDigest, start, end, expiresAtMillis, true, marks);
  }

  boolean beganElsewhere() {
    return first == ELSEWHERE;
  }

  /**
   * Whether a switch carried these, and the others were only inferred. The source knew better: a
   * lane of its that held copies may have gaps below its highest number.
   */
  boolean overrules(Watermarks other) {
    return beganElsewhere() && !areInferred() && other.areInferred() && other.isSpare();
  }

  boolean isLapse() {
    return beganElsewhere() && firstDigest == LAPSE.firstDigest && marks.isEmpty();
  }

  /** A topic has at most one lapse, which no trim can free, so that counts as nothing. */
  int heapBytes() {
    return isLapse() ? 0 : PRODUCER_BYTES + MARK_BYTES * marks.size();
  }

  boolean mayHaveStoredIn(Range range) {
    return start < range.end() && range.start() < end;
  }

  /**
   * Whether a merge would add nothing. It ignores the expiry: what covers a record was learned
   * after that was stored, and so lasts for long enough.
   */
  boolean includes(Watermarks other) {
    for (Mark mark : other.marks) {
      if (!covers(mark.last, mark.start, mark.end)) {
        return false;
      }
    }
    return (other.isSpare() || !isSpare())
        && !other.overrules(this)
        && other.floor <= floor
        && first <= other.first
        && start <= other.start
        && other.end <= end;
  }

  /** Whether every record up to this number is stored, of those in these positions. */
  boolean covers(long number, long start, long end) {
    if (number < floor) {
      return true;
    }
    long covered = start;
    for (int i = firstEndingAfter(start); covered < end; i++) {
      if (i == marks.size() || marks.get(i).start > covered || marks.get(i).last < number) {
        return false;
      }
      covered = marks.get(i).end;
    }
    return true;
  }

  /** The index of that mark, or the number of marks if there is none. */
  private int firstEndingAfter(long position) {
    int found = Collections.binarySearch(marks, new Mark(0, position, 0, 0), Mark.BY_END);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** No higher number is known to be stored in this range. */
  long highestIn(Range range) {
    long highest = floor - 1;
    for (int i = firstEndingAfter(range.start());
        i < marks.size() && marks.get(i).start < range.end();
        i++) {
      highest = Math.max(highest, marks.get(i).last);
    }
    return highest;
  }

  /** Of a record that they cover. Only the first record and each mark's last have digests here. */
  Comparison compare(long number, long position, int digest) {
    for (Mark mark : marks) {
      if (mark.last == number && mark.digest != 0) {
        return Comparison.of(mark.digest == digest);
      }
    }
    if (number == first) {
      return Comparison.of(firstDigest == digest);
    }
    boolean isOutside = number < first || position < start || position >= end;
    return isOutside ? Comparison.ABSENT : Comparison.UNKNOWN;
  }

  Watermarks merge(Watermarks other) {
    long newFloor = Math.max(floor, other.floor);
    Watermarks older = first <= other.first ? this : other;
    boolean isMixed =
        beganElsewhere() && other.beganElsewhere() && firstDigest != other.firstDigest;
    return new Watermarks(
        isSpare() ? other.owner : owner,
        newFloor,
        older.first,
        isMixed ? ONCE_INFERRED : older.firstDigest,
        Math.min(start, other.start),
        Math.max(end, other.end),
        Math.max(expiresAtMillis, other.expiresAtMillis),
        isLasting || other.isLasting,
        raisedBy(other.marks, newFloor));
  }

  /** An append touches one mark of perhaps hundreds, so only its neighbourhood is swept. */
  private List<Mark> raisedBy(List<Mark> others, long newFloor) {
    int from = others.isEmpty() ? 0 : firstEndingAfter(others.getFirst().start - 1);
    int to =
        others.isEmpty() ? 0 : Math.min(marks.size(), firstEndingAfter(others.getLast().end) + 1);
    ArrayList<Mark> result = new ArrayList<>(marks);
    result.subList(from, to).clear();
    result.addAll(from, maximum(marks.subList(from, to), others, newFloor));
    if (newFloor > floor) {
      result.removeIf(mark -> mark.last < newFloor);
    }
    if (result.size() == 1) {
      return List.of(result.getFirst());
    }
    result.trimToSize();
    return result;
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
    marks.add(whole ? mark : new Mark(from, end, mark.last, mark.digest));
  }

  /** Leaves out the marks outside a range. Logs' clocks differ, so the expiry is relative. */
  void write(ByteWriter out, Range range, long nowMillis) {
    out.int32(owner).varint(first).varint(floor - first).int32(firstDigest);
    long from = Math.max(start, range.start());
    out.varint(from).varint(Math.min(end, range.end()) - from);
    out.varint(expiresAtMillis - nowMillis + (isLasting ? LASTING_MILLIS : 0));
    for (Mark mark : marks) {
      if (mark.start < range.end() && range.start() < mark.end) {
        out.varint(mark.end - mark.start).varint(mark.start);
        out.varint(mark.last - floor).int32(mark.digest);
      }
    }
    out.varint(0);
  }

  static Watermarks read(ByteReader in, long nowMillis) {
    int owner = in.int32();
    long first = in.varint();
    long floor = first + in.varint();
    int firstDigest = in.int32();
    long from = in.varint();
    long to = from + in.varint();
    long leftMillis = in.varint();
    boolean isLasting = leftMillis > LASTING_MILLIS / 2;
    long expiresAtMillis = nowMillis + leftMillis - (isLasting ? LASTING_MILLIS : 0);
    List<Mark> marks = new ArrayList<>();
    for (long width = in.varint(), end = 0; width != 0; width = in.varint()) {
      long start = in.varint();
      if (start < end || start + width <= start || start + width > Range.ALL.end()) {
        throw new MalformedException("a named producer's marks overlap, or are out of range");
      }
      end = start + width;
      marks.add(new Mark(start, end, floor + in.varint(), in.int32()));
    }
    return new Watermarks(
        owner, floor, first, firstDigest, from, to, expiresAtMillis, isLasting, List.copyOf(marks));
  }
}
