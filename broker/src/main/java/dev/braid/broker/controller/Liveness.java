package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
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
 * Which nodes are alive, and how much of the directory each was sent, as heard in one term of the
 * controller.
 */
final class Liveness {
  private static final Logger LOG = LoggerFactory.getLogger(Liveness.class);
  private static final long DOWN_NANOS = 2 * Clock.SECOND;

  /** What is known of a node without being worth a commit. */
  private static final class Pulse {
    NodeInfo info;
    long heardAt;
    long version = -1;
  }

  private final Directory directory;
  private final long since;
  private final Map<Integer, Pulse> pulses = new TreeMap<>();
  private long coldUntil = Long.MIN_VALUE;

  Liveness(Directory directory, long now) {
    this.directory = directory;
    this.since = now;
  }

  /** Takes the node to be up to date from now on. False for a second node with the same ID. */
  boolean hear(NodeInfo node, long now) {
    Pulse pulse = pulses.computeIfAbsent(node.id(), id -> new Pulse());
    if (pulse.info != null && !pulse.info.address().equals(node.address()) && isAlive(pulse, now)) {
      return false;
    }
    pulse.info = node;
    pulse.heardAt = now;
    pulse.version = directory.version();
    return true;
  }

  /** The nodes that have come up or moved, and then those that have gone down. */
  List<Change> changes(long now) {
    List<Change> changes = new ArrayList<>();
    for (Pulse pulse : pulses.values()) {
      Optional<NodeStatus> known = directory.node(pulse.info.id());
      if (isAlive(pulse, now)
          && known.filter(it -> it.up() && it.info().equals(pulse.info)).isEmpty()) {
        LOG.info("node {} is up at {}", pulse.info.id(), pulse.info.address());
        coldUntil = now + NodeContext.COLD_NANOS;
        boolean draining = known.filter(NodeStatus::draining).isPresent();
        changes.add(new Change.NodeChanged(new NodeStatus(pulse.info, true, draining)));
      }
    }
    for (NodeStatus known : directory.nodes()) {
      if (known.up() && silenceOf(known, now) >= DOWN_NANOS) {
        LOG.warn("node {} is down", known.id());
        changes.add(new Change.NodeChanged(new NodeStatus(known.info(), false, known.draining())));
      }
    }
    return changes;
  }

  boolean isAnyCold(long now) {
    return now < coldUntil;
  }

  /** The nodes that have been down so long that they are not expected back. */
  Set<Integer> lost(long now, long afterNanos) {
    return directory.nodes().stream()
        .filter(node -> !node.up() && silenceOf(node, now) >= Math.max(DOWN_NANOS, afterNanos))
        .map(NodeStatus::id)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The live nodes that are behind, by the version that they have. Each is taken to catch up. */
  Map<Long, List<Integer>> takeBehind(long now) {
    Map<Long, List<Integer>> behind = new TreeMap<>();
    for (Pulse pulse : pulses.values()) {
      if (pulse.version < directory.version() && isAlive(pulse, now)) {
        behind.computeIfAbsent(pulse.version, _ -> new ArrayList<>()).add(pulse.info.id());
        pulse.version = directory.version();
      }
    }
    return behind;
  }

  private static boolean isAlive(Pulse pulse, long now) {
    return now - pulse.heardAt < DOWN_NANOS;
  }

  private long silenceOf(NodeStatus node, long now) {
    Pulse pulse = pulses.get(node.id());
    return now - (pulse == null ? since : pulse.heardAt);
  }
}
