package dev.braid.broker.cluster;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Whoever asks for more topics, lanes or groups. A principal holds those that the access rules
 * would let it create, whoever did, and may have eight ninths of what the others leave.
 */
public final class Tenant {
  /**
   * The administrator of a whole cluster, or anyone in one without credentials. It has no share.
   */
  public static final Tenant UNLIMITED = new Tenant("", _ -> true, (_, _) -> true);

  private final String principal;
  private final Predicate<String> holdsTopic;
  private final BiPredicate<String, String> holdsGroup;

  /** By the name of a topic, and by those of a topic and a group. */
  public Tenant(
      String principal, Predicate<String> holdsTopic, BiPredicate<String, String> holdsGroup) {
    this.principal = principal;
    this.holdsTopic = holdsTopic;
    this.holdsGroup = holdsGroup;
  }

  /** Empty for those that have no share. */
  public String principal() {
    return principal;
  }

  /** For a refusal. */
  public String note() {
    return this == UNLIMITED ? "" : " (one principal may have 8/9 of what the others leave)";
  }

  public long topicsLeft(Directory directory, long leftInCluster) {
    return left(topics(directory).size(), leftInCluster);
  }

  public long groupsLeft(Directory directory, long leftInCluster) {
    return left(groups(directory).size(), leftInCluster);
  }

  /** How many more lanes and cursors it may have. */
  public LaneCount room(Directory directory) {
    LaneCount inCluster = LaneCount.capacityOf(directory).minus(LaneCount.allIn(directory));
    Lineage lineage = directory.lineage();
    long lanes = topics(directory).stream().mapToLong(it -> lineage.count(it.id())).sum();
    long cursors = groups(directory).stream().mapToLong(it -> lineage.count(it.topic())).sum();
    return new LaneCount(left(lanes, inCluster.lanes()), left(cursors, inCluster.cursors()));
  }

  private long left(long held, long leftInCluster) {
    return this == UNLIMITED ? leftInCluster : (held + leftInCluster) * 8 / 9 - held;
  }

  private List<TopicInfo> topics(Directory directory) {
    return directory.topics().stream().filter(it -> holdsTopic.test(it.name())).toList();
  }

  private List<GroupInfo> groups(Directory directory) {
    return directory.groups().stream()
        .filter(group -> holds(directory.topic(group.topic()), group))
        .toList();
  }

  private boolean holds(Optional<TopicInfo> topic, GroupInfo group) {
    return topic
        .filter(it -> holdsTopic.test(it.name()) || holdsGroup.test(it.name(), group.name()))
        .isPresent();
  }
}
