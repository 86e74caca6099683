package dev.braid.broker.storage;

import dev.braid.protocol.model.Range;
import java.util.List;

/**
 * The messages of a lane that are between two offsets and no older than a time, sorted into ranges.
 *
 * @param ranges in order, and not overlapping
 * @param bytes the reader stops short of the limit once it has found this much
 */
public record PageRequest(
    long lane, List<Range> ranges, long from, long limit, long sinceMillis, int bytes) {
  /** Twice this is under half a heap region, past which the collector treats an array apart. */
  public static final int PAGE_BYTES = 224 << 10;

  /** As {@code sinceMillis}: asks for empty pages, since every message is known to be too old. */
  public static final long SKIP_ALL = Long.MAX_VALUE;

  public static PageRequest onePage(
      long lane, Range range, long from, long limit, long sinceMillis) {
    return new PageRequest(lane, List.of(range), from, limit, sinceMillis, PAGE_BYTES);
  }
}
