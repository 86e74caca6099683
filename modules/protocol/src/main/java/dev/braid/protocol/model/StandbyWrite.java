package dev.braid.protocol.model;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.codec.Tag;
import java.util.List;

/**
 * What a mirror commits in a standby, or a copier in a partitioned copy. Each may be repeated, or
 * come late, with no harm.
 */
public sealed interface StandbyWrite {
  /** One of the standby's. */
  long lane();

  /** Those of its records or rows. */
  default int bytes() {
    if (this instanceof Copy copy) {
      return copy.records.stream().mapToInt(ByteSlice::length).sum();
    }
    return this instanceof Numbers numbers ? numbers.rows.length : 0;
  }

  /**
   * All of a source lane's messages that are in a range, and between two offsets. The lane saves
   * those that the topic lacks. In a partitioned copy, they are those of every partition in the
   * lane's log.
   *
   * @param offsets each record's, in the source lane
   * @param history the source's stamps. The copy is refused if earlier ones disagree with them
   */
  @Tag(1)
  record Copy(
      long lane,
      long source,
      Range range,
      long from,
      long to,
      List<Long> offsets,
      List<ByteSlice> records,
      @Since(5) List<HistoryStamp> history)
      implements StandbyWrite {
    public static final String OF_ANOTHER_HISTORY = "the standby has another history of that lane";
    public static final String AFTER_A_GAP =
        "the standby lacks earlier messages: delete it, and start the mirror again";

    public Copy(
        long lane,
        long source,
        Range range,
        long from,
        long to,
        List<Long> offsets,
        List<ByteSlice> records) {
      this(lane, source, range, from, to, offsets, records, List.of());
    }

    public Copy unstamped() {
      return new Copy(lane, source, range, from, to, offsets, records);
    }
  }

  /** Raises a group's progress. The slices cover the lane, in order. */
  @Tag(2)
  record Handled(long lane, int group, List<Reached> slices) implements StandbyWrite {}

  /** The lane's log forgets how far a source lane was copied, long after that was retired. */
  @Tag(3)
  record Retired(long lane, long source) implements StandbyWrite {}

  /**
   * The source has dropped what is below this offset, and the standby has all its groups and
   * settings. Retention keeps what is later, since a group that is yet to come may be owed that.
   */
  @Tag(4)
  record Followed(long lane, long offset) implements StandbyWrite {}

  /** The lane's log learns named producers' watermarks. The standby has all that they cover. */
  @Tag(5)
  record Numbers(long lane, byte[] rows) implements StandbyWrite {}

  /** A group has handled this range's messages below this offset. */
  record Reached(Range range, long offset) {}
}
