package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;

/** How a replica is getting on with following its leader, across all its refills. */
final class OwnProgress {
  /** A leader sends more often than this, even to a follower that does not answer. */
  private static final long LEADER_GONE_NANOS = 2 * Clock.SECOND;

  /** A disk with a sync that is this late is taking nothing. */
  private static final long LATE_SYNC_NANOS = Clock.SECOND;

  private final ReplicaContext context;
  private long progressedAt;
  private long offeredAt;

  /** For how long leaders have sent it appends, since it last made progress. */
  private long offeredNanos;

  /** The last append that only a refill lets it answer, if any; and whose it was. */
  private LogMessage.Append gap;

  private ReplicaId leader;

  OwnProgress(ReplicaContext context) {
    this.context = context;
    this.progressedAt = context.nanos();
  }

  void onProgress() {
    progressedAt = context.nanos();
    offeredNanos = 0;
  }

  /** The log is null unless it is open. */
  void onMessage(ReplicaId from, LogMessage message, OpenLog open) {
    if (message instanceof LogMessage.Chunk) {
      onProgress();
    } else if (message instanceof LogMessage.Append append) {
      offeredNanos += Math.min(context.nanos() - offeredAt, LEADER_GONE_NANOS);
      offeredAt = context.nanos();
      gap = append.gap() ? append : null;
      leader = from;
      if (open != null && advances(append, open)) {
        onProgress();
      }
    }
  }

  /** A learner that lacks nothing more gets no further by following: it should be promoted. */
  private boolean advances(LogMessage.Append append, OpenLog open) {
    int count = append.frames().size();
    return open.canTake(append)
        && open.tail.syncDelayNanos() < LATE_SYNC_NANOS
        && ((count > 0 && append.previous().index() + count < append.commitIndex())
            || open.applier.members().voters().contains(context.self()));
  }

  /**
   * Tells the leader where the refill has ended. It would ask again only after a pause, and by then
   * a busy log might have another gap.
   */
  void onJoined(OpenLog open) {
    if (gap != null && gap.term() == open.tail.term()) {
      context.send(
          leader,
          new LogMessage.Mismatched(gap.term(), gap.flow(), open.tail.last(), open.appliedIndex()));
    }
    gap = null;
  }

  /**
   * For how long it has made no progress. For a voter, only the time counts in which a leader has
   * offered it entries: it may itself have led, or have had no leader.
   */
  long stalledNanos(boolean voter) {
    if (voter) {
      return context.nanos() - offeredAt < LEADER_GONE_NANOS ? offeredNanos : 0;
    }
    return context.nanos() - progressedAt;
  }
}
