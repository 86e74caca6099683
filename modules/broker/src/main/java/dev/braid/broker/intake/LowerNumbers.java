package dev.braid.broker.intake;

import dev.braid.protocol.model.Era;
import java.util.HashMap;
import java.util.Map;

/**
 * Which of a name's lower numbers suggest a skip, in a lane that may hold copies. Those come from
 * several lanes, which were trimmed apart, so a copy speaks only for its own position.
 */
final class LowerNumbers {
  /** Any of the lane's records may be a copy. */
  static final long UNDATED = Long.MAX_VALUE;

  private final long copiedMillis;
  private final Map<Long, Long> lowestCopies = new HashMap<>();
  private long lowestAppended = Long.MAX_VALUE;

  /**
   * @param copiedMillis no copy in the lane is later than this time of day
   */
  LowerNumbers(long copiedMillis) {
    this.copiedMillis = copiedMillis;
  }

  void note(long number, long position, long logTimeMillis, boolean mayGrow) {
    if (Era.timeOfDay(logTimeMillis) > copiedMillis) {
      lowestAppended = Math.min(lowestAppended, number);
    } else if (mayGrow || lowestCopies.containsKey(position)) {
      lowestCopies.merge(position, number, Math::min);
    }
  }

  boolean hasBelow(long number, long position) {
    return lowestAppended < number || lowestCopies.getOrDefault(position, number) < number;
  }

  void clear() {
    lowestCopies.clear();
    lowestAppended = Long.MAX_VALUE;
  }

  int positions() {
    return lowestCopies.size();
  }
}
