package dev.braid.broker.group;

import dev.braid.broker.lane.ReadChunk;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which replicas read for one backlog. One that fails a read is avoided for a moment, since a stall
 * of any machine looks the same; a follower that then fails again is avoided for long.
 */
final class ReadSources {
  /** How much longer than the leader a follower may take over a read. */
  private static final long PATIENCE_NANOS = 250 * Clock.MILLISECOND;

  private static final long MOMENT_NANOS = 200 * Clock.MILLISECOND;
  private static final long LONG_NANOS = 5 * Clock.SECOND;

  private final LeaderContext leader;
  private final Map<Integer, Long> avoidedUntil = new HashMap<>();

  /** The followers whose last read failed. */
  private final Set<Integer> failing = new HashSet<>();

  private long ownReadNanos;

  ReadSources(LeaderContext leader) {
    this.leader = leader;
  }

  /** The same for every scan, so that a later one finds the chunk in that node's page cache. */
  int choose(ReadChunk chunk, boolean followersToo) {
    List<Integer> nodes =
        Stream.concat(Stream.of(leader.node().id()), followersToo ? followers() : Stream.empty())
            .filter(node -> !isAvoided(node))
            .toList();
    return nodes.isEmpty() ? Ids.NO_NODE : nodes.get((int) (chunk.number() % nodes.size()));
  }

  void onSucceeded(int node, long askedAt) {
    failing.remove(node);
    ownReadNanos = isFollower(node) ? ownReadNanos : leader.nanos() - askedAt;
  }

  void onFailed(int node) {
    if (!isAvoided(node)) { // The reads that it had at one time count once.
      boolean again = isFollower(node) && !failing.add(node);
      avoid(node, again ? LONG_NANOS : MOMENT_NANOS);
    }
  }

  /** Whether a read is no longer worth waiting for. */
  boolean isOverdue(int node, long askedAt) {
    return isFollower(node)
        && (isAvoided(node) || leader.nanos() - askedAt > ownReadNanos + PATIENCE_NANOS);
  }

  /** Pages that were sent have not arrived, perhaps because a worker cannot hear a follower. */
  void onPagesLost() {
    followers().forEach(node -> avoid(node, LONG_NANOS));
  }

  private Stream<Integer> followers() {
    return leader.replica().keepingUp().stream().map(ReplicaId::node);
  }

  private boolean isFollower(int node) {
    return node != leader.node().id();
  }

  private void avoid(int node, long nanos) {
    avoidedUntil.put(node, leader.nanos() + nanos);
  }

  private boolean isAvoided(int node) {
    return leader.nanos() < avoidedUntil.getOrDefault(node, Long.MIN_VALUE);
  }
}
