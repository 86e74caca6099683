package dev.braid.view;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A key's rate, summed over the lanes that it is spread across. */
public record HotKey(String topic, String key, double messagesPerSecond, int lanes) {
  public static List<HotKey> hottest(Snapshot now, List<TopicInfo> topics, int limit) {
    List<HotKey> all = new ArrayList<>();
    for (TopicInfo topic : topics) {
      Map<String, HotKey> keys = new TreeMap<>();
      for (LaneInfo lane : now.view.openLanes(topic.id())) {
        for (NodeReport.HotKey hot :
            now.activity(lane.id()).map(OfLane::hotKeys).orElse(List.of())) {
          HotKey part = new HotKey(topic.name(), hot.key(), hot.messagesPerSecond(), 1);
          keys.merge(hot.key(), part, HotKey::plus);
        }
      }
      all.addAll(keys.values());
    }
    return all.stream()
        .sorted(Comparator.comparingDouble(HotKey::messagesPerSecond).reversed())
        .limit(limit)
        .toList();
  }

  public static String table(List<HotKey> keys) {
    return new Table<>(keys)
        .left("KEY", HotKey::key)
        .left("TOPIC", HotKey::topic)
        .right("MSG/S", key -> Units.number(key.messagesPerSecond))
        .right("LANES", HotKey::lanes)
        .toString();
  }

  private HotKey plus(HotKey other) {
    return new HotKey(topic, key, messagesPerSecond + other.messagesPerSecond, lanes + other.lanes);
  }
}
