package dev.braid.broker.group;

import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.protocol.Limits;
import dev.braid.protocol.control.WindowedMin;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Request;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one group that report to this node. In a large cluster they are a random sample of
 * the group, and those that hold slices of this node's logs.
 */
final class GroupMembers {
  private static final long REFRESH_NANOS = 50 * Clock.MILLISECOND;
  private static final double SPARE_BELOW = 0.5;
  private static final int EXTRA_LANES_PER_WORKER = 4;

  private final Clock clock;
  private final Map<Long, Member> members = new TreeMap<>();
  private final WindowedMin lastingCost = WindowedMin.startingAtZero();
  private List<Member> live = List.of();
  private long costNanos;
  private int spareWorkers;

  /** How many live workers the whole group has, by estimate. */
  private double size;

  private long refreshAt;
  private boolean discarded;

  GroupMembers(Clock clock) {
    this.clock = clock;
  }

  void onStatus(ReplyTarget connection, Request.Status status) {
    long now = clock.nanos();
    double weightBefore = liveWeightOf(members.get(status.worker()), now);
    Member member = members.computeIfAbsent(status.worker(), id -> new Member());
    member.onStatus(connection, status, now);
    boolean firstCost = costNanos == 0 && member.costNanos() > 0 && member.isLive(now);
    refreshAt = weightBefore == liveWeightOf(member, now) && !firstCost ? refreshAt : 0;
    refresh(); // Even where no log is led, so that a new leader knows what has lasted.
  }

  /** A status that arrives out of order is ignored, so its worker may have been discarded. */
  private static double liveWeightOf(@Nullable Member member, long now) {
    return member != null && member.isLive(now) ? member.weight() : 0;
  }

  /** The estimated number of live workers, in which this one counts for itself alone. */
  int sizeSeenBy(long worker) {
    refresh();
    return (int) Math.round(Math.max(0, size - liveWeightOf(members.get(worker), clock.nanos())))
        + 1;
  }

  /** Returns whether it has no members, in which case it must not be used again. */
  boolean discardIfEmpty() {
    discarded = all().isEmpty();
    return discarded;
  }

  boolean isDiscarded() {
    return discarded;
  }

  /** Null if the worker has not been heard from lately. */
  Member member(long worker) {
    return members.get(worker);
  }

  Collection<Member> all() {
    refresh();
    return members.values();
  }

  /** Those that this node may give new slices. */
  List<Member> live() {
    refresh();
    return live;
  }

  boolean isLive() {
    return !live().isEmpty();
  }

  /** The lowest ID of a group of this name for which a worker that has not failed is at work. */
  OptionalInt oldestGroupAtWork() {
    return all().stream()
        .filter(member -> clock.nanos() - member.heardAt() < Limits.LEASE_WAIT_NANOS)
        .mapToInt(member -> member.status().oldestGroup())
        .filter(group -> group != 0)
        .min();
  }

  /** The time that the median worker takes for a message; 0 if none knows yet. */
  long costNanos() {
    refresh();
    return costNanos;
  }

  /** The cost to split lanes by. Workers that are cold, or whose machine stalls, soon recover. */
  long lastingCostNanos() {
    refresh();
    return lastingCost.value();
  }

  int spareWorkers() {
    refresh();
    return spareWorkers;
  }

  /**
   * Whether a topic that has this many lanes beyond its starting ones would be read faster with
   * more.
   */
  boolean couldRead(int extraLanes) {
    return spareWorkers() > 0 && size > 1 && extraLanes < EXTRA_LANES_PER_WORKER * size;
  }

  /** Whether so many extra lanes leave it less than half of those that it may split into. */
  boolean isShortOfLanes(int extraLanes) {
    refresh();
    return size > 1 && 2 * extraLanes >= EXTRA_LANES_PER_WORKER * size;
  }

  /** The live worker with the least to do. The salt breaks ties differently for each chooser. */
  private Optional<Member> lightest(long salt) {
    return live().stream()
        .min(
            Comparator.comparingDouble(Member::score)
                .thenComparingLong(
                    member -> (member.id() ^ salt) * 0x9E3779B97F4A7C15L * (salt | 1)));
  }

  /**
   * The lightest of a chooser's share of the live workers, drawn at random. If all went for the
   * lightest of all, they would overload it before any heard of the others' choice.
   */
  Optional<Member> lightestOfSample(int choosers, Random random) {
    List<Member> all = live();
    return all.isEmpty()
        ? Optional.empty()
        : random
            .ints(2 + all.size() / choosers, 0, all.size())
            .mapToObj(all::get)
            .min(Comparator.comparingDouble(Member::score));
  }

  /** Chooses a worker for a load, or 0 if there is none. */
  long assign(double load, long salt) {
    Optional<Member> chosen = lightest(salt);
    chosen.ifPresent(member -> member.expect(load, 1, clock.nanos()));
    return chosen.map(Member::id).orElse(0L);
  }

  /**
   * A worker to try a failing message on, at random so that an outage does not herd every slice to
   * one; or 0 if there is no other.
   */
  long another(long worker, Random random) {
    List<Member> others = live().stream().filter(member -> member.id() != worker).toList();
    List<Member> succeeding = others.stream().filter(GroupMembers::isSucceeding).toList();
    List<Member> choice = succeeding.isEmpty() ? others : succeeding;
    return choice.isEmpty() ? 0 : choice.get(random.nextInt(choice.size())).id();
  }

  private static boolean isSucceeding(Member member) {
    return member.health() == HandlerHealth.SUCCEEDING;
  }

  /** A worker that fails everything is given no work, unless the fault may be everyone's. */
  private static List<Member> withoutBroken(List<Member> members) {
    return members.stream().anyMatch(GroupMembers::isSucceeding)
        ? members.stream().filter(member -> member.health() != HandlerHealth.FAILING).toList()
        : members;
  }

  private void refresh() {
    long now = clock.nanos();
    if (now >= refreshAt && !members.isEmpty()) {
      refreshAt = now + REFRESH_NANOS;
      members.values().removeIf(member -> member.discardIfSilent(now));
      live =
          withoutBroken(
              members.values().stream().filter(member -> liveWeightOf(member, now) > 0).toList());
      size = live.stream().mapToDouble(Member::weight).sum();
      spareWorkers =
          (int)
              live.stream()
                  .filter(member -> member.busy() < SPARE_BELOW)
                  .mapToDouble(Member::weight)
                  .sum();
      long[] costs =
          live.stream().mapToLong(Member::costNanos).filter(cost -> cost > 0).sorted().toArray();
      costNanos = costs.length == 0 ? 0 : costs[(costs.length - 1) / 2];
      lastingCost.add(now, costNanos);
    }
  }
}
