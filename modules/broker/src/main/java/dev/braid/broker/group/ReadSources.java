package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.Stretch;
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
 * Which replicas read for one backlog. One that fails a read is shunned for a moment, since a stall
 * of any machine looks the same; a follower that then fails again is shunned for long.
 */
final class ReadSources {
  /** How much longer than the leader a follower may take over a read. */
  private static final long PATIENCE_NANOS = 250 * Clock.MILLISECOND;

  private static final long MOMENT_NANOS = 200 * Clock.MILLISECOND;
  private static final long LONG_NANOS = 5 * Clock.SECOND;

  private final LeaderContext context;
  private final Map<Integer, Long> shunnedUntil = new HashMap<>();

  /** The followers whose last read failed. */
  private final Set<Integer> failing = new HashSet<>();

  private long ownReadNanos;

  ReadSources(LeaderContext context) {
    this.context = context;
  }

  /**
   * The same for every shared scan, so that a later one finds the stretch in that node's page
   * cache.
   */
  int choose(Stretch stretch, boolean followersToo) {
    List<Integer> nodes =
        Stream.concat(Stream.of(context.node().id()), followersToo ? followers() : Stream.empty())
            .filter(node -> !isShunned(node))
            .toList();
    return nodes.isEmpty() ? Ids.NO_NODE : nodes.get((int) (stretch.number() % nodes.size()));
  }

  void onSucceeded(int node, long askedAt) {
    failing.remove(node);
    ownReadNanos = isFollower(node) ? ownReadNanos : context.nanos() - askedAt;
  }

  void onFailed(int node) {
    if (!isShunned(node)) { // The reads that it had at one time count once.
      boolean again = isFollower(node) && !failing.add(node);
      shun(node, again ? LONG_NANOS : MOMENT_NANOS);
    }
  }

  /** Whether a read is no longer worth waiting for. */
  boolean isOverdue(int node, long askedAt) {
    return isFollower(node)
        && (isShunned(node) || context.nanos() - askedAt > ownReadNanos + PATIENCE_NANOS);
  }

  /** Pages that were sent have not arrived, perhaps because a worker cannot hear a follower. */
  void onPagesLost() {
    followers().forEach(node -> shun(node, LONG_NANOS));
  }

  private Stream<Integer> followers() {
    return context.replica().keepingUp().stream().map(ReplicaId::node);
  }

  private boolean isFollower(int node) {
    return node != context.node().id();
  }

  private void shun(int node, long nanos) {
    shunnedUntil.put(node, context.nanos() + nanos);
  }

  private boolean isShunned(int node) {
    return context.nanos() < shunnedUntil.getOrDefault(node, Long.MIN_VALUE);
  }
}
