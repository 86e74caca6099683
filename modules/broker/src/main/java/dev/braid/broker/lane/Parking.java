package dev.braid.broker.lane;

import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.ParkedSubKey.State;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The sub-keys that one group has parked in one lane.
 *
 * <pre>
 * (live) --Park--> PARKED --Release--> RELEASED --BeginReplay--> REPLAYING --Unpark--> (live)
 *                    ^                                               |
 *                    +---------------------Park----------------------+
 * </pre>
 *
 * <p>Park, BeginReplay and Unpark change what a worker may handle. So each is applied together with
 * a new grant for the slice that covers the sub-key, or not at all.
 *
 * <p>A parked sub-key's offset never passes that slice's. Once the group has finished the lane, the
 * list is final, and the lane's children start with it.
 *
 * <p>The merge after a rollback may inherit one sub-key from several parents. Its rows are then one
 * queue: only the last takes new messages, only the first is replayed, and each releases the next.
 *
 * @param inherited whether the children have committed it, so that the lane may be retired
 */
public record Parking(List<ParkedSubKey> subKeys, boolean inherited) {
  /** A lane that has this many parks no more, and lanes do not merge by themselves into more. */
  public static final int MAX_SUB_KEYS = 100;

  /**
   * The most that a lane inherits at a time, since that goes whole into one entry. It holds 100
   * sub-keys of 440 bytes, without their errors, from each parent of the widest merge.
   */
  public static final int MAX_INHERITED_BYTES = 12 << 20;

  private static final Codec<ParkedSubKey> SUB_KEY = Codec.of(ParkedSubKey.class);

  static final Parking NONE = new Parking(List.of(), false);

  /** One transition. It does nothing if it is out of date. */
  public sealed interface Change {}

  /** Parks a sub-key from an offset on, or stops its replay. */
  @Tag(1)
  public record Park(SubKey subKey, long offset, String error) implements Change {}

  /**
   * Its messages between two offsets, which have this stamp, are in the dead-letter topic. That
   * makes so many in all.
   */
  @Tag(2)
  public record Stored(long id, long from, long to, long letters, @Since(5) long historyStamp)
      implements Change {
    ParkedSubKey applyTo(ParkedSubKey parked) {
      return (letters > parked.letters() ? parked.stamped(historyStamp) : parked)
          .storedTo(to, letters);
    }
  }

  /** Asks for a replay, from the dead letter with this number. */
  @Tag(3)
  public record Release(long id, long from, @Since(5) long uptimeMillis) implements Change {
    public static final int TIMED_FORMAT = 5;
  }

  @Tag(4)
  public record BeginReplay(long id) implements Change {}

  /** The dead letters below this number are done with. */
  @Tag(5)
  public record Replayed(long id, long count) implements Change {}

  @Tag(6)
  public record Unpark(long id) implements Change {}

  @Tag(7)
  public record Inherited() implements Change {}

  /** Adds parents' final lists, in a child that starts at this offset. */
  Parking inheriting(List<ParkedSubKey> ofParents, long offset) {
    if (ofParents.isEmpty()) {
      return this;
    }
    List<ParkedSubKey> next = new ArrayList<>(subKeys);
    Map<Long, ParkedSubKey> byId = new HashMap<>();
    subKeys.forEach(it -> byId.putIfAbsent(it.id(), it));
    for (ParkedSubKey parked : ofParents) {
      whatIsNewIn(parked, byId).ifPresent(it -> next.add(it.storedTo(offset, it.letters())));
    }
    return new Parking(next, false);
  }

  /**
   * Two histories may each pass on one row. The second then needs an ID of its own, for the letters
   * that the first lacks. Rows with no stamps stay as format 4 has them.
   */
  private static Optional<ParkedSubKey> whatIsNewIn(
      ParkedSubKey row, Map<Long, ParkedSubKey> byId) {
    ParkedSubKey known = byId.putIfAbsent(row.id(), row);
    if (known == null || (known.history().isEmpty() && row.history().isEmpty())) {
      return Optional.of(row);
    }
    long shared = LetterIds.sharedBy(known, row);
    return shared == row.letters()
        ? Optional.empty()
        : whatIsNewIn(LetterIds.renamed(row.replayedTo(shared)), byId);
  }

  public static long bytesOf(List<ParkedSubKey> subKeys) {
    return subKeys.stream().mapToLong(it -> SUB_KEY.encode(it).length).sum();
  }

  public boolean isEmpty() {
    return subKeys.isEmpty();
  }

  /** Whether losing the lane would lose the record of a parked sub-key. */
  public boolean awaitsChildren() {
    return !isEmpty() && !inherited;
  }

  public Optional<ParkedSubKey> find(long id) {
    return subKeys.stream().filter(it -> it.id() == id).findAny();
  }

  /** The IDs under which a sub-key is parked, in the order of their replays. */
  public List<Long> idsOf(SubKey subKey) {
    return subKeys.stream()
        .filter(it -> it.subKey().equals(subKey))
        .map(ParkedSubKey::id)
        .distinct()
        .toList();
  }

  public List<ParkedSubKey> within(Range range) {
    return subKeys.stream().filter(it -> range.contains(it.subKey().position())).toList();
  }

  public boolean hasAnyWithin(Range range) {
    return subKeys.stream().anyMatch(it -> range.contains(it.subKey().position()));
  }

  /** The sub-key whose dead letters a slice of this range delivers, if any. */
  public Optional<ParkedSubKey> replayingIn(Range range) {
    return subKeys.stream()
        .filter(it -> it.state() == State.REPLAYING && range.contains(it.subKey().position()))
        .findAny();
  }

  /** Whether every dead letter of a range below an offset is acknowledged, and no replay is due. */
  boolean isSettledAt(long offset, Range range) {
    return unsettledAt(offset).noneMatch(it -> range.contains(it.subKey().position()));
  }

  Stream<ParkedSubKey> unsettledAt(long offset) {
    return subKeys.stream().filter(it -> it.state() != State.PARKED || it.offset() < offset);
  }

  Parking apply(Change change, LongSupplier newId) {
    return switch (change) {
      case Park park -> park(park, newId);
      case Stored stored ->
          update(stored.id, it -> it.offset() == stored.from ? stored.applyTo(it) : it);
      case Release release ->
          update(
              release.id,
              it ->
                  it.state() == State.PARKED
                      ? it.replayedTo(release.from).releasedAt(release.uptimeMillis)
                      : it);
      case BeginReplay begin -> update(begin.id, it -> it.withState(State.REPLAYING));
      case Replayed replayed -> update(replayed.id, it -> it.replayedTo(replayed.count));
      case Unpark unpark ->
          new Parking(subKeys.stream().filter(it -> it.id() != unpark.id).toList(), inherited);
      case Inherited _ -> new Parking(subKeys, true);
    };
  }

  private Parking park(Park park, LongSupplier newId) {
    for (ParkedSubKey known : subKeys) {
      if (known.subKey().equals(park.subKey)) {
        return update(known.id(), it -> it.withState(State.PARKED).withError(park.error));
      }
    }
    List<ParkedSubKey> next = new ArrayList<>(subKeys);
    next.add(
        new ParkedSubKey(
            newId.getAsLong(), park.subKey, State.PARKED, park.offset, 0, 0, park.error));
    return new Parking(next, inherited);
  }

  private Parking update(long id, UnaryOperator<ParkedSubKey> change) {
    return new Parking(
        subKeys.stream().map(it -> it.id() == id ? change.apply(it) : it).toList(), inherited);
  }
}
