package dev.braid.view;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;

/**
 * One topic. Its {@code retentionBytes} and {@code quotaBytes} are null if it has no such limit.
 *
 * @param partial whether some of its lanes were not reported, so that there may be more messages
 * @param owner null if it has none
 * @param subKeyHeader null unless it names one
 */
public record TopicRow(
    String name,
    int startingLanes,
    int openLanes,
    long messages,
    boolean partial,
    double messagesPerSecond,
    long retentionMillis,
    Long retentionBytes,
    Long quotaBytes,
    boolean splitting,
    List<String> groups,
    String owner,
    String subKeyHeader) {

  public static TopicRow of(Snapshot now, TopicInfo topic) {
    List<OfLane> lanes =
        now.laneIdsOf(topic).stream().flatMap(lane -> now.activity(lane).stream()).toList();
    TopicSettings settings = topic.settings();
    return new TopicRow(
        topic.name(),
        topic.startingLanes(),
        now.view.openLanes(topic.id()).size(),
        lanes.stream().mapToLong(lane -> lane.endOffset() - lane.startOffset()).sum(),
        now.lacksReportsOf(topic),
        lanes.stream().filter(lane -> !lane.sealed()).mapToDouble(OfLane::messagesPerSecond).sum(),
        settings.retentionMillis(),
        limit(settings.retentionBytes()),
        limit(settings.quotaBytes()),
        settings.splitting(),
        now.groupsOf(topic).map(GroupInfo::name).toList(),
        topic.owner().isEmpty() ? null : topic.owner(),
        settings.subKeyHeader().isEmpty() ? null : settings.subKeyHeader());
  }

  private static Long limit(long bytes) {
    return bytes == TopicSettings.UNLIMITED ? null : bytes;
  }

  public static List<TopicRow> all(Snapshot now) {
    return now.topics(null).stream().map(topic -> of(now, topic)).toList();
  }

  public static String table(List<TopicRow> topics) {
    Table<TopicRow> table =
        new Table<>(topics)
            .left("TOPIC", TopicRow::name)
            .right("LANES", TopicRow::openLanes)
            .right("AT FIRST", TopicRow::startingLanes)
            .right("MESSAGES", row -> Units.number(row.messages) + (row.partial ? " or more" : ""))
            .right("MSG/S", row -> Units.number(row.messagesPerSecond))
            .left("RETENTION", TopicRow::retention)
            .left("QUOTA", row -> row.quotaBytes == null ? null : Units.bytes(row.quotaBytes))
            .left("SPLITTING", row -> row.splitting ? "on" : "off")
            .left("GROUPS", TopicRow::groups);
    if (topics.stream().anyMatch(row -> row.subKeyHeader != null)) {
      table = table.left("SUB-KEY HEADER", TopicRow::subKeyHeader);
    }
    boolean anyIsOwned = topics.stream().anyMatch(row -> row.owner != null);
    return (anyIsOwned ? table.left("OWNER", TopicRow::owner) : table).toString();
  }

  private String retention() {
    String age = retentionMillis == Long.MAX_VALUE ? "for ever" : Units.duration(retentionMillis);
    return retentionBytes == null ? age : age + " or " + Units.bytes(retentionBytes);
  }
}
