package dev.braid.broker.lead;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;

/**
 * Finds the groups that hold back retention for longer than their limits. A log only reports them.
 * It drops nothing until the controller has committed that the group is stopped, so no group ever
 * reads on past a gap.
 */
final class LaggingGroups {
  private LaggingGroups() {}

  /** At this uptime of the log. */
  static List<Change> overLimit(Lanes lanes, long now) {
    return lanes.catalog().groups().stream()
        .filter(group -> group.hold().isLimited() && isOverLimit(group, lanes, now))
        .<Change>map(group -> new Change.GroupOvertaken(group.id(), group.hold().maxLagMillis()))
        .toList();
  }

  private static boolean isOverLimit(GroupInfo group, Lanes lanes, long now) {
    TopicSettings settings = lanes.catalog().topic(group.topic()).orElseThrow().settings();
    long lagMillis = 0;
    long bytes = 0;
    for (Lane lane : lanes.all()) {
      Cursor cursor = lane.cursor(group.id());
      if (cursor != null) {
        lagMillis = Math.max(lagMillis, lane.lagMillis(cursor.offset(), now));
        bytes += lane.index().bytes();
      }
    }
    return lagMillis > group.hold().maxLagMillis() && settings.isExceededBy(lagMillis, bytes);
  }
}
