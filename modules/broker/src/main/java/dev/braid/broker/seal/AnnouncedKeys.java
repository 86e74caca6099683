package dev.braid.broker.seal;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Announcement;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What announcements ask of a log's lanes. Each leader compares its lanes with them at every beat,
 * so a failover, or a merge that was under way, only delays the split.
 */
record AnnouncedKeys(LeaderContext context) {
  /** Whether the lane may not merge. */
  boolean hold(LaneInfo lane) {
    return on(lane).findAny().isPresent();
  }

  /** One for which the lane must split. */
  Optional<Announcement> unmetBy(LaneInfo lane) {
    return on(lane).filter(it -> !it.isMetBy(lane.range())).findFirst();
  }

  /** By the cluster's clock, as at the controller. The log's own may be days or an era ahead. */
  private Stream<Announcement> on(LaneInfo lane) {
    long nowMillis = Era.timeOfDay(context.node().clock().logMillis());
    return context.metadata().topic(lane.topic()).map(TopicInfo::announcements).stream()
        .flatMap(List::stream)
        .filter(it -> it.holds(lane.range(), nowMillis));
  }
}
