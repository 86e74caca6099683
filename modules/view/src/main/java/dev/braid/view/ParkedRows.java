package dev.braid.view;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A group's parked sub-keys, with each one's rows in the order in which to release them. A parent's
 * row is left out if a child has all its letters. After a rollback, the child may not.
 */
final class ParkedRows {
  private record InLane(long lane, ParkedSubKey parked) {}

  private final Map<SubKey, List<InLane>> bySubKey = new LinkedHashMap<>();

  static List<ParkedRow> of(Snapshot now, TopicInfo topic, GroupInfo group) {
    Stream<Long> parentsFirst =
        now.lanesOf(topic).stream()
            .sorted(Comparator.comparingInt(LaneInfo::epoch))
            .map(LaneInfo::id);
    ParkedRows rows = new ParkedRows();
    for (long lane :
        Stream.concat(parentsFirst, now.laneIdsOf(topic).stream()).distinct().toList()) {
      now.activity(lane).stream()
          .flatMap(it -> it.cursors().stream())
          .filter(it -> it.group() == group.id())
          .flatMap(it -> it.parked().stream())
          .forEach(it -> rows.add(lane, it));
    }
    return rows.list();
  }

  /** Parents first. */
  void add(long lane, ParkedSubKey parked) {
    List<InLane> rows = bySubKey.computeIfAbsent(parked.subKey(), _ -> new ArrayList<>());
    rows.removeIf(it -> it.lane != lane && hasAllOf(parked, it.parked));
    rows.add(new InLane(lane, parked));
  }

  /** An heir that is given another ID has its stamps changed in the same bits. */
  private static boolean hasAllOf(ParkedSubKey heir, ParkedSubKey parent) {
    long last = parent.letters() - 1;
    return heir.letters() > last
        && (heir.id() ^ HistoryStamps.at(heir.history(), last))
            == (parent.id() ^ HistoryStamps.at(parent.history(), last));
  }

  List<ParkedRow> list() {
    return bySubKey.values().stream()
        .flatMap(List::stream)
        .map(it -> ParkedRow.of(it.lane, it.parked))
        .toList();
  }
}
