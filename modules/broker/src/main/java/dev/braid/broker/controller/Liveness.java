package dev.braid.broker.controller;

import static java.util.Objects.requireNonNull;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.MetadataChange;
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

  /** What a node's last heartbeat said. This is soft state, and is never committed. */
  private static final class Heard {
    @SuppressWarnings("NullAway.Init") // Set by the first heartbeat.
    NodeInfo info;

    long incarnation;
    long firstHeardAt;
    long heardAt;
    long version = -1;
    int newestFormat;
  }

  private final ClusterMetadata metadata;
  private long since;
  private long activeAt;
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private final Map<Integer, Long> roundTripAt = new HashMap<>();
  private final Map<Integer, Long> ledAt = new HashMap<>();
  private long coldUntil = Long.MIN_VALUE;

  Liveness(ClusterMetadata metadata, long now) {
    this.metadata = metadata;
    this.since = now;
    this.activeAt = now;
  }

  /**
   * Records a heartbeat, and assumes that the reply brings the node up to date. Returns false for a
   * disk that has been replaced, and for a second node with a live node's ID.
   */
  boolean recordHeartbeat(NodeInfo node, long incarnation, long now) {
    discountPause(now);
    if (incarnation < metadata.incarnationOf(node.id())
        || isAliveElsewhere(node, incarnation, now)) {
      return false;
    }
    Heard last = heard.computeIfAbsent(node.id(), id -> new Heard());
    last.firstHeardAt = last.info != null && isAlive(last, now) ? last.firstHeardAt : now;
    last.info = node;
    last.incarnation = incarnation;
    last.heardAt = now;
    last.version = metadata.version();
    return true;
  }

  /**
   * The controller hears its own node several times a second, so a long gap means that it was not
   * running. That time is no evidence against the other nodes.
   */
  private void discountPause(long now) {
    long gap = now - activeAt;
    activeAt = now;
    if (gap > DOWN_NANOS / 2) {
      LOG.warn("the controller did not run for {} ms", gap / Clock.MILLISECOND);
      since += gap;
      heard.values().forEach(last -> last.heardAt += gap);
      roundTripAt.replaceAll((_, at) -> at + gap);
      ledAt.replaceAll((_, at) -> at + gap);
    }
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
  List<MetadataChange> changes(long now) {
    discountPause(now);
    List<MetadataChange> changes = new ArrayList<>();
    for (Heard last : heard.values()) {
      Optional<NodeStatus> known = metadata.node(last.info.id());
      if (isAlive(last, now) && last.incarnation > metadata.incarnationOf(last.info.id())) {
        known.ifPresent(
            it -> LOG.warn("node {} has another disk, and its last one is fenced", it.id()));
        changes.add(new MetadataChange.NodeAdmitted(last.info.id(), last.incarnation));
      }
      if (!hasRoundTrip(last, now)) {
        if (known.isEmpty() && isAlive(last, now) && now - last.firstHeardAt >= DOWN_NANOS) {
          LOG.warn(
              "node {} sends heartbeats, but does not answer at {}",
              last.info.id(),
              last.info.address());
          changes.add(new MetadataChange.NodeChanged(new NodeStatus(last.info, false, false)));
        }
      } else if (known.filter(it -> it.up() && it.info().equals(last.info)).isEmpty()) {
        LOG.info("node {} is up at {}", last.info.id(), last.info.address());
        coldUntil = now + NodeContext.COLD_NANOS;
        boolean draining = known.filter(NodeStatus::draining).isPresent();
        changes.add(new MetadataChange.NodeChanged(new NodeStatus(last.info, true, draining)));
      }
    }
    for (NodeStatus known : metadata.nodes()) {
      if (known.up() && silenceOf(known, now) >= DOWN_NANOS) {
        LOG.warn("node {} is down", known.id());
        changes.add(
            new MetadataChange.NodeChanged(new NodeStatus(known.info(), false, known.draining())));
      }
    }
    return changes;
  }

  /** Records the details of a heartbeat that {@link #recordHeartbeat} has accepted. */
  void observe(PeerMessage.Heartbeat heartbeat, long now) {
    requireNonNull(heard.get(heartbeat.node().id())).newestFormat = heartbeat.newestFormat();
    if (heartbeat.answered()) {
      roundTripAt.put(heartbeat.node().id(), now);
    }
    heartbeat.loads().forEach(load -> ledAt.put(load.log(), now));
  }

  /** The nodes that are not known, at this moment, to run a release with that format. */
  List<Integer> lacking(int format, long now) {
    return metadata.nodes().stream()
        .map(NodeStatus::id)
        .filter(id -> !isHeard(id, now) || requireNonNull(heard.get(id)).newestFormat < format)
        .toList();
  }

  /** Whether the node's heartbeats arrive, even if it is marked down. */
  boolean isHeard(int node, long now) {
    return heard.containsKey(node) && isAlive(heard.get(node), now);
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

  /**
   * The live nodes that are behind, by the version that they have. Each is then assumed to be
   * current.
   */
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

  private long silenceOf(NodeStatus node, long now) {
    return now - roundTripAt.getOrDefault(node.id(), since);
  }
}
