package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Request;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The workers of one group that report to this node. In a large cluster they are a random sample of
 * the group, and those that hold slices of this node's logs.
 */
public final class GroupMembers {
  private static final long REFRESH_NANOS = 50 * Clock.MILLISECOND;
  private static final double SPARE_BELOW = 0.5;
  private static final int EXTRA_LANES_PER_WORKER = 4;

  /** Well over the time that a worker takes to open a tunnel, or to join by another gateway. */
  private static final long ALONE_NANOS = 15 * Clock.SECOND;

  final Lateness lateness;
  final EarlierCalls earlierCalls;
  private final Clock clock;
  private final Map<Long, Member> members = new TreeMap<>();

  /** The same, for the lookups that each slice makes at each commit. */
  private final Long2ObjectHashMap<Member> byId = new Long2ObjectHashMap<>();

  private final RecentMinimum lastingCost = new RecentMinimum();
  private List<Member> live = List.of();
  private long costNanos;
  private final Map<Traffic, Integer> spareWorkers = new EnumMap<>(Traffic.class);
  private double size;
  private boolean anySucceeds;
  private long refreshAt;
  private long lastJoinAt = Long.MIN_VALUE;

  // The last worker that was heard at work, and the span of its statuses with no other's between.
  private long lastWorker;
  private long aloneFrom;
  private long aloneTo;

  GroupMembers(Clock clock, Lateness lateness) {
    this.lateness = lateness;
    this.earlierCalls = new EarlierCalls(lateness);
    this.clock = clock;
  }

  Member hear(Client client, Request.Status status, int nodes) {
    long now = clock.nanos();
    Member member = members.get(status.worker());
    double before = member == null ? 0 : availableWeightOf(member, now);
    lastJoinAt = member == null && status.taking() ? now : lastJoinAt;
    member = members.computeIfAbsent(status.worker(), id -> new Member(lateness));
    byId.put(status.worker(), member);
    member.hear(client, status, nodes, now);
    if (status.taking() || status.slices() > 0) {
      // A gap may be this node's own stall or cut, which hid the others too.
      boolean goesOn = status.worker() == lastWorker && now - aloneTo < 2 * Limits.LEASE_NANOS;
      aloneFrom = goesOn ? aloneFrom : now;
      aloneTo = now;
      lastWorker = status.worker();
    }
    refreshAt = before == availableWeightOf(member, now) ? refreshAt : 0;
    refresh(); // Even where no log is led, so that a new leader knows what has lasted.
    return member;
  }

  /** Whether it has been the only one at work for so long that no other is just out of reach. */
  boolean isAlone(long worker) {
    return worker == lastWorker && aloneTo - aloneFrom >= ALONE_NANOS;
  }

  private static double availableWeightOf(Member member, long now) {
    return member.isLive(now) ? member.weight() : 0;
  }

  /** How many live workers the whole group has, by the Horvitz-Thompson estimator. */
  int size() {
    refresh();
    return (int) Math.round(size);
  }

  /** The same, with one counted for itself alone; or 0 if that one is not {@link #live}. */
  double sizeSeenBy(Member member) {
    return isUsable(member, clock.nanos()) ? Math.max(0, size - member.weight()) + 1 : 0;
  }

  /** Null if it has not been heard from lately. */
  public Member member(long worker) {
    return byId.get(worker);
  }

  boolean isConnected(long worker) {
    Member member = member(worker);
    return member != null && member.isConnected(clock.nanos());
  }

  boolean isTaking(long worker) {
    return isConnected(worker) && member(worker).status().taking();
  }

  /** Whether a worker has gone, and another has joined since a time. */
  boolean hasReplaced(long worker, long since) {
    return !isConnected(worker) && lastJoinAt > since;
  }

  Collection<Member> members() {
    refresh();
    return members.values();
  }

  /** Those that this node may choose for a slice. */
  List<Member> live() {
    refresh();
    return live;
  }

  boolean isLive() {
    return !live().isEmpty();
  }

  /** Whether a worker that has not failed is still at work for an earlier group of this name. */
  boolean isAtWorkBefore(int group) {
    for (Member member : members()) {
      int oldest = member.status().oldestGroup();
      if (oldest != 0 && oldest < group && member.silentNanos() < Limits.LEASE_WAIT_NANOS) {
        return true;
      }
    }
    return false;
  }

  /** What a message costs its typical worker; 0 if none knows yet. */
  long costNanos() {
    refresh();
    return costNanos;
  }

  /** The cost to split lanes by. Workers that are cold, or whose machine stalls, soon recover. */
  long lastingCostNanos() {
    refresh();
    return lastingCost.value();
  }

  int spareWorkers(Traffic traffic) {
    refresh();
    return spareWorkers.get(traffic);
  }

  /**
   * Whether a topic that has this many lanes beyond its starting ones would be read faster with
   * more.
   */
  boolean couldRead(int spareWorkers, int extraLanes) {
    return spareWorkers > 0 && live().size() > 1 && extraLanes < EXTRA_LANES_PER_WORKER * size;
  }

  /** Whether so many extra lanes leave it less than half of those that it may split into. */
  boolean isShortOfLanes(int extraLanes) {
    return live().size() > 1 && 2 * extraLanes >= EXTRA_LANES_PER_WORKER * size;
  }

  /** The live worker with the least to do. The salt breaks ties differently for each chooser. */
  private Optional<Member> lightest(Traffic traffic, long salt, long shunned) {
    return live().stream()
        .min(
            Comparator.comparing((Member member) -> member.id() == shunned)
                .thenComparingDouble(member -> member.fullFor(traffic).burden())
                .thenComparingLong(
                    member -> (member.id() ^ salt) * 0x9E3779B97F4A7C15L * (salt | 1)));
  }

  /**
   * The lightest of a chooser's share of the live workers, drawn at random. If all went for the
   * lightest of all, they would swamp it before any heard of the others' choice.
   */
  Optional<Member> light(int choosers, Random random) {
    List<Member> all = live();
    return all.isEmpty()
        ? Optional.empty()
        : random
            .ints(2 + size() / choosers, 0, all.size())
            .mapToObj(all::get)
            .min(Comparator.comparingDouble(member -> member.fullFor(Traffic.SURGE).burden()));
  }

  /**
   * Chooses a worker for a load, the shunned one only if there is no other; or 0 if there is none.
   */
  long give(Traffic traffic, double load, long salt, long shunned) {
    Optional<Member> chosen = lightest(traffic, salt, shunned);
    chosen.ifPresent(member -> member.promise(traffic, load, 1, clock.nanos()));
    return chosen.map(Member::id).orElse(0L);
  }

  /**
   * A worker to try a failing message on, at random so that an outage does not herd every slice to
   * one; or 0 if there is no other.
   */
  long another(long worker, boolean evenBroken, Random random) {
    Collection<Member> all = evenBroken ? members() : live();
    List<Member> others =
        all.stream()
            .filter(member -> !evenBroken || member.isLive(clock.nanos()))
            .filter(member -> member.id() != worker)
            .toList();
    List<Member> succeeding = others.stream().filter(GroupMembers::isSucceeding).toList();
    List<Member> choice = succeeding.isEmpty() ? others : succeeding;
    return choice.isEmpty() ? 0 : choice.get(random.nextInt(choice.size())).id();
  }

  private static boolean isSucceeding(Member member) {
    return member.health() == HandlerHealth.SUCCEEDING;
  }

  /** A worker that fails everything is given no work, unless the fault may be everyone's. */
  private boolean isUsable(Member member, long now) {
    return member.isAvailable(now) && !(anySucceeds && member.health() == HandlerHealth.FAILING);
  }

  private void refresh() {
    long now = clock.nanos();
    if (now >= refreshAt) {
      refreshAt = now + REFRESH_NANOS;
      members.values().removeIf(member -> member.silentNanos() > 2 * Limits.LEASE_NANOS);
      if (byId.size() > members.size()) {
        byId.clear();
        byId.putAll(members);
      }
      anySucceeds =
          members.values().stream().anyMatch(it -> it.isAvailable(now) && isSucceeding(it));
      live = members.values().stream().filter(member -> isUsable(member, now)).toList();
      size = live.stream().mapToDouble(Member::weight).sum();
      for (Traffic traffic : Traffic.values()) {
        spareWorkers.put(
            traffic,
            (int)
                live.stream()
                    .filter(it -> it.fullFor(traffic).reportedBusy() < SPARE_BELOW)
                    .mapToDouble(Member::weight)
                    .sum());
      }
      long[] costs =
          live.stream()
              .mapToLong(member -> member.costNanos())
              .filter(cost -> cost > 0)
              .sorted()
              .toArray();
      costNanos = costs.length == 0 ? 0 : costs[(costs.length - 1) / 2];
      lastingCost.observe(costNanos, now);
    }
  }
}
