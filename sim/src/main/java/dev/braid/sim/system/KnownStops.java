package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.node.Broker;
import dev.braid.log.Pledge;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Matches the logs that have stopped beside a destroyed node to the open bugs that explain it. It
 * watches which survivors have had time to pledge, and does not ask whether they did.
 */
public final class KnownStops {
  /** A seed that needed an operator has a mark of this and the bug's name. */
  public static final String MARK = "stopped by ";

  private static final long POLL_NANOS = 100 * MILLISECOND;
  private static final long TIME_TO_PLEDGE_NANOS = 3 * SECOND;

  /** A node's process, until it ends or is fenced. */
  private record Life(SimNode node, Broker broker, long timesFenced) {
    static Life of(SimNode node) {
      return new Life(node, node.broker(), node.timesFenced());
    }

    boolean goesOn() {
      return node.isRunning() && equals(of(node));
    }

    boolean hasKeptItsDisk() {
      return !node.isDestroyed() && node.timesFenced() == timesFenced;
    }
  }

  /** The two that run a log whose third voter is destroyed. */
  private record Pair(List<Life> lives, long since, long until) {}

  private final SimCluster cluster;
  private final Nemesis nemesis;
  private final Map<Integer, Pair> inSync = new TreeMap<>();

  /** By log, the last pair that was in sync for long enough, with no fault in force. */
  private final Map<Integer, Pair> pledged = new TreeMap<>();

  private boolean watching = true;
  private long healedAt;

  KnownStops(SimCluster cluster, Nemesis nemesis) {
    this.nemesis = nemesis;
    this.cluster = cluster;
    watch();
  }

  private void watch() {
    if (cluster.nodes().stream().anyMatch(SimNode::isDestroyed)) {
      Map<Integer, Pair> before = new TreeMap<>(inSync);
      inSync.clear();
      if (!nemesis.isAllHealed()) {
        // A fault may make a holder unfit, and its pledger is then released.
        pledged.values().removeIf(it -> it.lives.stream().allMatch(Life::goesOn));
      }
      for (SimNode node : running()) {
        replicasOn(node).stream()
            .filter(it -> it.role() == Role.LEADER)
            .forEach(it -> watch(node, it, before.get(it.log())));
      }
    }
    if (watching) {
      cluster.world().after(POLL_NANOS, this::watch);
    }
  }

  private void watch(SimNode leader, OfReplica log, Pair before) {
    List<Integer> voters =
        leader.broker().view().log(log.log()).map(LogInfo::voters).orElse(List.of()).stream()
            .map(it -> it.node())
            .toList();
    List<SimNode> left =
        cluster.nodes().stream()
            .filter(it -> voters.contains(it.id()) && !it.isDestroyed())
            .toList();
    if (voters.size() != 3 || left.size() != 2) {
      pledged.remove(log.log());
    } else if (nemesis.isAllHealed()
        && left.stream().allMatch(it -> it.isRunning() && log.inSync().contains(it.id()))) {
      List<Life> lives = left.stream().map(Life::of).toList();
      long now = cluster.world().now();
      long since = before != null && before.lives.equals(lives) ? before.since : now;
      Pair pair = new Pair(lives, since, now);
      inSync.put(log.log(), pair);
      if (now - since >= TIME_TO_PLEDGE_NANOS) {
        pledged.put(log.log(), pair);
      }
    }
  }

  /** The faults have healed, and every node that is left runs. */
  void onAllRunning() {
    healedAt = cluster.world().now();
  }

  void endWatch() {
    watching = false;
  }

  boolean isAnyStopped() {
    return !stopped().isEmpty();
  }

  /** The logs that nobody leads, and in which a replica waits for another. */
  private Set<Integer> stopped() {
    Set<Integer> logs = new TreeSet<>();
    for (SimNode node : running()) {
      replicasOn(node).stream()
          .filter(it -> isRejoining(it) || awaitsAHolder(it))
          .filter(it -> running().stream().noneMatch(other -> other.leads(it.log())))
          .forEach(it -> logs.add(it.log()));
    }
    return logs;
  }

  /**
   * Names the bugs; or none, unless they explain every stop. While the controller's log is stopped,
   * others may be waiting for that.
   */
  Set<String> match() {
    Set<Integer> logs = stopped();
    List<Optional<String>> bugs =
        (logs.contains(Ids.CONTROLLER_LOG) ? Set.of(Ids.CONTROLLER_LOG) : logs)
            .stream().map(this::bugOf).toList();
    return bugs.stream().allMatch(Optional::isPresent)
        ? new TreeSet<>(bugs.stream().map(Optional::orElseThrow).toList())
        : Set.of();
  }

  private Optional<String> bugOf(int log) {
    List<OfReplica> replicas =
        running().stream()
            .flatMap(node -> replicasOn(node).stream())
            .filter(it -> it.log() == log)
            .toList();
    Pair pair = pledged.get(log);
    if (replicas.stream().noneMatch(KnownStops::isRejoining)) {
      return Optional.of("controller-waits-for-a-holder").filter(_ -> log == Ids.CONTROLLER_LOG);
    } else if (pair == null
        || !pair.lives.stream().allMatch(Life::hasKeptItsDisk)
        || mayHaveLapsed(log, pair)) {
      return Optional.of("restart-before-a-pledge");
    }
    return Optional.of("two-restarts-beside-an-outage")
        .filter(_ -> pair.lives.stream().noneMatch(Life::goesOn));
  }

  private boolean mayHaveLapsed(int log, Pair pair) {
    return log == Ids.CONTROLLER_LOG
        && healedAt - pair.until > Pledge.LEASE_NANOS - TIME_TO_PLEDGE_NANOS;
  }

  private static boolean isRejoining(OfReplica replica) {
    return replica.role() == Role.WAITING || replica.role() == Role.CATCHING_UP;
  }

  static boolean awaitsAHolder(OfReplica replica) {
    return replica.detail().startsWith("cannot work with");
  }

  private List<SimNode> running() {
    return cluster.nodes().stream().filter(SimNode::isRunning).toList();
  }

  private static List<OfReplica> replicasOn(SimNode node) {
    return node.broker().report().replicas();
  }
}
