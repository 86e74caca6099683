package dev.braid.log.replica;

import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Standing;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.Tail;
import dev.braid.protocol.Backoff;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the lead to a better replica. A leader does that when it is unfit or is being replaced,
 * when its network, its machine or its disk is worse than another's, and when the replica that the
 * controller prefers has long kept up. The controller may choose another for its room.
 */
final class LeadershipTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final long PATIENCE_NANOS = 100 * Clock.MILLISECOND;
  private static final long SLOW_PATIENCE_NANOS = Clock.SECOND;
  private static final long RETRY_NANOS = 200 * Clock.MILLISECOND;

  /**
   * An attempt holds the log's writes, so one that is not needed waits longer after each failure.
   */
  private static final Backoff RETRY = new Backoff(RETRY_NANOS, 7);

  /**
   * How long the preferred replica must keep up before it gets the lead back: clients need time to
   * find it.
   */
  private static final long STEADY_NANOS = 3 * Clock.SECOND;

  /**
   * A node that has just started runs slowly at first, so a log as busy as this waits far longer.
   */
  private static final long BUSY_BYTES_PER_TICK = 150 << 10;

  private static final long BUSY_STEADY_NANOS = 60 * Clock.SECOND;

  /** After a stall of every disk, the first to recover is no better than the rest. */
  private static final long FIT_FOR_NANOS = 2 * Clock.SECOND;

  /** Only a quick disk keeps up for this long. One that is as slow is not worth an election. */
  private static final long QUICK_FOR_NANOS = Clock.SECOND;

  /** A follower that has had the last entry for this long is quicker, however long it took. */
  private static final long AHEAD_FOR_NANOS = 3 * Clock.SECOND;

  /**
   * A log keeps its leader on a poor network if it was idle for this long before that began, and
   * has been since. One that has just shed its lanes for that reason does not.
   */
  private static final long IDLE_NANOS = Clock.SECOND;

  private final ReplicaContext context;
  private final Raft raft;
  private final Tail tail;
  private final FollowerProgress followers;
  private int openBytesAtTick;
  private long busyAt;
  private long usedUntil = Long.MIN_VALUE;
  private long clearAt;
  private long grewAt;
  private int failures;

  /** Null unless a hand-over is under way. */
  private ReplicaId successor;

  private long beganAt;
  private long patienceNanos;

  LeadershipTransfer(ReplicaContext context, Raft raft, Tail tail, FollowerProgress followers) {
    this.context = context;
    this.raft = raft;
    this.tail = tail;
    this.followers = followers;
    this.openBytesAtTick = tail.openBytes();
    this.clearAt = context.nanos();
    this.grewAt = context.nanos();
  }

  boolean isUnderWay() {
    return successor != null;
  }

  /** At each tick. */
  void observeLoad(long lastIndexAtTick) {
    long now = context.nanos();
    if (tail.last().index() > lastIndexAtTick) {
      grewAt = now;
      usedUntil = now + IDLE_NANOS;
    }
    busyAt = tail.openBytes() - openBytesAtTick > BUSY_BYTES_PER_TICK ? now : busyAt;
    openBytesAtTick = tail.openBytes();
  }

  /** Says whether it did. */
  boolean beginIfWorthwhile(
      Members members, List<ReplicaId> wanted, Standing own, boolean slowDisk) {
    boolean slow = !own.reach().seemsWell();
    clearAt = slow ? clearAt : context.nanos();
    boolean needed =
        !own.fit() || own.reach() == Standing.Reach.POOR || isOutgoing(wanted) || slowDisk;
    long retryNanos = RETRY.nanos(needed ? 0 : failures - 1);
    if (context.nanos() - beganAt <= patienceNanos + retryNanos) {
      return false;
    }
    Stream<ReplicaId> fit =
        candidates(members, wanted, own, slowDisk)
            .filter(peer -> raft.follower(peer).hasBeenFitSince(context.nanos() - FIT_FOR_NANOS));
    // Only another leader can remove this one, so in a full cluster a full replica must do.
    // It is also better than a full one that is unwilling.
    Stream<ReplicaId> full =
        isOutgoing(wanted) || !(own.willing() || own.hasRoom())
            ? wanted.stream().filter(this::isMerelyFull)
            : Stream.empty();
    successor =
        Stream.concat(fit, full)
            .filter(members.voters()::contains)
            .filter(peer -> followers.hasKeptUp(peer, 0) || (slow && isOneBehindAtMost(peer)))
            .findFirst()
            .orElse(null);
    if (successor == null) {
      return false;
    }
    beganAt = context.nanos();
    patienceNanos = slow ? SLOW_PATIENCE_NANOS : PATIENCE_NANOS;
    context.marks().hit("log.hand_over");
    if (own.reach() == Standing.Reach.POOR) {
      context.marks().hit("log.gave_way");
      LOG.warn("log {}: this node's network is slow or lossy; giving way", context.log());
    } else if (own.reach() == Standing.Reach.SLOW) {
      context.marks().hit("log.gave_way");
      LOG.warn(
          "log {}: this node is far slower than most under the same load; giving way",
          context.log());
    }
    tryToFinish();
    return true;
  }

  /** Does nothing until the successor has every entry. */
  void tryToFinish() {
    raft.tryTransfer(successor);
  }

  void abandonIfLate() {
    if (context.nanos() - beganAt > patienceNanos) {
      context.marks().hit("log.hand_over_abandoned");
      successor = null;
      failures++;
      raft.abandonTransfer();
    }
  }

  /** The replicas that should lead rather than this one, the best first. */
  private Stream<ReplicaId> candidates(
      Members members, List<ReplicaId> wanted, Standing own, boolean slowDisk) {
    Stream<ReplicaId> anyone = Stream.concat(wanted.stream(), members.voters().stream());
    int dealtTo = context.dealtTo().getAsInt();
    if (!own.willing() || (!own.hasRoom() && wanted.isEmpty())) {
      return byReach(anyone);
    } else if (!own.hasRoom() || isOutgoing(wanted)) {
      return byReach(wanted.stream());
    } else if (own.reach() == Standing.Reach.POOR && clearAt < usedUntil) {
      return byReach(anyone).filter(peer -> raft.follower(peer).standing().reach().seemsWell());
    } else if (slowDisk) {
      return byReach(anyone).filter(this::hasAQuickDisk);
    } else if (own.reach() == Standing.Reach.SLOW) {
      return anyone
          .filter(this::isInGoodStanding)
          .sorted(Comparator.comparing(peer -> peer.node() != dealtTo));
    } else if (dealtTo != Ids.NO_NODE) {
      return anyone
          .filter(peer -> peer.node() == dealtTo && dealtTo != context.self().node())
          .filter(peer -> raft.follower(peer).standing().fit())
          .filter(peer -> raft.follower(peer).standing().reach().seemsWell());
    }
    return wanted.stream()
        .limit(1)
        .filter(preferred -> followers.hasKeptUp(preferred, steadyNanos()))
        .filter(this::isInGoodStanding);
  }

  /** While no entry is added, any follower keeps up. So it must have done so as the last came. */
  private boolean hasAQuickDisk(ReplicaId peer) {
    long sinceLastEntry = context.nanos() - grewAt;
    return followers.hasKeptUp(peer, Math.clamp(sinceLastEntry, QUICK_FOR_NANOS, AHEAD_FOR_NANOS));
  }

  private boolean isOutgoing(List<ReplicaId> wanted) {
    return !wanted.isEmpty() && !wanted.contains(context.self());
  }

  private boolean isMerelyFull(ReplicaId peer) {
    Standing standing = raft.follower(peer).standing();
    return standing.willing() && !standing.hasRoom();
  }

  private Stream<ReplicaId> byReach(Stream<ReplicaId> peers) {
    return peers.sorted(Comparator.comparing(peer -> raft.follower(peer).standing().reach()));
  }

  private boolean isInGoodStanding(ReplicaId peer) {
    return raft.follower(peer).standing().equals(Standing.GOOD);
  }

  private long steadyNanos() {
    return busyAt != 0 && context.nanos() - busyAt < Clock.SECOND
        ? BUSY_STEADY_NANOS
        : STEADY_NANOS;
  }

  /** Over a slow network nobody keeps up, since an entry is always on its way. */
  private boolean isOneBehindAtMost(ReplicaId peer) {
    return raft.matchIndex(peer) + 1 >= tail.last().index()
        && context.nanos() - raft.follower(peer).heardAt() < SLOW_PATIENCE_NANOS;
  }
}
