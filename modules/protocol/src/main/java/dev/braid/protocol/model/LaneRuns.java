package dev.braid.protocol.model;

import java.util.ArrayList;
import java.util.List;

/**
 * A topic's open lanes in range order, run-length encoded. Most have the range of a starting lane,
 * and those were assigned to the logs in turn. So a few runs describe thousands.
 *
 * @param startingLanes how many the topic was created with
 */
public record LaneRuns(int startingLanes, List<Run> runs) {
  /** More than a topic may have. */
  private static final int MOST_STARTING_LANES = 1 << 20;

  /** From one starting lane's ID to that of the next, in the next log. */
  private static final long STEP = Ids.of(2, 1);

  /**
   * It begins where the last run ended.
   *
   * @param whole so many lanes, each with the range of a starting lane; or 0, for one other lane
   * @param end that of the other lane's range; or 0
   */
  public record Run(long firstLane, int epoch, int whole, long end) {}

  /** The lanes must be adjacent, from position 0 on. */
  public static LaneRuns of(int startingLanes, List<Routes.ToLane> lanes) {
    List<Run> runs = new ArrayList<>();
    for (Routes.ToLane lane : lanes) {
      Run last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
      if (!lane.range().equals(startingRangeAt(lane.range().start(), startingLanes))) {
        runs.add(new Run(lane.lane(), lane.epoch(), 0, lane.range().end()));
      } else if (last != null
          && last.whole > 0
          && last.epoch == lane.epoch()
          && last.firstLane + last.whole * STEP == lane.lane()) {
        runs.set(runs.size() - 1, new Run(last.firstLane, last.epoch, last.whole + 1, 0));
      } else {
        runs.add(new Run(lane.lane(), lane.epoch(), 1, 0));
      }
    }
    return new LaneRuns(startingLanes, runs);
  }

  /** Up to the first run that makes no sense, so that the caller finds a gap. */
  public List<Routes.ToLane> expand() {
    List<Routes.ToLane> lanes = new ArrayList<>();
    if (startingLanes < 1 || startingLanes > MOST_STARTING_LANES) {
      return lanes;
    }
    long start = 0;
    for (Run run : runs) {
      for (int i = 0; i < Math.max(1, run.whole); i++) {
        long end = run.whole == 0 ? run.end : startingRangeAt(start, startingLanes).end();
        if (end <= start || end > Position.END) {
          return lanes;
        }
        lanes.add(new Routes.ToLane(run.firstLane + i * STEP, run.epoch, new Range(start, end)));
        start = end;
      }
    }
    return lanes;
  }

  private static Range startingRangeAt(long position, int count) {
    return Range.ofStartingLane(Range.startingLaneAt(position, count), count);
  }
}
