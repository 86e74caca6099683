package dev.braid.broker.retention;

import dev.braid.api.TopicSettings;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.protocol.model.GroupInfo;
import java.util.List;

/**
 * Finds the groups that hold back retention for longer than their limits. A log only reports them.
 * It drops nothing until the controller has committed that the group is stopped, so no group ever
 * reads on past a gap.
 */
public final class LaggingGroups {
  private LaggingGroups() {}

  /** The groups that are over their limits when the log's uptime is {@code now}. */
  public static List<MetadataChange> overLimit(Lanes lanes, long now) {
    return lanes.catalog().groups().stream()
        .filter(group -> group.hold().isLimited() && isOverLimit(group, lanes, now))
        .<MetadataChange>map(
            group ->
                new MetadataChange.GroupOvertaken(
                    group.id(), group.hold().maxLagMillis(), settingsOf(group, lanes)))
        .toList();
  }

  private static TopicSettings settingsOf(GroupInfo group, Lanes lanes) {
    return lanes.catalog().topic(group.topic()).orElseThrow().settings();
  }

  private static boolean isOverLimit(GroupInfo group, Lanes lanes, long now) {

    long lagMillis = 0;
    long bytes = 0;
    for (Lane lane : lanes.all()) {
      Cursor cursor = lane.cursor(group.id());
      if (cursor != null) {
        lagMillis = Math.max(lagMillis, lane.lagMillis(cursor.offset(), now));
        bytes += lane.index().bytes();
      }
    }
    return lagMillis > group.hold().maxLagMillis()
        && settingsOf(group, lanes).isExceededBy(lagMillis, bytes);
  }
}
