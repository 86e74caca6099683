package dev.braid.history;

import dev.braid.protocol.model.Range;

/** The messages of a lane that are in a range of positions, and between two offsets. */
public record Span(long lane, Range range, long from, long to) {
  public boolean contains(long position, long offset) {
    return range.contains(position) && from <= offset && offset < to;
  }

  @Override
  public String toString() {
    return "lane " + lane + ", offsets " + from + " to " + (to - 1);
  }
}
