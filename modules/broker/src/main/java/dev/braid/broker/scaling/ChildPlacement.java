package dev.braid.broker.scaling;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.group.DeliveryManager;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.LaneMeters;
import dev.braid.broker.seal.SealPlan;
import dev.braid.broker.seal.SealPlan.Urgency;
import dev.braid.broker.seal.SealPolicy;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Decides how long a seal waits for other logs, and which of them get its children. */
final class ChildPlacement implements SealPolicy {
  /** Enough for a log to be dialled, and to commit a reservation. */
  private static final long RESERVATION_NANOS = 30 * Clock.MILLISECOND;

  /** A seal times out after a reservation's time for each candidate, and for at least this many. */
  private static final int LEAST_TIMEOUT_FACTOR = 5;

  /** A wide split waits longer before it settles for half, since it has more to lose. */
  private static final int CANDIDATES_PER_WAIT = 8;

  /** A log that is behind reads its answers late, and its children must leave. */
  private static final long BEHIND_TIMEOUT_NANOS = 2 * Clock.SECOND;

  private final LeaderContext leader;
  private final LaneMeters meters;
  private final DeliveryManager deliveries;
  private final MergePolicy merges;
  private final MoveAdmission admission;
  private final Supplier<PeerMessage.Load> load;

  ChildPlacement(
      LeaderContext leader,
      LaneMeters meters,
      DeliveryManager deliveries,
      MergePolicy merges,
      MoveAdmission admission,
      Supplier<PeerMessage.Load> load) {
    this.leader = leader;
    this.meters = meters;
    this.deliveries = deliveries;
    this.merges = merges;
    this.admission = admission;
    this.load = load;
  }

  /** Only an urgent split settles for half: a key that lands on half the brokers stays there. */
  @Override
  public List<Quorum> quorums(SealPlan plan) {
    int candidates = plan.candidates().size();
    Quorum timeout =
        new Quorum(
            meters.delay().isBehind()
                ? BEHIND_TIMEOUT_NANOS
                : RESERVATION_NANOS * Math.max(LEAST_TIMEOUT_FACTOR, candidates),
            0);
    if (plan.kind() == Seal.Kind.MERGE) {
      return List.of(timeout);
    }
    int enough = plan.urgency() == Urgency.URGENT ? Math.ceilDiv(candidates, 2) : candidates;
    long patience = RESERVATION_NANOS * Math.max(1, candidates / CANDIDATES_PER_WAIT);
    return List.of(
        new Quorum(RESERVATION_NANOS, Math.min(candidates, plan.leaving())),
        new Quorum(patience, Math.min(enough, plan.leaving())),
        timeout);
  }

  @Override
  public List<Placement> place(SealPlan plan, Collection<PeerMessage.Reserved> reservations) {
    return plan.kind() == Seal.Kind.MERGE
        ? placeMerged(plan, reservations)
        : placeByLoad(plan, reservations);
  }

  /** Aborts if traffic has returned to the parents since the merge was planned. */
  private List<Placement> placeMerged(SealPlan plan, Collection<PeerMessage.Reserved> votes) {
    double heat =
        heatNow(plan.parents()) + votes.stream().mapToDouble(PeerMessage.Reserved::heat).sum();
    if (plan.urgency() == Urgency.IF_QUIET && heat > MergePolicy.MERGED) {
      return List.of();
    }
    SealPlan.Piece piece = plan.pieces().getFirst();
    return List.of(
        new Placement(
            piece.stays() ? leader.log() : plan.candidates().getFirst(),
            plan.parents().isEmpty()
                ? List.of()
                : deliveries.sameReaders(plan.parents(), piece.range())));
  }

  /** Each child that leaves goes to the log with the least load so far. */
  private List<Placement> placeByLoad(
      SealPlan plan, Collection<PeerMessage.Reserved> reservations) {
    boolean shedding = plan.urgency() == Urgency.IF_QUICKER;
    int delayMillis = meters.delay().standingMillisOf(plan.topic());
    List<PeerMessage.Load> logs =
        reservations.stream()
            .map(PeerMessage.Reserved::load)
            .filter(other -> !shedding || LoadShedder.isQuicker(other, delayMillis))
            .collect(Collectors.toCollection(ArrayList::new));
    if ((shedding || plan.urgency() == Urgency.IF_ROOM) && logs.isEmpty()) {
      return List.of();
    } else if (plan.kind() != Seal.Kind.MOVE) {
      logs.add(
          new PeerMessage.Load(
              leader.log(), loadThatStays(plan), admission.capacity(), delayMillis));
    }
    Map<Integer, Double> loads = loadsOfUsable(logs);
    List<Placement> placements = new ArrayList<>();
    for (SealPlan.Piece piece : plan.pieces()) {
      int log =
          piece.stays()
              ? leader.log()
              : Collections.min(loads.entrySet(), Map.Entry.comparingByValue()).getKey();
      if (!piece.stays()) {
        loads.merge(log, piece.messagesPerSecond() + 1, Double::sum);
      }
      placements.add(new Placement(log, readersOf(plan, piece)));
    }
    return placements;
  }

  /**
   * Leaves out up to a fifth of the logs, with under half the median capacity, which look quiet
   * only because they have shed their lanes. Otherwise the estimates are too rough to place by: one
   * cold start lowers most of them tenfold, and the few other logs would get every child.
   */
  static Map<Integer, Double> loadsOfUsable(List<PeerMessage.Load> logs) {
    List<PeerMessage.Load> weakestFirst =
        logs.stream().sorted(Comparator.comparingDouble(PeerMessage.Load::capacity)).toList();
    Map<Integer, Double> loads = new TreeMap<>();
    for (int i = 0; i < logs.size(); i++) {
      PeerMessage.Load log = weakestFirst.get(i);
      if (i >= Math.ceilDiv(logs.size(), 5)
          || log.capacity() >= weakestFirst.get(logs.size() / 2).capacity() / 2) {
        loads.put(log.log(), log.messagesPerSecond());
      }
    }
    return loads;
  }

  private double loadThatStays(SealPlan plan) {
    return load().messagesPerSecond()
        - plan.parents().stream().mapToDouble(meters::messagesPerSecond).sum()
        + plan.pieces().stream()
            .filter(SealPlan.Piece::stays)
            .mapToDouble(SealPlan.Piece::messagesPerSecond)
            .sum();
  }

  private List<Command.Reader> readersOf(SealPlan plan, SealPlan.Piece piece) {
    return piece.stays() || plan.kind() == Seal.Kind.MOVE
        ? deliveries.sameReaders(plan.parents(), piece.range())
        : deliveries.newReaders(
            plan.parents().getFirst(), piece.range(), piece.messagesPerSecond());
  }

  /** A split's children have nowhere else to go, so only a move or a merge can lack room. */
  @Override
  public boolean accepts(PeerMessage.Reserve reserve) {
    boolean optional = reserve.kind() != Seal.Kind.SPLIT && reserve.command().count() > 0;
    return reserve.command().freeze().stream().allMatch(merges::mayFreeze)
        && (!optional || admission.admit(reserve.messagesPerSecond()));
  }

  @Override
  public PeerMessage.Load load() {
    return load.get();
  }

  @Override
  public double heatNow(List<Lane> lanes) {
    return merges.heatNow(lanes);
  }
}
