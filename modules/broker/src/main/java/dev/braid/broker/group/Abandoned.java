package dev.braid.broker.group;

import dev.braid.protocol.model.Range;
import java.util.List;

/**
 * What a worker may have had in a call that never ended: the messages of a range, below an offset.
 * If {@code replayed}, the offsets are dead letters' numbers.
 */
record Abandoned(Range range, boolean replayed, long below) {
  static Abandoned at(Place slice, long below) {
    return new Abandoned(slice.range(), slice.replayed(), below);
  }

  boolean isAheadOf(Place slice) {
    return range.overlaps(slice.range()) && slice.offset() < below && replayed == slice.replayed();
  }

  boolean isPassedBy(List<Place> slices) {
    return slices.stream().noneMatch(this::isAheadOf);
  }
}
