package dev.braid.log.replica;

import static java.util.Objects.requireNonNull;

import dev.braid.log.LeaderFitness;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.raft.Raft;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers leadership to a better replica. A leader does that when it is unfit or is being
 * replaced, when its network or its disk is worse than another's, and when the replica that the
 * controller prefers has kept up for long enough.
 */
final class LeadershipTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final long TIMEOUT_NANOS = 100 * Clock.MILLISECOND;
  private static final long SLOW_TIMEOUT_NANOS = Clock.SECOND;
  private static final long RETRY_NANOS = 200 * Clock.MILLISECOND;

  /**
   * How long the preferred replica must keep up before it gets leadership back: clients need time
   * to find it.
   */
  private static final long STEADY_NANOS = 3 * Clock.SECOND;

  /**
   * A log that writes more than this waits far longer, since a node that has just started is slow.
   */
  private static final long BUSY_BYTES_PER_TICK = 150 << 10;

  private static final long BUSY_STEADY_NANOS = 60 * Clock.SECOND;

  /**
   * A successor must have been fit for this long: when all disks stall, the first to recover is no
   * better than the rest.
   */
  private static final long FIT_FOR_NANOS = 2 * Clock.SECOND;

  /**
   * A leader with a slow disk transfers only to a peer that has kept up for this long, and so has a
   * faster disk.
   */
  private static final long QUICK_FOR_NANOS = Clock.SECOND;

  /** A poor network delays nobody in a log that has had no entry for this long. */
  private static final long IDLE_NANOS = Clock.SECOND;

  private final ReplicaContext context;
  private final Raft raft;
  private final Tail tail;
  private final FollowerProgress followers;
  private final BooleanSupplier lacksFiles;
  private int openBytesAtTick;
  private long busyAt;
  private long usedUntil = Long.MIN_VALUE;

  /** Null unless a transfer is in progress. */
  private @Nullable ReplicaId successor;

  private long beganAt;
  private long timeoutNanos;

  LeadershipTransfer(
      ReplicaContext context,
      Raft raft,
      Tail tail,
      FollowerProgress followers,
      BooleanSupplier lacksFiles) {
    this.context = context;
    this.raft = raft;
    this.tail = tail;
    this.followers = followers;
    this.lacksFiles = lacksFiles;
    this.openBytesAtTick = tail.openBytes();
  }

  boolean isUnderWay() {
    return successor != null;
  }

  /** Samples the log's write rate. Called at each tick. */
  void observeLoad(long lastIndexAtTick) {
    long now = context.nanos();
    usedUntil = tail.last().index() > lastIndexAtTick ? now + IDLE_NANOS : usedUntil;
    busyAt = tail.openBytes() - openBytesAtTick > BUSY_BYTES_PER_TICK ? now : busyAt;
    openBytesAtTick = tail.openBytes();
  }

  /** Starts a transfer if a better leader is available, and returns whether one started. */
  boolean beginIfWorthwhile(
      Members members, List<ReplicaId> wanted, LeaderFitness own, boolean slowDisk) {
    if (context.nanos() - beganAt <= timeoutNanos + RETRY_NANOS) {
      return false;
    }
    boolean slow = own.reach() != LeaderFitness.Reach.CLEAR;
    Stream<ReplicaId> fit =
        candidates(members, wanted, own, slowDisk)
            .filter(peer -> raft.follower(peer).hasBeenFitSince(context.nanos() - FIT_FOR_NANOS));
    Stream<ReplicaId> full =
        wanted.stream().filter(peer -> isMerelyFull(peer) && isBetterThoughFull(peer, wanted));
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
    timeoutNanos = slow ? SLOW_TIMEOUT_NANOS : TIMEOUT_NANOS;
    context.counters().hit("log.hand_over");
    if (own.reach() == LeaderFitness.Reach.POOR) {
      context.counters().hit("log.gave_way");
      LOG.warn("log {}: this node's network is slow or lossy; giving way", context.log());
    }
    tryToFinish();
    return true;
  }

  /** Does nothing until the successor has every entry. */
  void tryToFinish() {
    raft.tryTransfer(requireNonNull(successor));
  }

  void abandonIfLate() {
    if (context.nanos() - beganAt > timeoutNanos) {
      context.counters().hit("log.hand_over_abandoned");
      successor = null;
      raft.abandonTransfer();
    }
  }

  /** The replicas that should lead rather than this one, the best first. */
  private Stream<ReplicaId> candidates(
      Members members, List<ReplicaId> wanted, LeaderFitness own, boolean slowDisk) {
    Stream<ReplicaId> anyone = Stream.concat(wanted.stream(), members.voters().stream());
    if (!own.willing() || (!own.hasRoom() && wanted.isEmpty())) {
      return byReach(anyone);
    } else if (!own.hasRoom() || isOutgoing(wanted)) {
      return byReach(wanted.stream());
    } else if (own.reach() == LeaderFitness.Reach.POOR && context.nanos() < usedUntil) {
      return anyone.filter(this::isFullyFit);
    } else if (slowDisk) {
      return byReach(anyone).filter(peer -> followers.hasKeptUp(peer, QUICK_FOR_NANOS));
    }
    return wanted.stream()
        .limit(1)
        .filter(preferred -> followers.hasKeptUp(preferred, steadyNanos()))
        .filter(this::isFullyFit);
  }

  private boolean isOutgoing(List<ReplicaId> wanted) {
    return !wanted.isEmpty() && !wanted.contains(context.self());
  }

  /**
   * Whether to transfer even to a peer whose disk is full. An outgoing leader must, since only
   * another leader can remove it. So must a leader that lacks segments: it cannot deliver them, so
   * retention would never free space for them.
   */
  private boolean isBetterThoughFull(ReplicaId peer, List<ReplicaId> wanted) {
    return isOutgoing(wanted) || (lacksFiles.getAsBoolean() && raft.follower(peer).isIntact());
  }

  private boolean isMerelyFull(ReplicaId peer) {
    LeaderFitness fitness = raft.follower(peer).fitness();
    return fitness.willing() && !fitness.hasRoom();
  }

  private Stream<ReplicaId> byReach(Stream<ReplicaId> peers) {
    return peers.sorted(Comparator.comparing(peer -> raft.follower(peer).fitness().reach()));
  }

  private boolean isFullyFit(ReplicaId peer) {
    return raft.follower(peer).fitness().equals(LeaderFitness.GOOD);
  }

  private long steadyNanos() {
    return busyAt != 0 && context.nanos() - busyAt < Clock.SECOND
        ? BUSY_STEADY_NANOS
        : STEADY_NANOS;
  }

  /**
   * A weaker test than keeping up, which no follower does over a slow network: an entry is always
   * in flight.
   */
  private boolean isOneBehindAtMost(ReplicaId peer) {
    return raft.matchIndex(peer) + 1 >= tail.last().index()
        && context.nanos() - raft.follower(peer).heardAt() < SLOW_TIMEOUT_NANOS;
  }
}
