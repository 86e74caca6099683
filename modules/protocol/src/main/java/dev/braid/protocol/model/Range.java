package dev.braid.protocol.model;

import java.util.List;

/** The positions from {@code start} up to but not including {@code end}. Never empty. */
public record Range(long start, long end) {
  public static final Range ALL = new Range(0, Position.END);

  public Range {
    if (start < 0 || start >= end || end > Position.END) {
      throw new IllegalArgumentException("no range runs from " + start + " to " + end);
    }
  }

  public static Range ofKey(String key) {
    return Position.keyRange(Position.of(key, ""));
  }

  /** Of a new topic with so many lanes: equal parts, rounded so that no key is in two. */
  public static Range ofStartingLane(int index, int count) {
    Range part = ALL.part(index, count);
    return new Range(Position.keyStart(part.start), Position.keyStart(part.end));
  }

  /** Its start was rounded down to that of a key, so the key's last position is in its part. */
  static int startingLaneAt(long position, int count) {
    long last = Position.keyRange(Math.min(position, Position.END - 1)).end() - 1;
    return (int) Math.min(last / (Position.END / count), count - 1);
  }

  public static Range only(long position) {
    return new Range(position, position + 1);
  }

  public long width() {
    return end - start;
  }

  public boolean isWithinOneKey() {
    return Position.keyStart(start) == Position.keyStart(end - 1);
  }

  public boolean contains(long position) {
    return start <= position && position < end;
  }

  public boolean overlaps(Range other) {
    return start < other.end && other.start < end;
  }

  public Range intersect(Range other) {
    return new Range(Math.max(start, other.start), Math.min(end, other.end));
  }

  /** Part {@code index} of {@code count} nearly equal parts. */
  public Range part(int index, int count) {
    long step = width() / count;
    return new Range(start + step * index, index == count - 1 ? end : start + step * (index + 1));
  }

  /** Whether the parts, in the order given, cover this range exactly once. */
  public boolean isTiledBy(List<Range> parts) {
    long next = start;
    for (Range part : parts) {
      if (part.start != next) {
        return false;
      }
      next = part.end;
    }
    return next == end;
  }

  @Override
  public String toString() {
    return "[" + Long.toHexString(start) + "," + Long.toHexString(end) + ")";
  }
}
