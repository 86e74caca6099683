package dev.braid.broker.cluster;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.List;

/**
 * The lanes of a new topic, run-length encoded. They have equal ranges and consecutive numbers, and
 * are assigned to the logs mostly round robin. So a few runs describe thousands of lanes, and
 * creating a topic does not send every lane to every node.
 *
 * @param lastNumber the highest number of any earlier starting lane
 * @param runs the lanes' logs, in the order of their ranges
 */
public record StartingLanes(long lastNumber, List<Run> runs) {
  /** Consecutive lanes, one in each log from {@code firstLog} on. */
  public record Run(int firstLog, int lanes) {}

  public static StartingLanes of(long lastNumber, List<Integer> logs) {
    List<Run> runs = new ArrayList<>();
    for (int log : logs) {
      if (!runs.isEmpty() && runs.getLast().firstLog + runs.getLast().lanes == log) {
        Run last = runs.removeLast();
        runs.add(new Run(last.firstLog, last.lanes + 1));
      } else {
        runs.add(new Run(log, 1));
      }
    }
    return new StartingLanes(lastNumber, runs);
  }

  /**
   * Starting lanes have odd numbers, since a log gives even numbers to the lanes that it creates.
   */
  List<LaneInfo> lanesOf(TopicInfo topic) {
    List<LaneInfo> lanes = new ArrayList<>();
    for (Run run : runs) {
      for (int log = run.firstLog; log < run.firstLog + run.lanes; log++) {
        Range range = Range.ofStartingLane(lanes.size(), topic.startingLanes());
        long id = Ids.of(lastNumber + 2L * (lanes.size() + 1), log);
        var origin = new LaneInfo.Origin(range, log, 0, 0);
        Range owned = topic.partitioning().isPresent() ? Range.ALL : range;
        lanes.add(new LaneInfo(id, topic.id(), owned, 0, List.of(), origin));
      }
    }
    check(lanes.size() == topic.startingLanes(), "a topic's runs cover its starting lanes");
    return lanes;
  }
}
