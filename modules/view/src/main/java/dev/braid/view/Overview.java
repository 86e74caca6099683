package dev.braid.view;

import dev.braid.protocol.model.TopicInfo;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** One screen of {@code top}. As text it shows only the busiest few of each kind. */
public record Overview(
    Health health,
    List<TopicRow> topics,
    List<LaneRow> hotLanes,
    List<HotKey> hotKeys,
    List<GroupLag.Total> groups) {
  private static final int ROWS = 6;

  public static Overview of(Snapshot now, List<TopicInfo> topics) {
    List<LaneRow> lanes =
        topics.stream().flatMap(topic -> LaneRow.open(now, topic).stream()).toList();
    return new Overview(
        Health.of(now),
        topics.stream().map(topic -> TopicRow.of(now, topic)).toList(),
        most(lanes, LaneRow::heat),
        HotKey.hottest(now, topics, ROWS),
        GroupLag.totals(now, topics));
  }

  public String text() {
    return String.join(
        "\n",
        health.verdict(),
        NodeRow.table(most(health.nodes(), NodeRow::messagesPerSecond)),
        TopicRow.table(most(topics, TopicRow::messagesPerSecond)),
        LaneRow.table(hotLanes),
        HotKey.table(hotKeys),
        GroupLag.Total.table(most(groups, GroupLag.Total::lagSeconds)));
  }

  /** What is not known comes first, since its node is not answering. */
  private static <T> List<T> most(List<T> rows, Function<T, Double> measure) {
    Comparator<T> order =
        Comparator.comparing(measure, Comparator.nullsFirst(Comparator.reverseOrder()));
    return rows.stream().sorted(order).limit(ROWS).toList();
  }
}
