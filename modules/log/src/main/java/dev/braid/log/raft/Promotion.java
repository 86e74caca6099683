package dev.braid.log.raft;

import dev.braid.log.Point;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;

/**
 * A promotion that this leader has written, and that the learner has yet to acknowledge.
 *
 * <p>Guard: MicroRaft has no joint consensus, so a replacement passes through four voters. The old
 * and the new one usually share a zone, and losing that zone would leave two of four. So the other
 * voters are sent the promotion only after the learner has acknowledged it: from then on, the
 * leader and one more voter are enough to commit it. If the learner stays silent, the leader drops
 * the entry and restarts MicroRaft. To Raft, that is a leader that crashed before its fsync.
 */
record Promotion(ReplicaId learner, Point entry, long proposedAt) {
  /** Writes wait meanwhile. */
  private static final long TIMEOUT_NANOS = Clock.SECOND;

  boolean hasTimedOut(long now) {
    return now - proposedAt > TIMEOUT_NANOS;
  }
}
