package dev.braid.broker.lane;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One group's committed place in one lane.
 *
 * @param released whether the group has finished the lane's parents
 * @param sinceMillis messages that are older than this are skipped
 * @param slices in range order; they cover the lane
 */
public record Cursor(int group, boolean released, long sinceMillis, List<Slice> slices) {
  /** Everything below this has been handled. */
  public long offset() {
    return slices.stream().mapToLong(Slice::offset).min().orElseThrow();
  }

  public boolean hasReached(long offset, Range range) {
    return slices.stream()
        .allMatch(slice -> slice.offset() >= offset || !slice.range().overlaps(range));
  }

  Cursor release() {
    return new Cursor(group, true, sinceMillis, slices);
  }

  Cursor advance(long grant, long offset) {
    List<Slice> next = new ArrayList<>(slices);
    next.replaceAll(
        slice ->
            slice.grant() == grant && offset > slice.offset()
                ? new Slice(grant, slice.range(), offset, slice.worker())
                : slice);
    return new Cursor(group, released, sinceMillis, next);
  }

  /** Unchanged, if the grants are not those of adjacent slices. */
  Cursor reslice(List<Long> grants, List<Slice> replacements, LongSupplier newGrant) {
    int from = Collections.indexOfSubList(slices.stream().map(Slice::grant).toList(), grants);
    if (from < 0) {
      return this;
    }
    List<Slice> next = new ArrayList<>(slices);
    List<Slice> old = next.subList(from, from + grants.size());
    Range whole = new Range(old.getFirst().range().start(), old.getLast().range().end());
    check(
        whole.isTiledBy(replacements.stream().map(Slice::range).toList()),
        "slices cover their lane");
    old.clear();
    replacements.forEach(
        slice ->
            old.add(
                new Slice(newGrant.getAsLong(), slice.range(), slice.offset(), slice.worker())));
    return new Cursor(group, released, sinceMillis, next);
  }
}
