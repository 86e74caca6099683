package dev.braid.broker.lane;

import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.stream.Stream;

/**
 * A range of a lane that its group may not read yet, having left it unfinished in a parent that it
 * has passed.
 */
public record Hold(long parent, Range range) {
  /**
   * From this format on, every child in a strict group holds all of a parent's unfinished ranges,
   * and not just its own part. So each descendant knows that it has an unfinished ancestor.
   */
  public static final int SHARED_FORMAT = 5;

  /** The parts of it that lie in these ranges. */
  public Stream<Hold> within(List<Range> ranges) {
    return ranges.stream().filter(range::overlaps).map(it -> new Hold(parent, range.intersect(it)));
  }
}
