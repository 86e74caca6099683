package dev.braid.broker.controller;

import static dev.braid.broker.cluster.Room.BRIM_PERCENT;
import static dev.braid.broker.cluster.Room.FULL_PERCENT;
import static dev.braid.broker.cluster.Room.GAIN_PERCENT;
import static dev.braid.broker.cluster.Room.ROOMY_PERCENT;

import dev.braid.broker.cluster.NodeUse;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Room;
import dev.braid.broker.load.LogDelay;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deals logs and lanes out by room: work leaves a full node for one that, with that work, is still
 * clearly emptier. So where all are as full, nothing moves. A hand-over comes first, since it seals
 * nothing. None of this is committed, and a new controller starts from the nodes' next heartbeats.
 */
final class Dealer {

  private static final Logger LOG = LoggerFactory.getLogger(Dealer.class);

  /** The share of a loop's time that goes where its logs go. The rest relays, follows or waits. */
  private static final double LEADING_SHARE = 0.25;

  /** While no node is this full, loads alone decide. */
  private static final int BUSY_PERCENT = 50;

  /** A log with fewer messages a second is not worth a move. */
  private static final int LEAST_LOAD = 100;

  /** Two heartbeats may be late. */
  private static final long SILENT_NANOS = 600 * Clock.MILLISECOND;

  private static final long FORGOTTEN_NANOS = 3_600 * Clock.SECOND;

  /** A node lends lanes once it has been full for this long, and more as long after. */
  private static final long LENDING_NANOS = Clock.SECOND;

  /** On a starved host any node is the fullest for a second, and a seal is not soon undone. */
  private static final int LASTING_GAP_PERCENT = 30;

  private record Loan(NodeRoom from, NodeRoom to, double percent, long at) {}

  private record HandOver(LogWork log, NodeRoom to, double takersPercent) {}

  private final Consumer<PeerMessage.Rehome> lender;
  private final Map<Integer, NodeRoom> heard = new TreeMap<>();

  /** Those that are available, and were heard just now. */
  private final Map<Integer, NodeRoom> nodes = new TreeMap<>();

  private final TreeMap<Integer, LogWork> logs = new TreeMap<>();
  private final List<Loan> loans = new ArrayList<>();

  /** What one more message a second adds to its leader's loop, in percent. */
  private double price;

  private long now;

  Dealer(Consumer<PeerMessage.Rehome> lender) {
    this.lender = lender;
  }

  void hear(int node, NodeUse use, List<PeerMessage.Load> loads, long at) {
    use.loop()
        .ifPresent(it -> heard.computeIfAbsent(node, _ -> new NodeRoom(node, at)).hear(it, at));
    for (PeerMessage.Load load : loads) {
      LogWork log = logs.get(load.log());
      if (log != null && log.info.leader() == node) {
        log.hear(load, at);
      }
    }
  }

  /** Begins the moves that are due, and says what the nodes should know. */
  Room deal(Collection<LogInfo> all, IntPredicate isAvailable, long at) {
    now = at;
    logs.keySet().retainAll(all.stream().map(LogInfo::id).collect(Collectors.toSet()));
    all.forEach(it -> logs.computeIfAbsent(it.id(), _ -> new LogWork(it)).follow(it, now));
    heard.values().removeIf(it -> now - it.heardAt > FORGOTTEN_NANOS);
    nodes.clear();
    heard.values().stream()
        .filter(it -> now - it.heardAt < SILENT_NANOS && isAvailable.test(it.id))
        .forEach(it -> nodes.put(it.id, it));
    estimate();
    relieveFullNodes();
    return room(isAvailable);
  }

  /**
   * A node's report trails its load, so the load that it lacks is added. It also stops at 100, as
   * all do after a failover. So a node is at least as much above the mean as it usually is.
   */
  private void estimate() {
    double rate = logs.values().stream().mapToDouble(it -> it.messagesPerSecond).sum();
    double busy = nodes.size() * mean(it -> it.loop.lately().fullPercent());
    price = rate < 1 ? 0 : LEADING_SHARE * busy / rate;
    double rise = mean(it -> withNoLogs(it.loop.lately()) - withNoLogs(it.loop.usually()));
    for (NodeRoom it : nodes.values()) {
      it.percent = Math.max(withNoLogs(it.loop.lately()), withNoLogs(it.loop.usually()) + rise);
    }
    for (LogWork log : logs.values()) {
      NodeRoom leader = nodes.get(log.leader(now));
      if (leader != null) {
        leader.percent += costOf(log);
      }
    }
    loans.removeIf(it -> now - it.at > LogWork.MOVING_NANOS);
    for (Loan loan : loans) {
      double unseen = loan.percent * (1 - (double) (now - loan.at) / LogWork.MOVING_NANOS);
      loan.from.percent -= unseen;
      loan.to.percent += unseen;
    }
    nodes.values().forEach(it -> it.relievedAt = it.percent < FULL_PERCENT ? now : it.relievedAt);
  }

  private double mean(ToDoubleFunction<NodeRoom> figure) {
    return nodes.values().stream().mapToDouble(figure).average().orElse(0);
  }

  private double withNoLogs(NodeUse.Average average) {
    return average.fullPercent() - price * average.messagesPerSecond();
  }

  private double costOf(LogWork log) {
    return price * log.messagesPerSecond;
  }

  /** The fullest go first, since they should have the best takers. */
  private void relieveFullNodes() {
    Map<Integer, List<LogWork>> byLeader = new HashMap<>();
    logs.values().stream()
        .filter(it -> it.messagesPerSecond >= LEAST_LOAD && !it.isMoving(now))
        .forEach(it -> byLeader.computeIfAbsent(it.info.leader(), _ -> new ArrayList<>()).add(it));
    List<NodeRoom> full =
        nodes.values().stream()
            .filter(it -> it.percent >= FULL_PERCENT && byLeader.containsKey(it.id))
            .sorted(Comparator.comparingDouble(it -> -it.percent))
            .toList();
    full.forEach(it -> handOver(it, byLeader.get(it.id)));
    List<LogWork> takers =
        logs.values().stream()
            .filter(it -> !it.isMoving(now) && nodes.containsKey(it.info.leader()))
            .filter(it -> leaderOf(it).with(0, now) <= BRIM_PERCENT - GAIN_PERCENT)
            .toList();
    full.stream()
        .filter(it -> now - it.relievedAt >= LENDING_NANOS)
        .forEach(it -> lendLanes(byLeader.get(it.id), takers));
  }

  private NodeRoom leaderOf(LogWork log) {
    return nodes.get(log.info.leader());
  }

  /** The fullest that a taker of this node's work may become. */
  private static double limitFor(NodeRoom from) {
    return Math.min(from.percent - GAIN_PERCENT, BRIM_PERCENT);
  }

  /** A voter that has not spoken since the election may be the leader that has just died. */
  private void handOver(NodeRoom from, List<LogWork> led) {
    led.stream()
        .filter(log -> log.mayBeDealt(now))
        .flatMap(
            log ->
                log.info.voters().stream()
                    .map(voter -> nodes.get(voter.node()))
                    .filter(to -> to != null && to.heardAt > log.ledSince)
                    .map(to -> new HandOver(log, to, to.with(costOf(log), now))))
        .filter(it -> it.takersPercent <= limitFor(from))
        .min(Comparator.comparingDouble(HandOver::takersPercent))
        .ifPresent(it -> begin(it.log, from, it.to));
  }

  private void begin(LogWork log, NodeRoom from, NodeRoom to) {
    LOG.info(
        "log {} is dealt from node {} to node {}, whose loops are {}% and {}% full",
        log.info.id(), from.id, to.id, Math.round(from.percent), Math.round(to.percent));
    log.dealTo(to.id, now);
    from.give(costOf(log), to, now);
  }

  /** A taker's delay may show a trouble that its loop does not, such as a slow disk. */
  private void lendLanes(List<LogWork> led, List<LogWork> takers) {
    LogWork giver = led.stream().max(Comparator.comparingDouble(this::costOf)).orElseThrow();
    takers.stream()
        .filter(it -> usualPercentOf(giver) - usualPercentOf(it) >= LASTING_GAP_PERCENT)
        .filter(it -> it.delayMillis <= Math.max(LogDelay.BEHIND_MILLIS, giver.delayMillis))
        .min(Comparator.comparingDouble(it -> leaderOf(it).with(0, now)))
        .ifPresent(taker -> lend(giver, taker));
  }

  private int usualPercentOf(LogWork log) {
    return leaderOf(log).loop.usually().fullPercent();
  }

  private void lend(LogWork giver, LogWork taker) {
    NodeRoom from = leaderOf(giver);
    NodeRoom to = leaderOf(taker);
    double most = limitFor(from) - to.with(0, now);
    if (most >= GAIN_PERCENT) {
      double asked = Math.min(most / 2, from.percent - ROOMY_PERCENT);
      lender.accept(
          new PeerMessage.Rehome(
              giver.info.id(), taker.info.id(), asked / price, (most - asked) / price, true));
      double lent = Math.min(asked, costOf(giver));
      loans.add(new Loan(from, to, lent, now));
      from.give(lent, to, now);
    }
  }

  private Room room(IntPredicate isAvailable) {
    boolean isShort = mean(it -> it.percent) > FULL_PERCENT;
    List<Room.Lead> leads =
        logs.values().stream()
            .filter(it -> it.isMoving(now) || staysAway(it, isShort, isAvailable))
            .map(it -> new Room.Lead(it.info.id(), it.leader(now)))
            .toList();
    if (price == 0 || nodes.values().stream().allMatch(it -> it.percent <= BUSY_PERCENT)) {
      return new Room(0, List.of(), false, leads);
    }
    List<Integer> steps = IntStream.rangeClosed(0, logs.lastKey()).mapToObj(this::stepsOf).toList();
    return new Room(Math.max(1, Math.round(100 / price)), steps, isShort, leads);
  }

  /** A leader that is silent counts as full. */
  private int stepsOf(int log) {
    NodeRoom leader = logs.containsKey(log) ? nodes.get(logs.get(log).leader(now)) : null;
    return Room.toSteps(leader == null ? 100 : leader.with(0, now));
  }

  /**
   * Whether its first replica, which would otherwise be given the lead back, has no room for it.
   */
  private boolean staysAway(LogWork log, boolean isShort, IntPredicate isAvailable) {
    int first = log.info.wanted().getFirst().node();
    NodeRoom home = nodes.get(first);
    return first != log.info.leader()
        && isAvailable.test(first)
        && isAvailable.test(log.info.leader())
        && (isShort || home == null || home.with(costOf(log), now) > ROOMY_PERCENT);
  }
}
