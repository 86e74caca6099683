package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LaneCount;
import dev.braid.broker.cluster.Tenant;
import dev.braid.broker.controller.Decisions.Decision;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Announcement;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides about one topic's announced keys. The topic only lists them: its logs do the seals. */
record AnnouncementDecisions(ClusterMetadata metadata, TopicInfo topic, long nowMillis) {
  /** Every map of the topic carries them. */
  private static final int MOST_KEYS = 32;

  Decision announce(Operation.SplitKey split, Tenant tenant) {
    var added = new Announcement(Range.ofKey(split.key()), split.ways(), split.untilMillis());
    List<Announcement> all = Stream.concat(othersThan(split.key()), Stream.of(added)).toList();
    if (topic.role() != TopicRole.PRIMARY || topic.isBeingRestored()) {
      return invalid("a key is split only in a topic that producers write at this site");
    } else if (split.ways() < 2 || split.ways() > Limits.SPLIT_WAYS) {
      return invalid("a key is split 2 to " + Limits.SPLIT_WAYS + " ways");
    } else if (split.untilMillis() <= nowMillis) {
      return invalid(
          "%s has passed: the cluster's time is %s"
              .formatted(
                  Instant.ofEpochMilli(split.untilMillis()), Instant.ofEpochMilli(nowMillis)));
    } else if (all.size() > MOST_KEYS) {
      return invalid("a topic has at most " + MOST_KEYS + " announced keys: release one");
    } else if (!tenant.room(metadata).fits(lanesYetToMake(all))) {
      return invalid(
          "the cluster has no room for more lanes"
              + tenant.note()
              + ": use fewer ways, release a key, or add nodes");
    }
    return set(all);
  }

  Decision release(Operation.ReleaseKey release) {
    List<Announcement> others = othersThan(release.key()).toList();
    return others.size() == inForce().count()
        ? invalid("that key is not announced in topic " + topic.name())
        : set(others);
  }

  /** The answer to give in place of success, while the key is not yet spread. */
  static Optional<Result> unmet(ClusterMetadata metadata, Operation.SplitKey split) {
    var wanted = new Announcement(Range.ofKey(split.key()), split.ways(), split.untilMillis());
    return metadata.topic(split.topic()).stream()
        .flatMap(topic -> metadata.lineage().openLanes(topic.id()).stream())
        .filter(lane -> !wanted.isMetBy(lane.range()))
        .findFirst()
        .map(
            lane ->
                Result.Failed.of(
                    Problem.Code.UNAVAILABLE,
                    "the key is announced, but lane " + lane.id() + " has yet to split"));
  }

  /** Each split may also make a lane on either side of its key. */
  private LaneCount lanesYetToMake(List<Announcement> all) {
    int lanes =
        metadata.lineage().openLanes(topic.id()).stream()
            .flatMap(
                lane ->
                    all.stream()
                        .filter(it -> !it.isMetBy(lane.range()))
                        .map(it -> it.partsIn(lane.range())))
            .mapToInt(parts -> parts.size() + 2)
            .sum();
    int groups = (int) metadata.groups().stream().filter(it -> it.topic() == topic.id()).count();
    return LaneCount.of(lanes, groups);
  }

  private Stream<Announcement> inForce() {
    return topic.announcements().stream().filter(it -> it.holds(Range.ALL, nowMillis));
  }

  private Stream<Announcement> othersThan(String key) {
    return inForce().filter(it -> !it.key().equals(Range.ofKey(key)));
  }

  private Decision set(List<Announcement> all) {
    return Decision.of(new Change.TopicChanged(topic.withAnnouncements(all), List.of()));
  }

  private static Decision invalid(String message) {
    return Decision.refuse(Problem.Code.INVALID, message);
  }
}
