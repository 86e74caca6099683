package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.raft.Raft;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tracks which followers are keeping up. A follower keeps up if it has replied recently and has
 * every entry that the leader had a tick ago.
 */
final class FollowerProgress {
  private static final long SILENT_NANOS = 400 * Clock.MILLISECOND;

  /**
   * A follower counts as in sync for this long, so that one slow fsync does not alert an operator.
   */
  private static final long OUT_OF_SYNC_NANOS = Clock.SECOND;

  private final ReplicaContext context;
  private final Raft raft;
  private final Map<ReplicaId, Long> keepingUpSince = new TreeMap<>();
  private final Map<ReplicaId, Long> keptUpAt = new TreeMap<>();

  FollowerProgress(ReplicaContext context, Raft raft) {
    this.context = context;
    this.raft = raft;
  }

  void tick(Members members, long lastIndexAtTick) {
    long now = context.nanos();
    keepingUpSince.keySet().retainAll(members.all());
    keptUpAt.keySet().retainAll(members.all());
    keptUpAt.values().removeIf(at -> now - at > OUT_OF_SYNC_NANOS);
    for (ReplicaId peer : members.all()) {
      if (!peer.equals(context.self())
          && raft.matchIndex(peer) >= lastIndexAtTick
          && now - raft.follower(peer).heardAt() < SILENT_NANOS) {
        keepingUpSince.putIfAbsent(peer, now);
        keptUpAt.put(peer, now);
      } else {
        keepingUpSince.remove(peer);
      }
    }
  }

  List<ReplicaId> keepingUp() {
    return List.copyOf(keepingUpSince.keySet());
  }

  /** The followers that kept up within the last second, like Kafka's in-sync replicas. */
  List<ReplicaId> inSync() {
    return List.copyOf(keptUpAt.keySet());
  }

  /** Whether the peer has kept up continuously for at least this long. */
  boolean hasKeptUp(ReplicaId peer, long nanos) {
    Long since = keepingUpSince.get(peer);
    return since != null && context.nanos() - since >= nanos;
  }
}
