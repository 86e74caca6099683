package dev.braid.broker.retention;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.Run;
import dev.braid.broker.lead.Arrears;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicSettings;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the groups that hold back retention for longer than their limits. A log only reports them.
 * It drops nothing until the controller has committed that the group is stopped, so no group ever
 * reads on past a gap.
 *
 * <p>A review counts only once a later entry has been committed, which shows that this node still
 * led, and so that the cursors which it saw were the latest.
 */
final class LaggingGroups {
  /**
   * How many more reviews must find what one has. They are a second apart, and none is made while
   * the log cannot commit; so after an outage, workers have the 5 s of a failover to catch up.
   */
  private static final int REVIEWS = 5;

  private final LeaderContext context;
  private final Expiry expiry;
  private final BiFunction<Lane, GroupInfo, Arrears> arrears;
  private final Waits waits = new Waits();

  /** What the last review found, and in how many reviews in a row. */
  private Map<Change, Integer> findings = Map.of();

  /** By group, in the log's uptime. Its limit counts from then. */
  private final Map<Integer, Long> excusedAt = new HashMap<>();

  private long reviewedAt;
  private long firstReviewUptime = Long.MAX_VALUE;

  LaggingGroups(
      LeaderContext context, Expiry expiry, BiFunction<Lane, GroupInfo, Arrears> arrears) {
    this.expiry = expiry;
    this.arrears = arrears;
    this.context = context;
  }

  void review() {
    if (!findings.isEmpty() && !isReviewConfirmed()) {
      return;
    }
    Map<Change, Integer> earlier = findings;
    reviewedAt = context.nanos();
    findings = new LinkedHashMap<>();
    long now = context.clock().now().uptimeMillis();
    waits.beginReview(now);
    firstReviewUptime = Math.min(firstReviewUptime, now);
    excusedAt
        .keySet()
        .retainAll(
            context.lanes().catalog().groups().stream()
                .map(GroupInfo::id)
                .collect(Collectors.toSet()));
    for (GroupInfo group : context.lanes().catalog().groups()) {
      if (isExcused(group)) {
        excusedAt.put(group.id(), now);
      } else if (group.hold().isLimited() && isOverLimit(group, now)) {
        Change finding =
            new Change.GroupOverLimit(
                context.log(),
                context.number(),
                settingsOf(group),
                new Change.GroupOvertaken(group.id(), group.hold().maxLagMillis()));
        findings.put(finding, earlier.getOrDefault(finding, 0) + 1);
        context.proposals().want();
      }
    }
  }

  /**
   * A standby's group is held back by what counts for nothing at its source, as a parked sub-key.
   */
  private boolean isExcused(GroupInfo group) {
    return context.lanes().catalog().isStandby(group.topic());
  }

  private boolean isReviewConfirmed() {
    return context.proposals().confirmedAt() >= reviewedAt;
  }

  Stream<Change> news() {
    return findings.keySet().stream()
        .filter(finding -> isReviewConfirmed() && findings.get(finding) > REVIEWS);
  }

  private TopicSettings settingsOf(GroupInfo group) {
    return context.lanes().catalog().topic(group.topic()).orElseThrow().settings();
  }

  /** Whether retention would drop a message that the group has left unread for too long. */
  private boolean isOverLimit(GroupInfo group, long uptime) {
    Lanes lanes = context.lanes();
    List<Lane> read = lanes.all().stream().filter(it -> it.cursor(group.id()) != null).toList();
    long now = read.stream().mapToLong(it -> it.agedUntil(uptime)).max().orElse(0);
    long owedBefore = now - group.hold().maxLagMillis();
    Map<Integer, Long> bytesFrom = new HashMap<>();
    boolean isOver = false;
    for (Lane lane : read) {
      Arrears owed = arrears.apply(lane, group);
      Optional<Run.Summary> run = lane.runOwedTo(group.id(), owed.offset());
      long storedAt =
          Math.min(owed.heldUptimeMillis(), run.map(Run.Summary::lastUptimeMillis).orElse(now));
      long dueAt = waits.discount(lane.id(), group.id(), owed.isWaiting(), storedAt);
      if (Math.max(
              lanes.beganUptimeMillis(group, firstReviewUptime),
              excusedAt.getOrDefault(group.id(), Long.MIN_VALUE))
          >= owedBefore) {
        continue;
      } else if (owed.cause() == Arrears.Cause.FAILING_REPLAY) {
        isOver |= expiry.isDoomed(lane) && lane.sealedUptimeMillis() < owedBefore;
      }
      if (run.isEmpty() || storedAt >= owedBefore) {
        continue;
      }
      long bytesSince =
          bytesFrom.computeIfAbsent(
              run.get().segment(),
              from -> read.stream().mapToLong(it -> it.index().bytesFrom(from)).sum());
      if (expiry.isDoomed(lane) || settingsOf(group).isExceededBy(now - storedAt, bytesSince)) {
        isOver |= dueAt < owedBefore && !owed.isWaiting();
        if (owed.cause() == Arrears.Cause.PARENTS) {
          expiry.clearParents(lane); // Their logs may be within the topic's size.
        }
      }
    }
    return isOver;
  }
}
