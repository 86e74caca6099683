package dev.braid.broker.intake;

import dev.braid.broker.lane.Batch;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Range;

/**
 * Tells a lane that has yet to open from one that was lost with two disks, and which a producer
 * still has in its map. A log commits a child's ID before any producer hears of it. So an ID that
 * is unused even after a later commit was lost.
 */
final class LostLanes {
  private final LeaderContext context;

  /** This leader has applied all that was committed by then. */
  private long currentAt = Long.MIN_VALUE;

  private boolean confirming;

  LostLanes(LeaderContext context) {
    this.context = context;
  }

  /** The log gets back any lane that the controller lists, and that forgets only in a restart. */
  boolean mayExist() {
    return context.metadata().lastChanges().hasRestartedSinceFounding();
  }

  /** Of the range that a named producer has for a lane's ID. No map of this history has more. */
  boolean hadWiderRange(Lane lane, Range known) {
    Range range = lane.info().range();
    return mayExist() && (known.start() < range.start() || range.end() < known.end());
  }

  /**
   * Of a lane that a producer had named by that time. It may say so only when it is asked again.
   */
  boolean includes(long lane, long namedAt) {
    if (!mayExist()
        || !context.lanes().ids().isUnused(lane)
        || context.lanes().mayCome(lane)
        || context.metadata().lineage().hasLane(lane)) {
      return false;
    } else if (currentAt < namedAt && !confirming) {
      confirming = true;
      long now = context.nanos();
      context
          .proposals()
          .hurry(
              Batch.NOTHING,
              _ -> {
                currentAt = now;
                confirming = false;
              });
    }
    return currentAt >= namedAt;
  }
}
