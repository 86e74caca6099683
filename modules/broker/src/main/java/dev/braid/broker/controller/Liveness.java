package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which nodes are alive, which logs have leaders, and how much of the metadata each node was sent,
 * as heard in one term of the controller. A node is up only while round trips to it succeed: one
 * that can dial but cannot be dialled sends heartbeats, and is of no use.
 */
final class Liveness {
  private static final Logger LOG = LoggerFactory.getLogger(Liveness.class);
  private static final long DOWN_NANOS = 2 * Clock.SECOND;
  private static final long LATE_NANOS = 500 * Clock.MILLISECOND;

  /** What a node's last heartbeat said. It is not worth a commit. */
  private static final class Heard {
    NodeInfo info;
    long incarnation;
    boolean answered;
    int newestFormat;
    long firstHeardAt;
    long heardAt;
    long version = -1;

    /** The version that it said it had. */
    long followed;
  }

  private final ClusterMetadata metadata;
  private final long since;
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private final Map<Integer, Long> roundTripAt = new HashMap<>();
  private final Map<Integer, Long> ledAt = new HashMap<>();
  private long coldUntil = Long.MIN_VALUE;

  Liveness(ClusterMetadata metadata, long now) {
    this.metadata = metadata;
    this.since = now;
  }

  /**
   * Takes the node to be up to date from now on. False for a disk that has been replaced, and for a
   * second node with a live one's ID.
   */
  boolean hear(PeerMessage.Heartbeat heartbeat, long now) {
    NodeInfo node = heartbeat.node();
    long incarnation = heartbeat.incarnation();
    if (incarnation < metadata.incarnationOf(node.id())
        || (isAliveElsewhere(node, incarnation, now) && !displacesACopy(heartbeat))) {
      return false;
    }
    Heard last = heard.computeIfAbsent(node.id(), id -> new Heard());
    last.firstHeardAt = last.info != null && isAlive(last, now) ? last.firstHeardAt : now;
    last.info = node;
    last.incarnation = incarnation;
    last.answered = heartbeat.answered();
    last.newestFormat = heartbeat.newestFormat();
    last.heardAt = now;
    last.followed = heartbeat.version();
    last.version = metadata.version();
    return true;
  }

  /** Of two copies of one disk, the node is the one that the answers reach. */
  private boolean displacesACopy(PeerMessage.Heartbeat heartbeat) {
    Heard last = heard.get(heartbeat.node().id());
    return last != null
        && last.incarnation == heartbeat.incarnation()
        && !last.answered
        && heartbeat.answered();
  }

  private boolean isAliveElsewhere(NodeInfo node, long incarnation, long now) {
    Heard last = heard.get(node.id());
    if (last != null) {
      return !last.info.address().equals(node.address()) && isAlive(last, now);
    }
    // Early in a term, the admitted disk may simply not have been heard yet.
    return incarnation != metadata.incarnationOf(node.id())
        && metadata
            .node(node.id())
            .filter(it -> it.up() && now - since < DOWN_NANOS)
            .filter(it -> !it.info().address().equals(node.address()))
            .isPresent();
  }

  /**
   * The nodes that have come up, moved or changed their disks, and then those that have gone down.
   */
  List<Change> changes(long now) {
    List<Change> changes = new ArrayList<>();
    for (Heard last : heard.values()) {
      Optional<NodeStatus> known = metadata.node(last.info.id());
      boolean draining =
          known.filter(NodeStatus::draining).isPresent()
              || metadata.isRetired(last.info.id(), last.incarnation);
      if (isAlive(last, now) && last.incarnation > metadata.incarnationOf(last.info.id())) {
        known.ifPresent(
            it -> LOG.warn("node {} has another disk, and its last one is fenced", it.id()));
        changes.add(new Change.NodeAdmitted(last.info.id(), last.incarnation));
      }
      if (!hasRoundTrip(last, now)) {
        if (known.isEmpty() && isAlive(last, now) && now - last.firstHeardAt >= DOWN_NANOS) {
          LOG.warn(
              "node {} sends heartbeats, but does not answer at {}",
              last.info.id(),
              last.info.address());
          changes.add(new Change.NodeChanged(new NodeStatus(last.info, false, draining)));
        }
      } else if (last.followed < metadata.lastChanges().restarted()) {
        continue; // It may yet take a lost history from another node, and so has not run in this
        // one.
      } else if (known.filter(it -> it.up() && it.info().equals(last.info)).isEmpty()) {
        LOG.info("node {} is up at {}", last.info.id(), last.info.address());
        coldUntil = now + NodeContext.COLD_NANOS;
        changes.add(new Change.NodeChanged(new NodeStatus(last.info, true, draining)));
      } else if (metadata.lastChanges().isUnseen(last.info.id())) {
        changes.add(new Change.NodeChanged(known.orElseThrow()));
      }
    }
    for (NodeStatus known : metadata.nodes()) {
      if (known.up() && silenceOf(known, now) >= DOWN_NANOS) {
        LOG.warn("node {} is down", known.id());
        changes.add(new Change.NodeChanged(new NodeStatus(known.info(), false, known.draining())));
      }
    }
    return changes;
  }

  /** Of a heartbeat that {@link #hear} has accepted. */
  void observe(PeerMessage.Heartbeat heartbeat, long now) {
    if (heartbeat.answered()) {
      roundTripAt.put(heartbeat.node().id(), now);
    }
    heartbeat.led().forEach(log -> ledAt.put(log, now));
  }

  /** Whether its heartbeats arrive, be it up or not. */
  boolean isHeard(int node, long now) {
    return heard.containsKey(node) && isAlive(heard.get(node), now);
  }

  /** The newest format of each node whose heartbeats arrive, be it listed or not. */
  Map<Integer, Integer> newestFormats(long now) {
    return heard.values().stream()
        .filter(it -> isAlive(it, now))
        .collect(Collectors.toMap(it -> it.info.id(), it -> it.newestFormat));
  }

  /** The nodes that hear the controller, and have missed no heartbeat, in ascending order. */
  List<Integer> punctual(long now) {
    return heard.values().stream()
        .filter(it -> it.answered && now - it.heardAt <= LATE_NANOS)
        .map(it -> it.info.id())
        .toList();
  }

  /** The logs whose leaders, if they have any, have not reported lately. */
  Set<Integer> leaderless(long now) {
    return metadata.logsOfLanes().stream()
        .map(LogInfo::id)
        .filter(log -> now - ledAt.getOrDefault(log, since) >= DOWN_NANOS)
        .collect(Collectors.toSet());
  }

  boolean isAnyCold(long now) {
    return now < coldUntil;
  }

  /** The nodes that have been down so long that they are not expected back. */
  Set<Integer> lost(long now, long afterNanos) {
    return metadata.nodes().stream()
        .filter(node -> !node.up() && silenceOf(node, now) >= Math.max(DOWN_NANOS, afterNanos))
        .map(NodeStatus::id)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The live nodes that are behind, by the version that they have. Each is taken to catch up. */
  Map<Long, List<Integer>> takeBehind(long now) {
    Map<Long, List<Integer>> behind = new TreeMap<>();
    for (Heard last : heard.values()) {
      if (last.version < metadata.version() && isAlive(last, now)) {
        behind.computeIfAbsent(last.version, _ -> new ArrayList<>()).add(last.info.id());
        last.version = metadata.version();
      }
    }
    return behind;
  }

  private static boolean isAlive(Heard last, long now) {
    return now - last.heardAt < DOWN_NANOS;
  }

  private boolean hasRoundTrip(Heard last, long now) {
    Long at = roundTripAt.get(last.info.id());
    return at != null && now - at < DOWN_NANOS;
  }

  long silenceOf(NodeStatus node, long now) {
    return now - roundTripAt.getOrDefault(node.id(), since);
  }
}
