package dev.braid.broker.group;

import dev.braid.broker.lead.Term;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Evens out the load of a group's workers, by moving one log's slices among them.
 *
 * <p>Every leader does this at once, from what workers say of themselves. So each acts at random
 * moments, makes only its share of the moves, and picks a target by the power of two choices. If
 * all picked the lightest worker, they would swamp it before any heard of the others' choice.
 */
final class Rebalancer {
  private static final long PERIOD_NANOS = 100 * Clock.MILLISECOND;

  /** A worker above this load sheds slices to any that stays clearly lighter. */
  private static final double STRAINED = 0.65;

  private static final double CLEARLY = 0.15;

  /**
   * Queueing delay grows steeply above this load. Such a worker sheds to any that stays below it,
   * and sheds half a slice if no whole one fits.
   */
  private static final double FULL = 0.78;

  private static final double LEAST_TO_HALVE = 0.15;

  /** In one round, all the logs together make one move for this many workers. */
  private static final int WORKERS_PER_MOVE = 4;

  private final Term term;
  private final Balancer balancer;
  private final Random random;
  private long nextRoundAt;

  Rebalancer(Term term, Balancer balancer) {
    this.term = term;
    this.balancer = balancer;
    this.random = term.node().host().random();
  }

  void tick(List<Feed> feeds) {
    if (term.nanos() < nextRoundAt || feeds.isEmpty()) {
      return;
    }
    nextRoundAt = term.nanos() + PERIOD_NANOS + random.nextLong(PERIOD_NANOS);
    List<Flow> flows = movable(feeds);
    int moves = 0;
    for (Flow flow : flows) {
      moves += isAllowed(flow, moves) && moveWhole(flow) ? 1 : 0;
    }
    for (Flow flow : flows) {
      moves += isAllowed(flow, moves) && moveHalf(flow) ? 1 : 0;
    }
  }

  /** Those of the most strained workers first. */
  private List<Flow> movable(List<Feed> feeds) {
    List<Flow> flows =
        feeds.stream()
            .filter(feed -> !feed.lane.isSealed() && !sharesReads(feed))
            .flatMap(feed -> feed.flows().stream())
            .filter(flow -> !flow.hasStraggler() && flow.member() != null)
            .filter(flow -> term.nanos() - flow.createdAt >= PERIOD_NANOS)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(flows, random);
    flows.sort(Comparator.comparingDouble(flow -> -Math.max(STRAINED, flow.member().load())));
    return flows;
  }

  /** Workers that share a backlog on disk look idle while they wait for each other. */
  private static boolean sharesReads(Feed feed) {
    return feed.flows().size() > 1 && feed.flows().stream().anyMatch(Flow::needsDisk);
  }

  private boolean isAllowed(Flow flow, int moves) {
    int logs = term.directory().logs().size();
    return moves <= flow.feed.team().live().size() / (WORKERS_PER_MOVE * logs)
        && flow.isActive()
        && flow.member() != null;
  }

  private boolean moveWhole(Flow flow) {
    Member from = flow.member();
    double load = balancer.loadOf(flow);
    if (from.slices() < 2) {
      return false;
    }
    Optional<Member> to = relief(flow, load).or(() -> withFewerSlices(flow, load));
    if (to.isPresent()) {
      from.promise(-load, -1, term.nanos());
      to.get().promise(load, 1, term.nanos());
      term.mark("group.moved");
      flow.feed.move(flow, to.get().id());
    }
    return to.isPresent();
  }

  private boolean moveHalf(Flow flow) {
    double load = balancer.loadOf(flow);
    if (flow.member().load() <= FULL || load < LEAST_TO_HALVE) {
      return false;
    }
    return relief(flow, load / 2).filter(to -> balancer.halve(flow, to)).isPresent();
  }

  /** A worker that should take this much load from the flow's. */
  private Optional<Member> relief(Flow flow, double load) {
    double from = flow.member().load();
    if (from <= STRAINED || load == 0) {
      return Optional.empty();
    }
    double limit = from > FULL ? Math.max(FULL, Math.min(1, from) - CLEARLY) : from - CLEARLY;
    List<Member> fit =
        flow.feed.team().live().stream().filter(it -> it.busy() + load < limit).toList();
    return fit.isEmpty()
        ? Optional.empty()
        : random
            .ints(2, 0, fit.size())
            .mapToObj(fit::get)
            .min(Comparator.comparingDouble(Member::busy));
  }

  /**
   * The leaders of its worker's other slices see the same excess, so each sheds only by chance. A
   * backlog would only fill the other worker, and {@link Failures} chooses where a failing message
   * goes.
   */
  private Optional<Member> withFewerSlices(Flow flow, double load) {
    Member from = flow.member();
    if (flow.workNanos() >= PERIOD_NANOS || flow.feed.isStuck()) {
      return Optional.empty();
    }
    return flow.feed
        .team()
        .light(term.directory().logs().size(), random)
        .filter(to -> random.nextInt(from.slices()) < (from.slices() - to.slices()) / 2)
        .filter(to -> to.busy() < Math.min(Balancer.IDLE, from.load() - load + CLEARLY / 3));
  }
}
