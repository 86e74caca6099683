package dev.braid.view;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * One lane. Its range is in hexadecimal, since JSON's numbers do not hold 62 bits. What only its
 * leader knows is null if that did not answer.
 */
public record LaneRow(
    long lane,
    String topic,
    int epoch,
    String start,
    String end,
    String owns,
    List<Long> parents,
    Integer leader,
    Long messages,
    Double messagesPerSecond,
    Double bytesPerSecond,
    Double heat) {

  static LaneRow of(Snapshot now, TopicInfo topic, LaneInfo lane) {
    Optional<OfLane> activity = now.activity(lane.id());
    return new LaneRow(
        lane.id(),
        topic.name(),
        lane.epoch(),
        "%016x".formatted(lane.place().start()),
        "%016x".formatted(lane.place().end()),
        topic.partitioning().isPresent()
            ? "partition " + Partitioning.indexOf(lane, topic.startingLanes())
            : share(lane.range()),
        lane.parents(),
        now.leaderOf(lane.log()),
        activity.map(it -> it.endOffset() - it.startOffset()).orElse(null),
        activity.map(OfLane::messagesPerSecond).orElse(null),
        activity.map(OfLane::bytesPerSecond).orElse(null),
        activity.map(OfLane::heat).orElse(null));
  }

  public static List<LaneRow> open(Snapshot now, TopicInfo topic) {
    return now.view.openLanes(topic.id()).stream().map(lane -> of(now, topic, lane)).toList();
  }

  public static String table(List<LaneRow> lanes) {
    return new Table<>(lanes)
        .right("LANE", LaneRow::lane)
        .right("EPOCH", LaneRow::epoch)
        .left("FROM", LaneRow::start)
        .left("OWNS", LaneRow::owns)
        .right("LEADER", LaneRow::leader)
        .right("MESSAGES", row -> Units.number(row.messages))
        .right("MSG/S", row -> Units.number(row.messagesPerSecond))
        .right("BYTES/S", row -> Units.bytes(row.bytesPerSecond))
        .right("HEAT", row -> row.heat == null ? null : Units.percent(row.heat))
        .toString();
  }

  private static String share(Range range) {
    Range key = Position.keyRange(range.start());
    if (range.end() > key.end()) {
      return String.format(Locale.ROOT, "%.2f%% of keys", 100.0 * range.width() / Position.END);
    } else if (range.equals(key)) {
      return "one key";
    }
    return range.width() == 1
        ? "one sub-key"
        : String.format(Locale.ROOT, "%.2f%% of one key", 100.0 * range.width() / key.width());
  }
}
