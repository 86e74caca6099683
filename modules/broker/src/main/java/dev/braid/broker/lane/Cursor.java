package dev.braid.broker.lane;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.codec.Since;
import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One group's committed place in one lane.
 *
 * @param released whether the group has finished or passed the lane's parents
 * @param sinceMillis messages that are older than this are skipped
 * @param slices in range order; they cover the lane
 * @param inheritedFrom the parents whose parked sub-keys it has taken, while it waits for the
 *     others, or for room for theirs
 * @param passed whether the lane's children may read each position as soon as it is finished here
 * @param holds no slice is partly in one
 * @param unplaced see {@link GroupOffset#UNPLACED_START}. Any change ends that
 * @param note present if its last change was a commit of the whole partition
 * @param holder present from a Kafka group's first claim, until a worker takes the partition
 */
public record Cursor(
    int group,
    boolean released,
    long sinceMillis,
    List<Slice> slices,
    Parking parking,
    @Since(3) List<Long> inheritedFrom,
    @Since(4) boolean passed,
    @Since(4) List<Hold> holds,
    @Since(6) boolean unplaced,
    @Since(6) Optional<String> note,
    @Since(6) Optional<PartitionHolder> holder) {
  Cursor(
      int group,
      boolean released,
      long sinceMillis,
      List<Slice> slices,
      Parking parking,
      List<Long> inheritedFrom,
      boolean passed,
      List<Hold> holds) {
    this(
        group,
        released,
        sinceMillis,
        slices,
        parking,
        inheritedFrom,
        passed,
        holds,
        false,
        Optional.empty(),
        Optional.empty());
  }

  /** In a partition. With no note, the place is not one that a reader should be told of. */
  Cursor placed(Slice whole, Optional<String> text) {
    // The offset is exact, and may be before an earlier start.
    return inPartition(GroupSettings.BEGINNING, List.of(whole), text.isEmpty(), text, holder);
  }

  Cursor heldBy(PartitionHolder next) {
    return inPartition(sinceMillis, slices, unplaced, note, Optional.of(next));
  }

  /** Its group's members keep their offsets elsewhere, so it would hold retention for ever. */
  public boolean holdsNothing() {
    return unplaced && holder.isPresent() && !holder.get().retains();
  }

  private Cursor inPartition(
      long since,
      List<Slice> nextSlices,
      boolean isUnplaced,
      Optional<String> text,
      Optional<PartitionHolder> nextHolder) {
    return new Cursor(
        group,
        released,
        since,
        nextSlices,
        parking,
        inheritedFrom,
        passed,
        holds,
        isUnplaced,
        text,
        nextHolder);
  }

  /** Everything below this has been handled, or is in the dead-letter topic. */
  public long offset() {
    long least = Long.MAX_VALUE;
    for (Slice slice : slices) {
      least = Math.min(least, slice.offset());
    }
    for (ParkedSubKey parked : parking.subKeys()) {
      least = Math.min(least, parked.offset());
    }
    check(least != Long.MAX_VALUE, "a cursor has a slice");
    return least;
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

  /** The ranges that are held, or have not reached an offset, with others: in order, and apart. */
  public List<Range> unfinishedAt(long offset, List<Range> others) {
    List<Range> parts = new ArrayList<>(others);
    holds.forEach(it -> parts.add(it.range()));
    slices.stream().filter(it -> it.offset() < offset).forEach(it -> parts.add(it.range()));
    parking.unsettledAt(offset).forEach(it -> parts.add(Range.only(it.subKey().position())));
    parts.sort(Comparator.comparingLong(Range::start));
    List<Range> apart = new ArrayList<>();
    for (Range part : parts) {
      Range last =
          apart.isEmpty() || apart.getLast().end() < part.start() ? part : apart.removeLast();
      apart.add(new Range(last.start(), Math.max(last.end(), part.end())));
    }
    return apart;
  }

  /** Whether any of the range is held. */
  public boolean isHeld(Range range) {
    return !holds.isEmpty() && overlaps(holds, range);
  }

  private static boolean overlaps(List<Hold> holds, Range range) {
    return holds.stream().anyMatch(it -> it.range().overlaps(range));
  }

  public static boolean covers(List<Hold> holds, ParkedSubKey parked) {
    return !holds.isEmpty() && overlaps(holds, Range.only(parked.subKey().position()));
  }

  /**
   * Workers may hold its slices already, with no word of the parked sub-keys. Only a replay has
   * been sent anything, and it keeps its grant. So new grants need not wait for leases.
   */
  Cursor release(Command.Release command, LongSupplier newGrant) {
    if (released || !Collections.disjoint(inheritedFrom, command.partOf())) {
      return this;
    }
    boolean regrants = !command.parked().isEmpty() || !command.holds().isEmpty();
    boolean whole = command.partOf().isEmpty();
    return new Cursor(
        group,
        whole,
        sinceMillis,
        regrant(it -> regrants && parking.replayingIn(it).isEmpty(), command.holds(), newGrant),
        parking.inheriting(command.parked(), offset()),
        whole
            ? List.of()
            : Stream.concat(inheritedFrom.stream(), command.partOf().stream()).toList(),
        passed,
        Stream.concat(holds.stream(), command.holds().stream()).toList());
  }

  Cursor pass() {
    return new Cursor(
        group, released, sinceMillis, slices, parking, inheritedFrom, released, holds);
  }

  /**
   * A held slice has been sent nothing, so it is still at the offset where the cursor began. A
   * replay that began before another parent's hold keeps its grant.
   */
  Cursor narrow(Command.NarrowHolds command, LongSupplier newGrant) {
    List<Hold> old = holds.stream().filter(it -> it.parent() == command.parent()).toList();
    List<Hold> kept = old.stream().flatMap(it -> it.within(command.unfinished())).toList();
    if (kept.equals(old)) {
      return this;
    }
    List<ParkedSubKey> freed =
        command.parked().stream().filter(it -> covers(old, it) && !covers(kept, it)).toList();
    return new Cursor(
        group,
        released,
        sinceMillis,
        regrant(
            range -> overlaps(old, range) && parking.replayingIn(range).isEmpty(), kept, newGrant),
        parking.inheriting(freed, offset()),
        inheritedFrom,
        passed,
        Stream.concat(holds.stream().filter(it -> !old.contains(it)), kept.stream()).toList());
  }

  /** Gives new grants to the slices that pass a test, and cuts them where holds begin and end. */
  private List<Slice> regrant(Predicate<Range> test, List<Hold> cuts, LongSupplier newGrant) {
    List<Slice> next = new ArrayList<>();
    for (Slice slice : slices) {
      if (!test.test(slice.range())) {
        next.add(slice);
        continue;
      }
      TreeSet<Long> ends = new TreeSet<>(List.of(slice.range().end()));
      cuts.forEach(it -> ends.addAll(List.of(it.range().start(), it.range().end())));
      long start = slice.range().start();
      for (long end : ends.subSet(start, false, slice.range().end(), true)) {
        Range piece = new Range(start, end);
        long worker = overlaps(cuts, piece) ? 0 : slice.worker();
        next.add(new Slice(newGrant.getAsLong(), piece, slice.offset(), worker));
        start = end;
      }
    }
    return next;
  }

  private Cursor with(List<Slice> nextSlices, Parking nextParking) {
    return new Cursor(
        group, released, sinceMillis, nextSlices, nextParking, inheritedFrom, passed, holds);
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
    return with(resliced.slices, parking.apply(command.change(), newId));
  }

  Cursor advance(long grant, long offset) {
    List<Slice> next = new ArrayList<>(slices);
    next.replaceAll(
        slice ->
            slice.grant() == grant && offset > slice.offset()
                ? new Slice(grant, slice.range(), offset, slice.worker())
                : slice);
    return with(next, parking);
  }

  Cursor replay(long parked, long count) {
    return with(slices, parking.apply(new Parking.Replayed(parked, count), () -> 0));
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
    return with(next, parking);
  }
}
