package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;

/** How a replica is getting on with following its leader, across all its refills. */
final class OwnProgress {
  private final ReplicaContext context;
  private long progressedAt;

  /** The last append that only a refill lets it answer, if any; and whose it was. */
  private LogMessage.Append gap;

  private ReplicaId leader;

  OwnProgress(ReplicaContext context) {
    this.context = context;
  }

  void onRecovered() {
    progressedAt = context.nanos();
  }

  /** The log is null unless it is open. */
  void onMessage(ReplicaId from, LogMessage message, OpenLog open) {
    if (message instanceof LogMessage.Chunk || (open != null && open.canTake(message))) {
      progressedAt = context.nanos();
    }
    if (message instanceof LogMessage.Append append) {
      gap = append.gap() ? append : null;
      leader = from;
    }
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

  /** For how long it has neither copied anything, nor followed a leader with room to do so. */
  long stalledNanos() {
    return context.nanos() - progressedAt;
  }
}
