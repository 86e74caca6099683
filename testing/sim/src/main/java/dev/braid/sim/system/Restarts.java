package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.broker.node.Broker;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Recognises the open bug restart-beside-an-outage, and nothing else: a node has restarted, has had
 * no chance since to hear from all of a log's replicas, and waits for one that is out of its reach.
 * No pledge should have spared it that wait. It also recognises restart-without-a-controller.
 */
final class Restarts {
  static final String BUG = "restart-beside-an-outage";

  static final String WITHOUT_A_CONTROLLER = "restart-without-a-controller";

  static final long LOOK_NANOS = 100 * MILLISECOND;

  /** A replica that has had all the others in reach for this many looks must have rejoined. */
  private static final int LOOKS_TO_REJOIN = 20;

  private static final Pattern AWAITED = Pattern.compile("waits to hear from nodes \\[(.+)]");

  private final SimCluster cluster;
  private final Nemesis nemesis;
  private final SimNetwork network;
  private final DuePledges pledges;

  /** By node, its process at the last look. */
  private final Map<Integer, Broker> processes = new HashMap<>();

  /** By node, its replicas as its earlier processes left them. */
  private final Map<Integer, List<OfReplica>> earlier = new HashMap<>();

  /** A node that a twin has replaced runs on, outside the cluster's list. */
  private final Set<SimNode> seen = new LinkedHashSet<>();

  /** For each process that began with a restart, the nodes that it could hear at each look. */
  private final Map<Broker, List<Set<Integer>>> looks = new IdentityHashMap<>();

  /** For the same, at how many looks in a row the controller led within its reach, until enough. */
  private final Map<Broker, Integer> looksAtTheController = new IdentityHashMap<>();

  Restarts(SimCluster cluster, Nemesis nemesis) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.network = cluster.world().network();
    this.pledges = new DuePledges(cluster, nemesis);
    look();
  }

  private void look() {
    looks.keySet().retainAll(cluster.nodes().stream().map(SimNode::broker).toList());
    looksAtTheController.keySet().retainAll(looks.keySet());
    pledges.look();
    seen.addAll(cluster.nodes());
    for (SimNode node : cluster.nodes()) {
      Broker before = processes.put(node.id(), node.broker());
      if (before != null && before != node.broker()) {
        earlier
            .computeIfAbsent(node.id(), _ -> new ArrayList<>())
            .addAll(before.report().replicas());
      }
      if (node.hasRestarted()) {
        looks.computeIfAbsent(node.broker(), _ -> new ArrayList<>()).add(inReachOf(node));
      }
      if (hasYetToAskTheController(node)) {
        int inARow = looksAtTheController.getOrDefault(node.broker(), 0);
        looksAtTheController.put(node.broker(), reachesTheController(node) ? inARow + 1 : 0);
      }
    }
    cluster.world().after(LOOK_NANOS, this::look);
  }

  /** Whether the bug keeps this node's replica from taking part just now. */
  boolean holdsBack(SimNode node, int log) {
    Set<Integer> awaited = new HashSet<>();
    for (OfReplica replica : node.broker().report().replicas()) {
      Matcher names = AWAITED.matcher(replica.detail());
      if (replica.log() == log && names.find()) {
        Stream.of(names.group(1).split(", "))
            .map(Integer::valueOf)
            .filter(other -> mustWait(node, replica, other))
            .forEach(awaited::add);
      }
    }
    if (!node.hasRestarted() || inReachOf(node).containsAll(awaited)) {
      return false;
    }
    // A directory whose controller has stopped may not list a new replica that must be heard.
    node.broker().view().log(log).stream()
        .flatMap(info -> info.replicas().stream())
        .forEach(replica -> awaited.add(replica.node()));
    return !hasHadInReach(node, awaited);
  }

  /**
   * Most of the log's voters have restarted, and have had no chance since to ask the controller.
   * That is out of this node's reach, and on none of the log's nodes. A replica says that it waits.
   */
  boolean awaitsTheController(SimNode node, int log) {
    List<SimNode> voters = votersOf(node, log);
    return 2 * voters.stream().filter(this::hasYetToAskTheController).count() > voters.size()
        && Collections.disjoint(voters, votersOf(node, Ids.CONTROLLER_LOG))
        && !reachesTheController(node)
        && voters.stream()
            .filter(SimNode::isRunning)
            .flatMap(it -> it.broker().report().replicas().stream())
            .anyMatch(it -> it.log() == log && it.detail().endsWith("hear from the controller"));
  }

  private List<SimNode> votersOf(SimNode asked, int log) {
    return asked.broker().view().log(log).stream()
        .flatMap(it -> it.voters().stream())
        .flatMap(voter -> cluster.nodes().stream().filter(it -> it.id() == voter.node()))
        .toList();
  }

  private boolean hasYetToAskTheController(SimNode node) {
    return node.hasRestarted()
        && looksAtTheController.getOrDefault(node.broker(), 0) < LOOKS_TO_REJOIN;
  }

  private boolean reachesTheController(SimNode node) {
    Set<Integer> inReach = inReachOf(node);
    return cluster.nodes().stream()
        .anyMatch(it -> inReach.contains(it.id()) && it.leads(Ids.CONTROLLER_LOG));
  }

  /** One that has joined on a pledge may lack entries that only the pledger has. */
  private boolean mustWait(SimNode node, OfReplica replica, int awaited) {
    return switch (replica.role()) {
      case WAITING -> !pledges.shouldClear(node, replica.log());
      case CATCHING_UP ->
          cluster.nodes().stream().noneMatch(it -> it.leads(replica.log()))
              && hadMoreThanAllInReach(node, replica.log(), awaited);
      default -> false;
    };
  }

  /** By length alone. A longer log of an older term would fail a seed, and not excuse one. */
  private boolean hadMoreThanAllInReach(SimNode node, int log, int awaited) {
    Set<Integer> inReach = inReachOf(node);
    long its =
        Math.max(
            lastIndex(log, earlier.getOrDefault(awaited, List.of()).stream()),
            lastIndex(log, replicasOf(seen, Set.of(awaited))));
    return its > lastIndex(log, replicasOf(cluster.nodes(), inReach));
  }

  private static Stream<OfReplica> replicasOf(Collection<SimNode> nodes, Set<Integer> ids) {
    return nodes.stream()
        .filter(it -> ids.contains(it.id()))
        .flatMap(it -> it.broker().report().replicas().stream());
  }

  private static long lastIndex(int log, Stream<OfReplica> replicas) {
    return replicas.filter(it -> it.log() == log).mapToLong(OfReplica::lastIndex).max().orElse(0);
  }

  private boolean hasHadInReach(SimNode node, Set<Integer> replicas) {
    int inARow = 0;
    for (Set<Integer> inReach : looks.getOrDefault(node.broker(), List.of())) {
      inARow = inReach.containsAll(replicas) ? inARow + 1 : 0;
      if (inARow >= LOOKS_TO_REJOIN) {
        return true;
      }
    }
    return false;
  }

  private Set<Integer> inReachOf(SimNode node) {
    return cluster.nodes().stream()
        .filter(it -> it.isRunning() && !it.machine().isPaused())
        .filter(this::canTestify)
        .filter(it -> it == node || network.isClear(node.machine(), it.machine()))
        .filter(it -> it == node || network.isClear(it.machine(), node.machine()))
        .map(SimNode::id)
        .collect(Collectors.toSet());
  }

  /** A witness writes before it answers, and a new disk must be admitted by the controller. */
  private boolean canTestify(SimNode witness) {
    return nemesis.hasSoundDisk(witness.machine())
        || (!nemesis.hasSlowOrFullDisk(witness.machine())
            && cluster.nodes().stream().anyMatch(it -> it.leads(Ids.CONTROLLER_LOG)));
  }
}
