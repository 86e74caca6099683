package dev.braid.broker.lane;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.codec.Since;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One group's committed place in one lane.
 *
 * @param released whether the group has finished the lane's parents
 * @param sinceMillis messages that are older than this are skipped
 * @param slices in range order; they cover the lane
 * @param inheritedFrom the parents whose parked sub-keys it has taken, while it waits for room for
 *     the others'
 */
public record Cursor(
    int group,
    boolean released,
    long sinceMillis,
    List<Slice> slices,
    Parking parking,
    @Since(3) List<Long> inheritedFrom) {
  /** Everything below this has been handled, or is in the dead-letter topic. */
  public long offset() {
    return LongStream.concat(
            slices.stream().mapToLong(Slice::offset),
            parking.subKeys().stream().mapToLong(ParkedSubKey::offset))
        .min()
        .orElseThrow();
  }

  /** The offset of the slice that covers a position. */
  public long offsetAt(long position) {
    return slices.stream()
        .filter(slice -> slice.range().contains(position))
        .findAny()
        .orElseThrow()
        .offset();
  }

  /** If that is a sealed lane's end, the list of the range's parked sub-keys is final too. */
  public boolean hasReached(long offset, Range range) {
    return parking.isSettledAt(offset, range)
        && slices.stream()
            .allMatch(slice -> slice.offset() >= offset || !slice.range().overlaps(range));
  }

  /**
   * Workers may hold its slices already, with no word of the parked sub-keys. Only a replay has
   * been sent anything, and it keeps its grant. So new grants need not wait for leases.
   */
  Cursor release(Command.Release command, LongSupplier newGrant) {
    if (released || !Collections.disjoint(inheritedFrom, command.partOf())) {
      return this;
    }
    List<Slice> next = new ArrayList<>(slices);
    if (!command.parked().isEmpty()) {
      next.replaceAll(
          it ->
              parking.replayingIn(it.range()).isPresent()
                  ? it
                  : new Slice(newGrant.getAsLong(), it.range(), it.offset(), it.worker()));
    }
    Parking inherited = parking.inheriting(command.parked(), offset());
    return command.partOf().isEmpty()
        ? new Cursor(group, true, sinceMillis, next, inherited, List.of())
        : new Cursor(
            group,
            false,
            sinceMillis,
            next,
            inherited,
            Stream.concat(inheritedFrom.stream(), command.partOf().stream()).toList());
  }

  /** No sub-key is released here once it has been passed on to a child. */
  Cursor changeParking(
      Command.ChangeParking command, LongPredicate isPassedOn, LongSupplier newId) {
    Cursor resliced =
        command.reslice().map(it -> reslice(it.grants(), it.slices(), newId)).orElse(this);
    if ((command.reslice().isPresent() && resliced == this)
        || (command.change() instanceof Parking.Release release && isPassedOn.test(release.id()))) {
      return this;
    }
    return new Cursor(
        group,
        released,
        sinceMillis,
        resliced.slices,
        parking.apply(command.change(), newId),
        inheritedFrom);
  }

  Cursor advance(long grant, long offset) {
    List<Slice> next = new ArrayList<>(slices);
    next.replaceAll(
        slice ->
            slice.grant() == grant && offset > slice.offset()
                ? new Slice(grant, slice.range(), offset, slice.worker())
                : slice);
    return new Cursor(group, released, sinceMillis, next, parking, inheritedFrom);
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
    return new Cursor(group, released, sinceMillis, next, parking, inheritedFrom);
  }
}
