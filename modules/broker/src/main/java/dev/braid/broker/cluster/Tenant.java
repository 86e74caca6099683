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

  public long topicsLeft(ClusterMetadata metadata, long leftInCluster) {
    return left(topics(metadata).size(), leftInCluster);
  }

  public long groupsLeft(ClusterMetadata metadata, long leftInCluster) {
    return left(groups(metadata).size(), leftInCluster);
  }

  /** How many more lanes and cursors it may have. */
  public LaneCount room(ClusterMetadata metadata) {
    LaneCount inCluster = LaneCount.capacityOf(metadata).minus(LaneCount.allIn(metadata));
    Lineage lineage = metadata.lineage();
    long lanes = topics(metadata).stream().mapToLong(it -> lineage.count(it.id())).sum();
    long cursors = groups(metadata).stream().mapToLong(it -> lineage.count(it.topic())).sum();
    return new LaneCount(left(lanes, inCluster.lanes()), left(cursors, inCluster.cursors()));
  }

  private long left(long held, long leftInCluster) {
    return this == UNLIMITED ? leftInCluster : (held + leftInCluster) * 8 / 9 - held;
  }

  private List<TopicInfo> topics(ClusterMetadata metadata) {
    return metadata.topics().stream().filter(it -> holdsTopic.test(it.name())).toList();
  }

  private List<GroupInfo> groups(ClusterMetadata metadata) {
    return metadata.groups().stream()
        .filter(group -> holds(metadata.topic(group.topic()), group))
        .toList();
  }

  private boolean holds(Optional<TopicInfo> topic, GroupInfo group) {
    return topic
        .filter(it -> holdsTopic.test(it.name()) || holdsGroup.test(it.name(), group.name()))
        .isPresent();
  }
}
