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
  static final double FULL = 0.78;

  private static final double LEAST_TO_HALVE = 0.15;

  /** In one round, all the logs together make one move for this many workers. */
  private static final int WORKERS_PER_MOVE = 4;

  private record Movable(LaneDelivery delivery, SliceSender sender) {}

  private final LeaderContext context;
  private final Balancer balancer;
  private final Random random;
  private long nextRoundAt;

  Rebalancer(LeaderContext context, Balancer balancer) {
    this.context = context;
    this.balancer = balancer;
    this.random = context.node().host().random();
  }

  void tick(List<LaneDelivery> deliveries) {
    if (context.nanos() < nextRoundAt || deliveries.isEmpty()) {
      return;
    }
    nextRoundAt = context.nanos() + PERIOD_NANOS + random.nextLong(PERIOD_NANOS);
    List<Movable> slices = movable(deliveries);
    int moves = 0;
    for (Movable it : slices) {
      moves += isAllowed(it.sender, moves) && moveWhole(it.delivery, it.sender) ? 1 : 0;
    }
    for (Movable it : slices) {
      moves += isAllowed(it.sender, moves) && moveHalf(it.delivery, it.sender) ? 1 : 0;
    }
  }

  /** Those of the most strained workers first. */
  private List<Movable> movable(List<LaneDelivery> deliveries) {
    List<Movable> slices =
        deliveries.stream()
            .filter(delivery -> !delivery.lane.isSealed() && hasAChoice(delivery))
            .filter(delivery -> !sharesReads(delivery))
            .flatMap(delivery -> delivery.senders().stream().map(it -> new Movable(delivery, it)))
            .filter(it -> !it.sender.hasStraggler() && it.sender.member() != null)
            .filter(it -> context.nanos() - it.sender.createdAt >= PERIOD_NANOS)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(slices, random);
    slices.sort(Comparator.comparingDouble(it -> -Math.max(STRAINED, strainOn(it.sender))));
    return slices;
  }

  /** A lone worker may have every lane of a log, and there is nowhere to move one. */
  private static boolean hasAChoice(LaneDelivery delivery) {
    List<Member> live = delivery.members().live();
    return live.size() > 1
        || (live.size() == 1
            && delivery.senders().stream().anyMatch(it -> it.worker != live.getFirst().id()));
  }

  private static double strainOn(SliceSender sender) {
    return sender.member().fullFor(sender.traffic()).load();
  }

  /** Workers that share a backlog on disk look idle while they wait for each other. */
  private static boolean sharesReads(LaneDelivery delivery) {
    return delivery.senders().size() > 1
        && delivery.senders().stream().anyMatch(SliceSender::needsDisk);
  }

  private boolean isAllowed(SliceSender sender, int moves) {
    int logs = context.metadata().logs().size();
    return moves <= sender.groupLane.members().size() / (WORKERS_PER_MOVE * logs)
        && sender.isActive()
        && sender.member() != null;
  }

  private boolean moveWhole(LaneDelivery delivery, SliceSender sender) {
    Member from = sender.member();
    double load = balancer.loadOf(sender);
    if (from.fullFor(Traffic.SURGE).slices() < 2) {
      return false;
    }
    Optional<Member> to = relief(sender, load).or(() -> withFewerSlices(delivery, sender, load));
    if (to.isPresent()) {
      from.promise(sender.traffic(), -load, -1, context.nanos());
      to.get().promise(sender.traffic(), load, 1, context.nanos());
      context.mark("group.moved");
      delivery.move(sender, to.get().id());
    }
    return to.isPresent();
  }

  private boolean moveHalf(LaneDelivery delivery, SliceSender sender) {
    double load = balancer.loadOf(sender);
    if (strainOn(sender) <= FULL || load < LEAST_TO_HALVE) {
      return false;
    }
    return relief(sender, load / 2).filter(to -> balancer.halve(delivery, sender, to)).isPresent();
  }

  /** A worker that should take this much load from the sender's. */
  private Optional<Member> relief(SliceSender sender, double load) {
    Traffic traffic = sender.traffic();
    double from = strainOn(sender);
    if (from <= STRAINED || load == 0) {
      return Optional.empty();
    }
    double limit = from > FULL ? Math.max(FULL, Math.min(1, from) - CLEARLY) : from - CLEARLY;
    List<Member> fit =
        sender.groupLane.members().live().stream()
            .filter(it -> it.fullFor(traffic).busy() + load < limit)
            .toList();
    return fit.isEmpty()
        ? Optional.empty()
        : random
            .ints(2, 0, fit.size())
            .mapToObj(fit::get)
            .min(Comparator.comparingDouble(it -> it.fullFor(traffic).busy()));
  }

  /**
   * The leaders of its worker's other slices see the same excess, so each sheds only by chance. A
   * backlog would only fill the other worker, and {@link Failures} chooses where a failing message
   * goes.
   */
  private Optional<Member> withFewerSlices(LaneDelivery delivery, SliceSender sender, double load) {
    Traffic traffic = sender.traffic();
    WorkerLoad from = sender.member().fullFor(traffic);
    if (sender.workNanos() >= PERIOD_NANOS || delivery.isStuck()) {
      return Optional.empty();
    }
    return sender
        .groupLane
        .members()
        .light(context.metadata().logs().size(), random)
        .filter(
            to ->
                random.nextInt(Math.max(1, from.slices()))
                    < (from.slices() - to.fullFor(traffic).slices()) / 2)
        .filter(
            to ->
                to.fullFor(Traffic.SURGE).busy()
                    < Math.min(Balancer.IDLE, from.load() - load + CLEARLY / 3));
  }
}
