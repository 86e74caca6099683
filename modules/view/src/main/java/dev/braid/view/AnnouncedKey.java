package dev.braid.view;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import java.time.Instant;
import java.util.List;

/** An announcement that is in force. The cluster knows its key only by its positions. */
public record AnnouncedKey(String range, int ways, long lanes, String until) {
  public static List<AnnouncedKey> of(Snapshot now, TopicInfo topic, long nowMillis) {
    List<Range> open = now.view.openLanes(topic.id()).stream().map(LaneInfo::range).toList();
    return topic.announcements().stream()
        .filter(it -> it.holds(Range.ALL, nowMillis))
        .map(
            it ->
                new AnnouncedKey(
                    it.key().toString(),
                    it.ways(),
                    open.stream().filter(it.key()::overlaps).count(),
                    Instant.ofEpochMilli(it.untilMillis()).toString()))
        .toList();
  }

  public static String table(List<AnnouncedKey> keys) {
    return new Table<>(keys)
        .left("ANNOUNCED KEY", AnnouncedKey::range)
        .right("WAYS", AnnouncedKey::ways)
        .right("LANES", AnnouncedKey::lanes)
        .left("UNTIL", AnnouncedKey::until)
        .toString();
  }
}
