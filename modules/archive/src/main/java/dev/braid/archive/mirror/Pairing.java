package dev.braid.archive.mirror;

import dev.braid.archive.names.NameCarrier;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.CopyKind;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.wire.Problem;
import java.util.Optional;

/**
 * A topic, its standby, and the group that copies one to the other. The group's name has a hash of
 * the standby's ID, and the standby's name has a hash of the group's. So if either is replaced, the
 * other does not go on from where it was, which would leave a gap.
 *
 * @param standby it may have been promoted
 */
record Pairing(SiteTopic source, SiteTopic standby, GroupInfo copiers) {
  /** Makes them first, if need be. Any number of processes may do so at once. */
  static Pairing open(Admin from, Admin to, String name) {
    try {
      ClusterView source = from.cluster();
      ClusterView target = to.cluster();
      Optional<TopicInfo> standby = standbyIn(source, target, name);
      String unbound = TopicRole.STANDBY.nameOf(name, TopicRole.UNBOUND);
      if (standby.isEmpty() || standby.get().name().equals(unbound)) {
        TopicInfo topic = mirrorable(source, name);
        if (standby.isEmpty()) {
          Expired.requireNoneOwed(new SiteTopic(from, source, topic)); // Before anything is made.
          to.createTopic(unbound, topic.startingLanes(), topic.settings());
        }
        ClusterView view = to.cluster();
        view.topic(unbound).ifPresent(it -> bind(from, new SiteTopic(to, view, it)));
      }
    } catch (BraidException e) {
      if (e.code() != Problem.Code.ALREADY_EXISTS && e.code() != Problem.Code.UNKNOWN_TOPIC) {
        throw e;
      }
      return open(from, to, name); // Another process was a step ahead.
    }
    return find(from, to, name);
  }

  private static TopicInfo mirrorable(ClusterView source, String name) {
    TopicInfo topic =
        source
            .topic(name)
            .orElseThrow(
                () -> new IllegalArgumentException("the source has no topic '" + name + "'"));
    if (source.groups().stream().anyMatch(it -> it.hasDeadLettersIn(topic.id()))) {
      throw new IllegalArgumentException(
          name + " holds dead letters, which need no mirror: mirror their group's topic");
    } else if (topic.partitioning().isPresent()) {
      throw new IllegalArgumentException(
          name + " is a partitioned copy: mirror its source, and partition that after a switch");
    }
    return topic;
  }

  /** Once the group holds retention, what had expired before is marked as copied. */
  private static void bind(Admin from, SiteTopic standby) {
    String name = standby.topic().ownName();
    from.ensureCopiers(name, groupOf(standby));
    ClusterView view = from.cluster();
    SiteTopic source = new SiteTopic(from, view, mirrorable(view, name));
    Expired.requireNoneOwed(source);
    GroupInfo group = source.group(groupOf(standby)).orElseThrow();
    new StandbyWriter(standby).passExpired(from, name);
    if (Expired.droppedMillis(source) > 0) { // No promotion may go without the rows before it.
      NameCarrier.read(from, source.topic().id(), 0).ifPresent(standby::tell);
    }
    standby.admin().setRole(standby.topic(), TopicRole.STANDBY, hash(view, group.id()));
  }

  static Pairing find(Admin from, Admin to, String name) {
    ClusterView target = to.cluster(); // First, since a standby is bound after its group is made.
    ClusterView source = from.cluster();
    SiteTopic standby =
        standbyIn(source, target, name)
            .map(it -> new SiteTopic(to, target, it))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the other site has no standby of '"
                            + name
                            + "': start 'braid mirror run'"));
    Pairing pairing =
        source.topics().stream()
            .filter(it -> it.ownName().equals(name))
            .map(it -> new SiteTopic(from, source, it))
            .flatMap(
                it ->
                    it
                        .group(groupOf(standby))
                        .map(group -> new Pairing(it, standby, group))
                        .stream())
            .filter(it -> it.isPromoted() || standby.name().equals(it.nameAs(TopicRole.STANDBY)))
            .findAny()
            .orElseThrow(() -> unpaired(standby));
    if (!pairing.isPromoted()) {
      requireNotOvertaken(pairing.copiers);
    }
    return pairing;
  }

  /** The source may have dropped what they had yet to copy, and no comparison would show it. */
  static void requireNotOvertaken(GroupInfo copiers) {
    if (copiers.isOvertaken()) {
      throw new IllegalStateException(
          "group "
              + copiers.name()
              + " has been over its limit, so the standby may lack messages that have expired:"
              + " delete both, and start 'braid mirror run' again");
    }
  }

  private static Optional<TopicInfo> standbyIn(
      ClusterView source, ClusterView target, String name) {
    if (source.clusterId() == target.clusterId()) {
      throw new IllegalArgumentException("both sites are one cluster");
    } else if (TopicRole.of(name) != TopicRole.PRIMARY) {
      throw new IllegalArgumentException("give the topic's own name: " + TopicRole.ownName(name));
    }
    return target.topics().stream()
        .filter(it -> it.ownName().equals(name) && it.role() != TopicRole.FENCED)
        .findAny();
  }

  static IllegalStateException unpaired(SiteTopic standby) {
    return new IllegalStateException(
        standby.topic().role() == TopicRole.PRIMARY
            ? "the other site has a topic "
                + standby.name()
                + " that takes writes. If that is the old one, run 'braid mirror fence' there"
            : standby.name()
                + " is the standby of another topic, or its mirror's group has been sought or"
                + " deleted. What it has is intact. To mirror this topic, delete it first");
  }

  private static String groupOf(SiteTopic standby) {
    return CopyKind.MIRROR.groupOf(hash(standby.view(), standby.topic().id()));
  }

  /** Never {@link TopicRole#UNBOUND}. */
  private static int hash(ClusterView cluster, int id) {
    byte[] both = new ByteWriter().int64(cluster.clusterId()).int32(id).finish();
    return new ByteReader(Identities.sha256().digest(both)).int32() | 1;
  }

  boolean isPromoted() {
    return standby.topic().role() == TopicRole.PRIMARY;
  }

  private int tag() {
    return hash(source.view(), copiers.id());
  }

  private String nameAs(TopicRole role) {
    return role.nameOf(source.name(), tag());
  }

  /** If so, another standby may have been promoted. */
  boolean isFencedByAnother() {
    return source.topic().role() == TopicRole.FENCED
        && !source.name().equals(nameAs(TopicRole.FENCED));
  }

  /** Returns once none of the source's logs takes a write. */
  void fenceSource() {
    source.admin().setRole(source.topic(), TopicRole.FENCED, tag());
  }
}
