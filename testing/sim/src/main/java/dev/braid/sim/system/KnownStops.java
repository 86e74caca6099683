package dev.braid.sim.system;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Matches the logs that have stopped beside a lost node or disk to the open bug that explains it.
 */
public final class KnownStops {
  /** A seed that needed an operator has a mark of this and the bug's name. */
  public static final String MARK = "stopped by ";

  static final String LOST_AT_FOUNDING = "disk-lost-at-founding";

  private final SimCluster cluster;
  private final Restarts restarts;
  private final Bonds bonds;

  KnownStops(SimCluster cluster, Restarts restarts, Bonds bonds) {
    this.bonds = bonds;
    this.restarts = restarts;
    this.cluster = cluster;
  }

  boolean isAnyStopped() {
    return !stopped().isEmpty();
  }

  /** Whether a stopped log waits for a bond's release, so that no other wait of its shows yet. */
  boolean isAnyBound() {
    return stopped().stream()
        .anyMatch(log -> running().stream().anyMatch(it -> bonds.holdsBack(it, log)));
  }

  /** The logs that nobody leads, and in which a replica waits for another. */
  private Set<Integer> stopped() {
    return running().stream()
        .flatMap(node -> node.broker().report().replicas().stream())
        .filter(it -> it.role() == Role.WAITING || it.role() == Role.CATCHING_UP)
        .map(OfReplica::log)
        .filter(log -> running().stream().noneMatch(node -> node.leads(log)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The nodes whose replicas the bug holds back; or none, unless it explains every stop. */
  List<SimNode> match() {
    Set<Integer> logs = stopped();
    if (logs.contains(Ids.CONTROLLER_LOG)) {
      // A log that has never had an election waits for the controller to found it afresh.
      logs.removeIf(log -> log != Ids.CONTROLLER_LOG && !hasHadAnElection(log));
      logs.removeIf(log -> log != Ids.CONTROLLER_LOG && isNewAndAwaitsTheController(log));
      logs.removeIf(log -> log != Ids.CONTROLLER_LOG && lacksAnUninformedFounder(log));
      logs.removeIf(
          log -> running().stream().anyMatch(it -> restarts.awaitsTheController(it, log)));
    } else if (running().stream().filter(it -> !isDraining(it)).count() < 3) {
      // The controller has nowhere to found one afresh, until the operator ends the drains.
      logs.removeIf(log -> !hasHadAnElection(log));
    }
    return logs.stream()
            .allMatch(
                log ->
                    running().stream()
                        .anyMatch(it -> restarts.holdsBack(it, log) || bonds.holdsBack(it, log)))
        ? running().stream()
            .filter(it -> logs.stream().anyMatch(log -> restarts.holdsBack(it, log)))
            .toList()
        : List.of();
  }

  /**
   * The open bug disk-lost-at-founding: two founders elected a leader, and one of them was
   * destroyed before the third had heard from it. Gives each such third; or none, unless that
   * explains every stop.
   */
  List<SimNode> matchFounders() {
    Set<Integer> logs = stopped();
    List<SimNode> founders =
        running().stream()
            .filter(node -> logs.stream().anyMatch(log -> awaitsADestroyedFounder(node, log)))
            .toList();
    logs.removeIf(log -> founders.stream().anyMatch(node -> awaitsADestroyedFounder(node, log)));
    return logs.isEmpty() ? founders : List.of();
  }

  private boolean awaitsADestroyedFounder(SimNode node, int log) {
    List<Integer> founders =
        node.broker().view().log(log).stream()
            .filter(it -> it.membersIndex() == 0 && it.term() > 0)
            .flatMap(it -> it.voters().stream())
            .map(ReplicaId::node)
            .toList();
    List<String> waits =
        cluster.nodes().stream()
            .filter(it -> it.isDestroyed() && founders.contains(it.id()))
            .map(it -> "restarted, and waits to hear from nodes [" + it.id() + "]")
            .toList();
    return founders.contains(node.id())
        && node.broker().report().replicas().stream()
            .anyMatch(it -> it.log() == log && it.term() == 0 && waits.contains(it.detail()));
  }

  /**
   * The open bug disk-lost-at-founding: one disk was lost, and a founder that has never had the
   * controller's log passes for a second.
   */
  static boolean isLateFounderTakenForLost(SimCluster cluster, Nemesis nemesis) {
    List<SimNode> lost =
        cluster.nodes().stream().filter(it -> !nemesis.hasSoundDisk(it.machine())).toList();
    return !lost.isEmpty()
        && cluster.nodes().stream()
            .filter(it -> it.isRunning() && nemesis.hasSoundDisk(it.machine()))
            .flatMap(node -> node.broker().report().replicas().stream())
            .filter(it -> it.log() == Ids.CONTROLLER_LOG && it.term() == 0)
            .map(OfReplica::detail)
            .anyMatch(
                it ->
                    it.contains("lost data too")
                        || lost.stream().anyMatch(node -> awaitsUnreadable(it, node)));
  }

  /** A disk that cannot be read says that it is lost only once two peers are intact. */
  private static boolean awaitsUnreadable(String detail, SimNode lost) {
    return detail.equals("lost data, and waits to hear from nodes [" + lost.id() + "]")
        && lost.isRunning()
        && lost.broker().report().replicas().stream()
            .anyMatch(it -> it.log() == Ids.CONTROLLER_LOG && it.detail().contains("cannot read"));
  }

  private static boolean isDraining(SimNode node) {
    return node.broker().view().nodes().stream()
        .anyMatch(it -> it.id() == node.id() && it.draining());
  }

  /** It formed after the controller stopped, which has therefore cleared none of its processes. */
  private boolean isNewAndAwaitsTheController(int log) {
    return running().stream()
            .flatMap(node -> node.broker().view().log(log).stream())
            .allMatch(it -> it.term() == 0)
        && running().stream()
            .flatMap(node -> node.broker().report().replicas().stream())
            .anyMatch(it -> it.log() == log && it.detail().endsWith("hear from the controller"));
  }

  private boolean hasHadAnElection(int log) {
    return running().stream()
        .flatMap(node -> node.broker().report().replicas().stream())
        .anyMatch(it -> it.log() == log && it.term() > 0);
  }

  /** No directory has kept the log, so only the controller can tell a founder to create it. */
  private boolean lacksAnUninformedFounder(int log) {
    long replicas =
        running().stream()
            .flatMap(node -> node.broker().report().replicas().stream())
            .filter(it -> it.log() == log)
            .count();
    return replicas < 3 && running().stream().allMatch(it -> it.broker().view().log(log).isEmpty());
  }

  private List<SimNode> running() {
    return cluster.nodes().stream().filter(SimNode::isRunning).toList();
  }
}
