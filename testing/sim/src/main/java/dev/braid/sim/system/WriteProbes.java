package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/**
 * Promise 5: producers, direct and through relays, whose writes are timed. The fault of one node or
 * link excuses nothing. Under any other, a write must be saved within 5 s, at the first attempt or
 * a later one, if its logs have a majority all that time. Where faults overlap, each that strikes
 * or heals may cause a failover of its own, so the writes that count are those after the last. The
 * last writes have none after them, so an excuse only starts their 5 s again.
 */
final class WriteProbes {
  /** Its lanes are never sealed, so that each write depends on one log. */
  private static final String TOPIC = "probes";

  private static final long MOST_WAIT_NANOS = 5 * SECOND;
  private static final long GAP_NANOS = 100 * MILLISECOND;
  private static final int ORDERS = 100;

  private final SimCluster cluster;
  private final World world;
  private final Nemesis nemesis;
  private final Majorities majorities;

  /** The majorities that are left without the replicas that the known bug holds back. */
  private final Majorities rejoined;

  /** And without those that a bond holds back either. */
  private final Majorities released;

  /** And without those that have restarted together, and wait for the controller. */
  private final Majorities cleared;

  private final Dice dice;
  private final Set<String> marks = new TreeSet<>();
  private int unjudged;

  /** A producer, and which logs its write of a key needs. */
  private record Prober(SimProducer producer, BiPredicate<String, LogInfo> needs) {}

  WriteProbes(SimCluster cluster, Nemesis nemesis, Restarts restarts, Bonds bonds, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.nemesis = nemesis;
    this.majorities = new Majorities(cluster, nemesis, (_, _) -> false);
    this.rejoined = new Majorities(cluster, nemesis, restarts::holdsBack);
    BiPredicate<SimNode, Integer> held =
        (node, log) -> restarts.holdsBack(node, log) || bonds.holdsBack(node, log);
    this.released = new Majorities(cluster, nemesis, held);
    this.cleared = new Majorities(cluster, nemesis, held.or(restarts::awaitsTheController));
    this.dice = dice;
  }

  /** Runs the world until the producers have their maps. The last writes follow the last fault. */
  void sendFor(long nanos, long stretch) {
    List<Prober> probers = new ArrayList<>();
    // A seal can put a key of this topic in any log but the controller's.
    BiPredicate<String, LogInfo> anyLog = (_, log) -> log.id() != 0;
    probers.add(new Prober(cluster.producer(Orders.TOPIC), anyLog));
    SimProducer relayed =
        cluster.startProducer(Orders.TOPIC, ProducerOptions.DEFAULT.withDirectConnections(2));
    cluster.await("the producer has its map", relayed::isReady);
    probers.add(new Prober(relayed, anyLog));
    if (cluster.nodes().size() > 3) {
      probers.add(ofSingleLogs());
    }
    majorities.view(); // Every node may lose its directory before the first write.
    long end = world.now() + nanos;
    long gapNanos = stretch > 3 ? Math.min(SECOND, stretch * GAP_NANOS) : GAP_NANOS;
    for (Prober prober : probers) {
      Runnable probe = () -> new Probe(prober, false).begin();
      Runnable last = () -> new Probe(prober, true).begin();
      world.repeatUntil(end, gapNanos, dice, probe);
      world.after(
          nanos + GAP_NANOS,
          () -> world.repeatUntil(end + 2 * GAP_NANOS, GAP_NANOS / 10, dice, last));
    }
    unjudged++;
    world.after(nanos + 2 * GAP_NANOS, () -> unjudged--);
  }

  private Prober ofSingleLogs() {
    TopicSettings settings = TopicSettings.DEFAULT.withSplitting(false);
    cluster.admin().createTopic(TOPIC, cluster.nodes().size(), settings);
    List<LaneInfo> lanes = cluster.admin().openLanes(TOPIC);
    return new Prober(
        cluster.producer(TOPIC),
        (key, log) ->
            lanes.stream()
                .anyMatch(it -> it.log() == log.id() && it.range().overlaps(Range.ofKey(key))));
  }

  boolean isIdle() {
    return unjudged == 0;
  }

  /** The known bugs that made a write late. Each has a marked test of its own. */
  Set<String> marks() {
    return marks;
  }

  /** One write, which is looked at until it is saved or excused. */
  private final class Probe {
    private final Prober prober;
    private final boolean last;
    private final String key = Shoppers.anyMerchant(dice);
    private long beganAt = world.now();
    private Sent sent;
    private boolean excused;

    /** For how much of its wait a known bug had stopped one of its logs. */
    private long stoppedNanos;

    private String bug = Bonds.BUG;

    Probe(Prober prober, boolean last) {
      this.prober = prober;
      this.last = last;
    }

    void begin() {
      unjudged++;
      send();
      excused = !hasAll(majorities, logs());
      world.after(GAP_NANOS, this::look);
    }

    private void send() {
      sent = prober.producer.send(key, "probe" + dice.nextInt(ORDERS));
    }

    private void look() {
      if (sent.isSaved()) {
        unjudged--;
        return;
      }
      boolean strict = nemesis.isOneAtFaultSince(beganAt) && cluster.nodes().size() > 1;
      List<LogInfo> logs = logs();
      excused |= !hasAll(majorities, logs) || nemesis.hasAddedAFaultSince(beganAt);
      if (excused && !strict) {
        excuse();
        return;
      }
      if (!strict && !hasAll(released, logs)) {
        stoppedNanos += GAP_NANOS;
        bug = hasAll(rejoined, logs) ? bug : Restarts.BUG;
      } else if (!strict && !hasAll(cleared, logs)) {
        stoppedNanos += GAP_NANOS;
        bug = Restarts.WITHOUT_A_CONTROLLER;
      }
      long waited = world.now() - beganAt;
      cluster.require(
          Promise.BRIEF,
          waited - stoppedNanos < MOST_WAIT_NANOS,
          () -> prober.producer.machine() + " has waited 5 s for " + sent);
      if (waited >= MOST_WAIT_NANOS) {
        marks.add("known bug " + bug);
      }
      if (stoppedNanos >= MOST_WAIT_NANOS) {
        excuse(); // The stop may last until an operator comes.
        return;
      }
      if (!strict && sent.answer() != Sent.Answer.PENDING) {
        send();
      }
      world.after(GAP_NANOS, this::look);
    }

    /** Leaves the timing to later writes, if there are any. */
    private void excuse() {
      if (!last) {
        unjudged--;
        return;
      }
      beganAt = world.now();
      stoppedNanos = 0;
      excused = !hasAll(majorities, logs());
      world.after(GAP_NANOS, this::look);
    }

    private List<LogInfo> logs() {
      return majorities.view().logs().stream().filter(it -> prober.needs.test(key, it)).toList();
    }

    private boolean hasAll(Majorities left, List<LogInfo> logs) {
      return logs.stream().allMatch(log -> left.hasOneFor(prober.producer.machine(), log))
          && left.haveAWayBetween(logs);
    }
  }
}
