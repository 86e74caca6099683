package dev.braid.broker.lane;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.Int2ObjectHashMap;

/** The topics and groups that a log has adopted from the metadata. It never changes. */
public final class Catalog {
  private final Command.Adopt image;
  private final Int2ObjectHashMap<TopicInfo> topics = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<GroupInfo> groups = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<List<GroupInfo>> groupsByTopic = new Int2ObjectHashMap<>();

  Catalog(Command.Adopt adopt) {
    image =
        new Command.Adopt(
            adopt.version(), adopt.lastId(), adopt.topics(), adopt.groups(), List.of());
    adopt.topics().forEach(it -> topics.put(it.id(), it));
    for (GroupInfo group : adopt.groups()) {
      groups.put(group.id(), group);
      groupsByTopic.computeIfAbsent(group.topic(), _ -> new ArrayList<>()).add(group);
    }
  }

  /** As a checkpoint holds it. */
  Command.Adopt image() {
    return image;
  }

  public long version() {
    return image.version();
  }

  /** Topics and groups with IDs up to this are listed here, or deleted. */
  public int lastId() {
    return image.lastId();
  }

  public List<TopicInfo> topics() {
    return image.topics();
  }

  public List<GroupInfo> groups() {
    return image.groups();
  }

  /** In the order of {@link #groups}. */
  public List<GroupInfo> groupsOf(int topic) {
    return groupsByTopic.getOrDefault(topic, List.of());
  }

  public Optional<TopicInfo> topic(int id) {
    return Optional.ofNullable(topics.get(id));
  }

  public Optional<GroupInfo> group(int id) {
    return Optional.ofNullable(groups.get(id));
  }

  public boolean isStandby(int id) {
    return topic(id).filter(it -> it.role() == TopicRole.STANDBY).isPresent();
  }

  public boolean takesCopies(int id) {
    return topic(id).filter(it -> it.role().takesCopies()).isPresent();
  }
}
