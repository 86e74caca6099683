package dev.braid.view;

import dev.braid.api.TopicSettings;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.NodeReport.OfQuota;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One topic. Its {@code retentionBytes} and {@code quotaBytes} are null if it has no such limit.
 *
 * @param storedBytes in one replica of each log
 * @param quotaShare in the log where it is nearest to being refused, the part of its quota that it
 *     uses
 */
public record TopicRow(
    String name,
    int startingLanes,
    int openLanes,
    long messages,
    long storedBytes,
    double quotaShare,
    double messagesPerSecond,
    long retentionMillis,
    @Nullable Long retentionBytes,
    @Nullable Long quotaBytes,
    boolean splitting,
    List<String> groups) {

  public static TopicRow of(Snapshot now, TopicInfo topic) {
    List<OfLane> lanes =
        now.lanesOf(topic).stream().flatMap(lane -> now.activity(lane.id()).stream()).toList();
    List<OfQuota> logs =
        now.reports.stream()
            .flatMap(it -> it.quotas().stream())
            .filter(it -> it.topic() == topic.id())
            .toList();
    TopicSettings settings = topic.settings();
    return new TopicRow(
        topic.name(),
        topic.startingLanes(),
        now.view.openLanes(topic.id()).size(),
        lanes.stream().mapToLong(lane -> lane.endOffset() - lane.startOffset()).sum(),
        logs.stream().mapToLong(OfQuota::storedBytes).sum(),
        logs.stream()
            .mapToDouble(it -> (double) it.storedBytes() / Math.max(1, it.quotaBytes()))
            .max()
            .orElse(0),
        lanes.stream().filter(lane -> !lane.sealed()).mapToDouble(OfLane::messagesPerSecond).sum(),
        settings.retentionMillis(),
        limit(settings.retentionBytes()),
        limit(settings.quotaBytes()),
        settings.splitting(),
        now.groupsOf(topic).map(GroupInfo::name).toList());
  }

  private static @Nullable Long limit(long bytes) {
    return bytes == TopicSettings.UNLIMITED ? null : bytes;
  }

  public static List<TopicRow> all(Snapshot now) {
    return now.topics(null).stream().map(topic -> of(now, topic)).toList();
  }

  public static String table(List<TopicRow> topics) {
    return new Table<>(topics)
        .left("TOPIC", TopicRow::name)
        .right("LANES", TopicRow::openLanes)
        .right("AT FIRST", TopicRow::startingLanes)
        .right("MESSAGES", row -> Units.number(row.messages))
        .right("STORED", row -> Units.bytes(row.storedBytes))
        .right("MSG/S", row -> Units.number(row.messagesPerSecond))
        .left("RETENTION", TopicRow::retention)
        .left("QUOTA", row -> row.quotaBytes == null ? null : Units.bytes(row.quotaBytes))
        .left("SPLITTING", row -> row.splitting ? "on" : "off")
        .left("GROUPS", TopicRow::groups)
        .toString();
  }

  private String retention() {
    String age = retentionMillis == Long.MAX_VALUE ? "for ever" : Units.duration(retentionMillis);
    return retentionBytes == null ? age : age + " or " + Units.bytes(retentionBytes);
  }
}
