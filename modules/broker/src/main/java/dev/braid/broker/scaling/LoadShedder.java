package dev.braid.broker.scaling;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.LaneMeters;
import dev.braid.broker.load.LogDelay;
import dev.braid.broker.seal.SealPlan;
import dev.braid.log.LeaderFitness;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Decides what an overloaded log sheds: its heaviest lanes, the large ones in pieces. Only a log
 * with under half of its delay takes any. So where all are equally busy, or equally slow, nothing
 * moves.
 */
final class LoadShedder {
  /** The backlog is in the producers, so the load may be several times what the log sees. */
  private static final int WAYS = 8;

  /** A lane with this share of the load could fill another broker, and is split. */
  private static final double LARGE_LANE = 0.25;

  /** Under this share of what one lane may take, a log is slow for some reason other than load. */
  private static final double LEAST_LOAD = 0.02;

  private static final int MAX_LANES = 64;

  private final LeaderContext leader;
  private final LaneMeters meters;
  private final SplitPolicy splits;
  private final MergePolicy merges;
  private final Supplier<List<PeerMessage.Load>> placementHints;
  private LeaderFitness fitness = LeaderFitness.GOOD;

  LoadShedder(
      LeaderContext leader,
      LaneMeters meters,
      SplitPolicy splits,
      MergePolicy merges,
      Supplier<List<PeerMessage.Load>> placementHints) {
    this.leader = leader;
    this.meters = meters;
    this.splits = splits;
    this.merges = merges;
    this.placementHints = placementHints;
  }

  void setStanding(LeaderFitness fitness) {
    this.fitness = fitness;
  }

  /** Chooses among these lanes, in a log that has this load, standing delay and latest delay. */
  List<SealPlan> of(List<Lane> lanes, double load, int standingMillis, int delayMillis) {
    Map<Integer, Double> targets = targets(load, standingMillis);
    if (!fitness.equals(LeaderFitness.GOOD)) {
      // The node is cold, or its network is faulty. Leadership transfer cures that with no seal.
      targets.values().removeIf(otherLoad -> !mayBeFull(load, otherLoad));
    }
    if (targets.isEmpty()) {
      return List.of();
    }
    // One that is behind keeps half of a fair share, since it must still refuse its backlog.
    double kept = load / 2 / (delayMillis > LogDelay.BEHIND_MILLIS ? targets.size() + 1 : 1);
    double left = load;
    List<SealPlan> plans = new ArrayList<>();
    for (Lane lane : heaviest(lanes)) {
      double rate = meters.messagesPerSecond(lane);
      String reason =
          Math.round(rate)
              + " messages a second, and its broker is not keeping up: sends take "
              + delayMillis
              + " ms";
      var quietest = Collections.min(targets.entrySet(), Map.Entry.comparingByValue());
      if (rate == 0 || left <= kept) {
        break;
      } else if (rate <= LARGE_LANE * load || !mayBeFull(load, quietest.getValue())) {
        plans.add(merges.lend(lane, quietest.getKey(), reason));
        targets.merge(quietest.getKey(), rate, Double::sum);
        left -= rate;
      } else if (splits.isAllowed(lane)) {
        int ways = Math.min((int) Math.ceil(WAYS * rate / load), targets.size() + 1);
        splits.inPieces(lane, ways, reason).ifPresent(plans::add);
        left -= rate;
      }
    }
    return plans;
  }

  /** Whether load could explain this log's delay, given that another copes with so much. */
  private boolean mayBeFull(double load, double otherLoad) {
    return otherLoad < load / 2 && load >= LEAST_LOAD * leader.tuning().laneMessagesPerSecond();
  }

  static boolean isQuicker(PeerMessage.Load other, int delayMillis) {
    return 2 * other.delayMillis() < delayMillis;
  }

  /**
   * The logs that may take lanes, with their loads. They are drawn at random, since other logs may
   * be shedding too; those short of headroom, or led by this one's followers, come last. An idle
   * log may be just as slow, so it is only a remedy for load.
   */
  Map<Integer, Double> targets(double load, int delayMillis) {
    List<PeerMessage.Load> logs = new ArrayList<>(placementHints.get());
    Collections.shuffle(logs, leader.node().host().random());
    Map<Integer, Double> targets = new TreeMap<>();
    logs.stream()
        .filter(log -> log.log() != leader.log() && log.headroom() > 0)
        .filter(log -> isQuicker(log, delayMillis))
        .filter(log -> log.delayMillis() > 0 || mayBeFull(load, log.messagesPerSecond()))
        .sorted(
            Comparator.<PeerMessage.Load>comparingDouble(log -> -Math.min(log.headroom(), load))
                .thenComparing(log -> isLedByAFollower(log.log())))
        .limit(WAYS)
        .forEach(log -> targets.put(log.log(), log.messagesPerSecond()));
    return targets;
  }

  private boolean isLedByAFollower(int log) {
    int node = leader.metadata().log(log).map(LogInfo::leader).orElse(Ids.NO_NODE);
    return leader.replica().voters().stream().anyMatch(voter -> voter.node() == node);
  }

  private List<Lane> heaviest(List<Lane> open) {
    return open.stream()
        .filter(merges::isAutomatic)
        .sorted(Comparator.comparingDouble(meters::messagesPerSecond).reversed())
        .limit(MAX_LANES)
        .toList();
  }
}
