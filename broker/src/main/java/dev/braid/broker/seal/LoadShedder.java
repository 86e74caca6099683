package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Term;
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
 * Decides what a strained log sheds: its heaviest lanes, the large ones in pieces. Only a log that
 * is keeping up, with under half of its load, takes any. So where all are equally busy, or equally
 * slow, nothing moves.
 */
final class LoadShedder {
  /** The backlog is in the producers, so the load may be several times what the log sees. */
  private static final int WAYS = 8;

  /** A lane with this share of the load could fill another broker, and is split. */
  private static final double LARGE_LANE = 0.25;

  /** A log with less than this share of what one lane may take is slow for another reason. */
  private static final double LEAST_LOAD = 0.02;

  private static final int MAX_LANES = 64;
  private static final String REASON = " messages a second, and its broker is not keeping up";

  private final Term term;
  private final Meters meters;
  private final Splits splits;
  private final Merges merges;
  private final Supplier<List<PeerMessage.Load>> quietestLogs;

  LoadShedder(
      Term term,
      Meters meters,
      Splits splits,
      Merges merges,
      Supplier<List<PeerMessage.Load>> quietestLogs) {
    this.term = term;
    this.meters = meters;
    this.splits = splits;
    this.merges = merges;
    this.quietestLogs = quietestLogs;
  }

  List<Plan> of(List<Lane> open, double load) {
    Map<Integer, Double> takers = takers(load);
    if (takers.isEmpty() || load < LEAST_LOAD * term.tuning().laneMessagesPerSecond()) {
      return List.of();
    }
    List<Plan> plans = new ArrayList<>();
    // Half of a fair share, since it must still refuse all that was on its way to it.
    double kept = load / (takers.size() + 1) / 2;
    double left = load;
    for (Lane lane : heaviest(open)) {
      double rate = meters.messagesPerSecond(lane);
      String reason = Math.round(rate) + REASON;
      var quietest = Collections.min(takers.entrySet(), Map.Entry.comparingByValue());
      if (rate == 0 || left <= kept) {
        break;
      } else if (rate <= LARGE_LANE * load
          && quietest.getValue() + rate < Math.max(left, load / 2)) {
        plans.add(merges.lend(lane, quietest.getKey(), reason));
        takers.merge(quietest.getKey(), rate, Double::sum);
        left -= rate;
      } else if (rate > LARGE_LANE * load && splits.isAllowed(lane)) {
        int ways = Math.min((int) Math.ceil(WAYS * rate / load), takers.size() + 1);
        splits.inPieces(lane, ways, reason).ifPresent(plans::add);
        left -= rate;
      }
    }
    return plans;
  }

  /**
   * The logs that may take lanes, with their loads. They are drawn at random, since other logs may
   * be shedding too; those led by this one's followers come last.
   */
  Map<Integer, Double> takers(double load) {
    List<PeerMessage.Load> logs = new ArrayList<>(quietestLogs.get());
    Collections.shuffle(logs, term.node().host().random());
    Map<Integer, Double> takers = new TreeMap<>();
    logs.stream()
        .filter(log -> log.log() != term.log() && log.messagesPerSecond() < load / 2)
        .filter(log -> !log.resting())
        .sorted(Comparator.comparing(log -> isLedByAFollower(log.log())))
        .limit(WAYS)
        .forEach(log -> takers.put(log.log(), log.messagesPerSecond()));
    return takers;
  }

  private boolean isLedByAFollower(int log) {
    int leader = term.directory().log(log).map(LogInfo::leader).orElse(Ids.NO_NODE);
    return term.replica().voters().stream().anyMatch(voter -> voter.node() == leader);
  }

  private List<Lane> heaviest(List<Lane> open) {
    return open.stream()
        .filter(merges::isAutomatic)
        .sorted(Comparator.comparingDouble(meters::messagesPerSecond).reversed())
        .limit(MAX_LANES)
        .toList();
  }
}
