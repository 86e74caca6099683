package dev.braid.broker.controller;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gives a log that was added after the founding its share of the traffic, where its share of the
 * lanes has not. So it does for one that has given too much. Once a log has had its share it is
 * left alone for this term, so a load that wanders moves nothing.
 */
final class LoadShares {
  /** Loads are averaged over a round, in which a log gives or takes one lane at most. */
  private static final long ROUND_NANOS = 10 * Clock.SECOND;

  private static final int MOVES_PER_ROUND = 4;

  /** A log has its share at this part of the mean. */
  private static final double SHARE = 0.75;

  /** A lane must carry half of the two logs' difference, give or take this part of it. */
  private static final double TOLERANCE = 0.4;

  /** Below this mean, in messages a second, a round's counts are mostly chance. */
  private static final double LEAST_MEAN = 10;

  private final NodeContext node;
  private final Map<Integer, DoubleSummaryStatistics> loads = new TreeMap<>();
  private final Set<Integer> served = new HashSet<>();
  private final Set<Integer> gave = new HashSet<>();
  private long roundAt;

  LoadShares(NodeContext node) {
    this.node = node;
    restartRound();
  }

  void hear(PeerMessage.Load load) {
    loads
        .computeIfAbsent(load.log(), _ -> new DoubleSummaryStatistics())
        .accept(load.messagesPerSecond());
  }

  void restartRound() {
    loads.clear();
    roundAt = node.nanos() + ROUND_NANOS;
  }

  /** None until a round ends. */
  List<PeerMessage.Rehome> moves() {
    if (node.nanos() < roundAt) {
      return List.of();
    }
    double mean = loads.keySet().stream().mapToDouble(this::loadOf).average().orElse(0);
    List<PeerMessage.Rehome> moves = mean < LEAST_MEAN ? List.of() : moves(mean);
    restartRound();
    return moves;
  }

  /** Givers are drawn at random, since the busiest may have no lane that would help. */
  private List<PeerMessage.Rehome> moves(double mean) {
    List<Integer> logs = new ArrayList<>(loads.keySet());
    Collections.shuffle(logs, node.host().random());
    Iterator<Integer> givers = logs.stream().filter(log -> loadOf(log) > mean).iterator();
    List<PeerMessage.Rehome> moves = new ArrayList<>();
    for (int log : logs) {
      if (loadOf(log) >= SHARE * mean) {
        served.add(log);
      } else if (isOwed(log) && givers.hasNext() && moves.size() < MOVES_PER_ROUND) {
        int giver = givers.next();
        double gap = loadOf(giver) - loadOf(log);
        moves.add(new PeerMessage.Rehome(giver, log, gap / 2, TOLERANCE * gap, false));
      }
    }
    for (PeerMessage.Rehome move : moves) {
      if (gave.add(move.log())) { // Only once, or the debt could be passed on for ever.
        served.remove(move.log());
      }
    }
    return moves;
  }

  private boolean isOwed(int log) {
    return (node.wasAdded(log) || gave.contains(log)) && !served.contains(log);
  }

  private double loadOf(int log) {
    return loads.get(log).getAverage();
  }
}
