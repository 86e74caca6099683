package dev.braid.protocol.model;

import java.util.Comparator;
import java.util.List;

/** What is fixed about a lane when it is born. */
public record LaneInfo(
    long id, int topic, Range range, int epoch, List<Long> parents, Origin origin) {
  /** An order of lanes in which each sub-key's messages keep theirs. */
  public static final Comparator<LaneInfo> PARENTS_FIRST =
      Comparator.comparingInt(LaneInfo::epoch)
          .thenComparingInt(LaneInfo::log)
          .thenComparingLong(LaneInfo::id);

  /**
   * What a lane inherits, and needs in order to merge back.
   *
   * @param root the range of the starting lane that it descends from
   * @param homeLog the log that merges the lanes of that root
   * @param depth the splits between that root and this lane
   * @param quietMillis how long it must be quiet before it merges
   */
  public record Origin(Range root, int homeLog, int depth, long quietMillis) {}

  /**
   * Where it stands among its topic's open lanes, whose places never overlap. That is its range,
   * unless it is a {@linkplain Partitioning partition}: then it is its root, which is narrower.
   */
  public Range place() {
    return range.width() > origin.root.width() ? origin.root : range;
  }

  public int log() {
    return Ids.logOf(id);
  }
}
