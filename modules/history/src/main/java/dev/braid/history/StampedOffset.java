package dev.braid.history;

import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneExtent;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a reader or a copy has come in a lane, and in which of its histories.
 *
 * @param stamp that of the message before {@code next}
 * @param sealed whether the lane ended there for good
 */
public record StampedOffset(long lane, long next, long stamp, boolean sealed) {
  public static StampedOffset of(long lane, long next, List<HistoryStamp> history) {
    return new StampedOffset(lane, next, HistoryStamps.at(history, next - 1), false);
  }

  /** For the first and last message between two offsets, and the first of each history there. */
  public static Stream<StampedOffset> within(
      long lane, long from, long to, List<HistoryStamp> history) {
    return Stream.concat(Stream.of(from, to - 1), history.stream().map(HistoryStamp::offset))
        .filter(offset -> offset >= from && offset < to)
        .map(offset -> of(lane, offset + 1, history))
        .filter(StampedOffset::isKnown);
  }

  public boolean isKnown() {
    return stamp != HistoryStamp.UNKNOWN;
  }

  boolean isIn(LaneExtent extent) {
    return fits(extent.end()) && !contradicts(extent.history());
  }

  boolean fits(long end) {
    return sealed ? next == end : next <= end;
  }

  boolean contradicts(List<HistoryStamp> history) {
    return isKnown() && HistoryStamps.contradict(history, new HistoryStamp(next - 1, stamp));
  }
}
