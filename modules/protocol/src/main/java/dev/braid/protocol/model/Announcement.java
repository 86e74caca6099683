package dev.braid.protocol.model;

import java.util.List;
import java.util.stream.IntStream;

/**
 * An operator's word that a key is to be spread over lanes, and kept so until a time.
 *
 * @param key the key's positions. Its name is not kept, since every client of the topic sees this
 * @param ways no lane may have more than one of so many equal parts of the key
 */
public record Announcement(Range key, int ways, long untilMillis) {
  /** The first format that has announcements. */
  public static final int FORMAT = 6;

  public boolean holds(Range lane, long nowMillis) {
    return nowMillis < untilMillis && key.overlaps(lane);
  }

  /** Whether the lane has none of the key, or else no other key and no more than its share. */
  public boolean isMetBy(Range lane) {
    return !key.overlaps(lane) || (lane.isWithinOneKey() && partsIn(lane).size() == 1);
  }

  /** What the lane has of the key, in the fewest equal parts that are small enough. */
  public List<Range> partsIn(Range lane) {
    Range common = key.intersect(lane);
    // The last of equal parts takes the remainder, which must not make it count as two.
    int count = (int) ((common.width() - 1) / (key.width() / ways + 2L * ways)) + 1;
    return IntStream.range(0, count).mapToObj(i -> common.part(i, count)).toList();
  }
}
