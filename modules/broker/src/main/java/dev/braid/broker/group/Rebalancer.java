package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Evens out the load of a group's workers, by moving one log's slices among them.
 *
 * <p>Every leader does this at once, from the statuses of workers. So each acts at random moments,
 * makes only its share of the moves, and picks a target by the power of two choices. If all picked
 * the least busy worker, they would overload it before any heard of the others' choice.
 */
final class Rebalancer {
  private static final long PERIOD_NANOS = 100 * Clock.MILLISECOND;

  /** A difference in load that is worth a move. */
  private static final double MARGIN = 0.15;

  /** A worker above this load sheds slices to any that stays lighter by the margin. */
  private static final double STRAINED = Balancer.LIGHT + MARGIN;

  /**
   * Queueing delay grows steeply above this load. Such a worker sheds to any that stays below it,
   * and sheds half a slice if no whole one fits.
   */
  private static final double FULL = 0.78;

  /** In one round, all the logs together make one move for this many workers. */
  private static final int WORKERS_PER_MOVE = 4;

  /** How many idle lanes one round looks at, which bounds its cost. */
  private static final int MAX_IDLE_LANES = 64;

  private final LeaderContext leader;
  private final Balancer balancer;
  private final Frontier frontier;
  private final Random random;
  private long nextRoundAt;

  Rebalancer(LeaderContext leader, Balancer balancer, Frontier frontier) {
    this.leader = leader;
    this.balancer = balancer;
    this.frontier = frontier;
    this.random = leader.node().host().random();
  }

  void tick() {
    if (leader.nanos() < nextRoundAt) {
      return;
    }
    nextRoundAt = leader.nanos() + PERIOD_NANOS + random.nextLong(PERIOD_NANOS);
    List<Grant> grants = movable();
    int moves = 0;
    for (Grant grant : grants) {
      moves += isAllowed(grant.sender(), moves) && moveWhole(grant) ? 1 : 0;
    }
    for (Grant grant : grants) {
      moves += isAllowed(grant.sender(), moves) && moveHalf(grant) ? 1 : 0;
    }
  }

  /** The slices of the most strained workers come first, and the rest in random order. */
  private List<Grant> movable() {
    List<Grant> grants =
        Stream.concat(frontier.busy().stream(), frontier.nextIdle(MAX_IDLE_LANES).stream())
            .filter(delivery -> !delivery.lane().isSealed() && !sharesReads(delivery))
            .flatMap(it -> it.senders().stream().map(sender -> new Grant(it, sender)))
            .filter(grant -> isMovable(grant.sender()))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(grants, random);
    grants.sort(Comparator.comparingDouble(it -> -Math.max(STRAINED, it.sender().member().load())));
    return grants;
  }

  private static boolean isMovable(SliceSender sender) {
    return !sender.hasStraggler() && sender.member() != null && sender.ageNanos() >= PERIOD_NANOS;
  }

  /** Workers that share a backlog on disk look idle while they wait for each other. */
  private static boolean sharesReads(LaneDelivery delivery) {
    return delivery.senders().size() > 1
        && delivery.senders().stream().anyMatch(SliceSender::needsDisk);
  }

  private boolean isAllowed(SliceSender sender, int moves) {
    int logs = leader.metadata().logs().size();
    return moves <= sender.subscription().members().live().size() / (WORKERS_PER_MOVE * logs)
        && sender.isActive()
        && sender.member() != null;
  }

  private boolean moveWhole(Grant grant) {
    SliceSender sender = grant.sender();
    Member from = sender.member();
    if (from.slicesAtLeast() < 2) {
      return false;
    }
    double load = balancer.loadOf(sender);
    Optional<Member> to = withLessLoad(sender, load).or(() -> withFewerSlices(grant, load));
    if (to.isPresent()) {
      from.expect(-load, -1, leader.nanos());
      to.get().expect(load, 1, leader.nanos());
      leader.mark("group.moved");
      grant.delivery().slices().move(sender, to.get().id());
    }
    return to.isPresent();
  }

  private boolean moveHalf(Grant grant) {
    SliceSender sender = grant.sender();
    double load = balancer.loadOf(sender);
    return sender.member().load() > FULL
        && load >= MARGIN
        && withLessLoad(sender, load / 2)
            .filter(to -> balancer.halve(grant.delivery(), sender, to))
            .isPresent();
  }

  /** A worker that should take this much load from the slice's. */
  private Optional<Member> withLessLoad(SliceSender sender, double load) {
    double from = sender.member().load();
    if (from <= STRAINED || load == 0) {
      return Optional.empty();
    }
    double limit = from > FULL ? Math.max(FULL, Math.min(1, from) - MARGIN) : from - MARGIN;
    List<Member> fit =
        sender.subscription().members().live().stream()
            .filter(member -> member.busy() + load < limit)
            .toList();
    return fit.isEmpty()
        ? Optional.empty()
        : random
            .ints(2, 0, fit.size())
            .mapToObj(fit::get)
            .min(Comparator.comparingDouble(Member::busy));
  }

  /**
   * A worker that should take the slice to even out their numbers. The leaders of the present
   * worker's other slices see the same excess, so each sheds only by chance. A backlog stays, since
   * it would only fill the other worker; so does a failing message, which is judged by the
   * successes beside it.
   */
  private Optional<Member> withFewerSlices(Grant grant, double load) {
    Member from = grant.sender().member();
    if (grant.sender().workNanos() >= PERIOD_NANOS || grant.delivery().isStuck()) {
      return Optional.empty();
    }
    return grant
        .delivery()
        .members()
        .lightestOfSample(leader.metadata().logs().size(), random)
        .filter(
            to ->
                random.nextInt(from.slicesAtLeast())
                    < (from.slicesAtLeast() - to.slicesAtMost()) / 2)
        .filter(to -> to.busy() < Math.min(Balancer.LIGHT, from.load() - load + MARGIN / 3));
  }
}
