package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.raft.Raft;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How far behind a leader its followers are. One is <b>keeping up</b> if it has answered lately and
 * has every entry that the leader had a tick ago. It is <b>in sync</b> if it has every entry that
 * the leader had a second ago, as one that is merely farther away does too.
 */
final class FollowerProgress {
  private static final long SILENT_NANOS = 400 * Clock.MILLISECOND;

  /** One slow sync is not worth an operator's notice. */
  private static final long OUT_OF_SYNC_NANOS = Clock.SECOND;

  private static final int REMEMBERED_INQUIRIES = 64;

  /** The last entry that the leader had at some time. */
  private record Target(long index, long setAt) {}

  private final ReplicaContext context;
  private final Raft raft;
  private final Map<ReplicaId, Long> keepingUpSince = new TreeMap<>();
  private final Map<ReplicaId, Long> inSyncSince = new TreeMap<>();

  /** Each follower's next target, which is set once it has reached the last. */
  private final Map<ReplicaId, Target> targets = new TreeMap<>();

  /** The time as of which each follower has every entry. */
  private final Map<ReplicaId, Long> completeAsOf = new TreeMap<>();

  private final Set<Long> inquiries = new HashSet<>();

  FollowerProgress(ReplicaContext context, Raft raft) {
    this.context = context;
    this.raft = raft;
  }

  void tick(Members members, long lastIndexAtTick) {
    long now = context.nanos();
    List<ReplicaId> peers = members.all();
    Stream.of(keepingUpSince, targets, completeAsOf).forEach(it -> it.keySet().retainAll(peers));
    for (ReplicaId peer : peers) {
      boolean answers = !peer.equals(context.self()) && answers(peer);
      if (answers && raft.matchIndex(peer) >= lastIndexAtTick) {
        keepingUpSince.putIfAbsent(peer, now);
        targets.put(peer, new Target(lastIndexAtTick, now));
      } else {
        keepingUpSince.remove(peer);
      }
      Target target = targets.computeIfAbsent(peer, _ -> new Target(lastIndexAtTick, now));
      if (answers && raft.matchIndex(peer) >= target.index) {
        completeAsOf.put(peer, target.setAt);
        inSyncSince.putIfAbsent(peer, now);
        targets.remove(peer);
      }
    }
    completeAsOf.values().removeIf(at -> now - at > OUT_OF_SYNC_NANOS);
    inSyncSince.keySet().retainAll(completeAsOf.keySet());
  }

  /**
   * Whether an inquiry shows a new process. A copy of a live node's disk, which is never answered,
   * asks for ever under one nonce.
   */
  boolean isNewInquiry(long nonce) {
    if (inquiries.size() >= REMEMBERED_INQUIRIES) {
      inquiries.clear();
    }
    return inquiries.add(nonce);
  }

  /** Its process has ended, and what that said may not be true of the next one's disk. */
  void forget(ReplicaId peer) {
    raft.follower(peer).forgetAnswers();
    Stream.of(keepingUpSince, inSyncSince, completeAsOf).forEach(it -> it.remove(peer));
  }

  private boolean answers(ReplicaId peer) {
    return context.nanos() - raft.follower(peer).heardAt() < SILENT_NANOS;
  }

  List<ReplicaId> keepingUp() {
    return List.copyOf(keepingUpSince.keySet());
  }

  List<ReplicaId> inSync() {
    return List.copyOf(inSyncSince.keySet());
  }

  /** Whether it is keeping up, and has been for this long. */
  boolean hasKeptUp(ReplicaId peer, long nanos) {
    return hasLasted(keepingUpSince.get(peer), nanos);
  }

  /** Whether it has answered lately, and has been in sync for this long. */
  boolean hasBeenInSync(ReplicaId peer, long nanos) {
    return hasLasted(inSyncSince.get(peer), nanos) && answers(peer);
  }

  private boolean hasLasted(Long since, long nanos) {
    return since != null && context.nanos() - since >= nanos;
  }
}
