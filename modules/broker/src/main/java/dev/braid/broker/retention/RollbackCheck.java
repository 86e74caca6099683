package dev.braid.broker.retention;

import dev.braid.broker.RolledBackException;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.LaneInfo;

/**
 * Stops the node if the metadata knows of a seal or a reservation that this log has lost, as after
 * a restore from copies of different ages. A leader that has been deposed may lack one too, so it
 * is certain only once a later entry has committed.
 */
final class RollbackCheck {
  /** No reservation has this ID. */
  private static final Command NO_CHANGE = new Command.Opened(0);

  private final LeaderContext context;
  private long checkedVersion;

  RollbackCheck(LeaderContext context) {
    this.context = context;
  }

  void tick() {
    if (checkedVersion == context.metadata().version()) {
      return;
    }
    checkedVersion = context.metadata().version();
    Lineage lineage = context.metadata().lineage();
    for (LaneInfo lane : lineage.lanes()) {
      long id = lane.id();
      if (lane.log() == context.log() && isBehind(lane, !lineage.isOpen(id))) {
        boolean sealed = !lineage.isOpen(id);
        context.proposals().hurry(NO_CHANGE, _ -> stopIfBehind(lane, sealed));
        return;
      }
    }
  }

  private boolean isBehind(LaneInfo listed, boolean sealed) {
    long id = listed.id();
    Lane lane = context.lanes().get(id);
    return lane == null
        ? !context.lanes().isGone(id) && !context.lanes().mayCome(id)
        : !lane.info().equals(listed) || (sealed && !lane.isSealed() && !lane.isFrozen());
  }

  private void stopIfBehind(LaneInfo listed, boolean sealed) {
    if (isBehind(listed, sealed)) {
      throw new RolledBackException(
          context.log(), "the directory knows more of lane " + listed.id());
    }
  }
}
