package dev.braid.broker.cluster;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Whoever asks for more topics, lanes or groups. A principal holds those that it created, and those
 * without an owner that the access rules would let it create. It may have eight ninths of what the
 * others leave, and no more than its quota.
 */
public final class Tenant {
  /**
   * The administrator of a whole cluster, or anyone in one without credentials. It has no share,
   * and what it creates has no owner.
   */
  public static final Tenant UNLIMITED = new Tenant("", Quota.NONE, _ -> true, (_, _) -> true);

  private final String principal;
  private final Quota quota;
  private final Predicate<String> mayCreateTopic;
  private final BiPredicate<String, String> mayJoin;

  /** The rights go by the name of a topic, and by those of a topic and a group. */
  public Tenant(
      String principal,
      Quota quota,
      Predicate<String> mayCreateTopic,
      BiPredicate<String, String> mayJoin) {
    this.principal = principal;
    this.quota = quota;
    this.mayCreateTopic = mayCreateTopic;
    this.mayJoin = mayJoin;
  }

  /** With no quota, and no rights to what others have created. */
  public static Tenant ownerOf(TopicInfo topic) {
    return topic.owner().isEmpty()
        ? UNLIMITED
        : new Tenant(topic.owner(), Quota.NONE, _ -> false, (_, _) -> false);
  }

  /** Empty for those that have no share. */
  public String principal() {
    return principal;
  }

  /** For a refusal. */
  public String note() {
    return this == UNLIMITED
        ? ""
        : " ("
            + noteOf(quota.lanes(), "lanes")
            + noteOf(quota.groups(), "groups")
            + "one principal may have 8/9 of what the others leave)";
  }

  private String noteOf(long limit, String resource) {
    return limit == Quota.UNLIMITED
        ? ""
        : principal + " has a quota of " + limit + " " + resource + "; ";
  }

  public long topicsLeft(ClusterMetadata metadata, long leftInCluster) {
    return left(topics(metadata).size(), leftInCluster, Quota.UNLIMITED);
  }

  public long groupsLeft(ClusterMetadata metadata, long leftInCluster) {
    return left(groups(metadata).size(), leftInCluster, quota.groups());
  }

  /** How many more lanes and cursors it may have. */
  public LaneCount room(ClusterMetadata metadata) {
    LaneCount inCluster = LaneCount.capacityOf(metadata).minus(LaneCount.allIn(metadata));
    long cursors =
        groups(metadata).stream().mapToLong(it -> metadata.lineage().count(it.topic())).sum();
    return new LaneCount(
        left(lanes(metadata), inCluster.lanes(), quota.lanes()),
        left(cursors, inCluster.cursors(), Quota.UNLIMITED));
  }

  /** A sale may split it past its quota of lanes, which must not then refuse it a group. */
  private long left(long held, long leftInCluster, long limit) {
    return this == UNLIMITED
        ? leftInCluster
        : Math.min((held + leftInCluster) * 8 / 9 - held, Math.max(0, limit - held));
  }

  /** Open or sealed. */
  public long lanes(ClusterMetadata metadata) {
    return topics(metadata).stream().mapToLong(it -> metadata.lineage().count(it.id())).sum();
  }

  private List<TopicInfo> topics(ClusterMetadata metadata) {
    return metadata.topics().stream().filter(this::holds).toList();
  }

  public List<GroupInfo> groups(ClusterMetadata metadata) {
    return metadata.groups().stream()
        .filter(group -> metadata.topic(group.topic()).filter(it -> holds(it, group)).isPresent())
        .toList();
  }

  public boolean holds(TopicInfo topic) {
    return topic.owner().isEmpty()
        ? mayCreateTopic.test(topic.name())
        : topic.owner().equals(principal);
  }

  private boolean holds(TopicInfo topic, GroupInfo group) {
    return group.owner().isEmpty()
        ? mayCreateTopic.test(topic.name()) || mayJoin.test(topic.name(), group.name())
        : group.owner().equals(principal);
  }
}
