package dev.braid.history;

import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneExtent;
import java.util.List;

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

  public boolean isKnown() {
    return stamp != HistoryStamp.UNKNOWN;
  }

  boolean isIn(LaneExtent extent) {
    return (sealed ? next == extent.end() : next <= extent.end())
        && !(isKnown()
            && HistoryStamps.contradict(extent.history(), new HistoryStamp(next - 1, stamp)));
  }
}
