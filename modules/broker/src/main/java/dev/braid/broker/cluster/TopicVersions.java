package dev.braid.broker.cluster;

import dev.braid.protocol.model.GroupInfo;
import java.util.HashMap;
import java.util.Map;

/** When each topic or one of its groups last changed, at the latest. It is not saved. */
final class TopicVersions {
  private final Map<Integer, Long> byTopic = new HashMap<>();
  private long ofOthers;

  long of(int topic) {
    return byTopic.getOrDefault(topic, ofOthers);
  }

  void onAnyMayHaveChanged(long version) {
    byTopic.clear();
    ofOthers = version;
  }

  /** Call it before the change is applied to those groups. */
  void note(Change change, Map<Integer, GroupInfo> groups, long version) {
    switch (change) {
      case Change.TopicCreated it -> byTopic.put(it.topic().id(), version);
      case Change.TopicChanged it -> byTopic.put(it.topic().id(), version);
      case Change.TopicDeleted it -> byTopic.remove(it.topic());
      case Change.GroupCreated it -> byTopic.put(it.group().topic(), version);
      case Change.GroupAltered it -> byTopic.put(it.group().topic(), version);
      case Change.GroupOvertaken it -> byTopic.put(groups.get(it.group()).topic(), version);
      case Change.GroupDeleted it -> byTopic.put(groups.get(it.group()).topic(), version);
      default -> onAnyMayHaveChanged(version);
    }
  }
}
