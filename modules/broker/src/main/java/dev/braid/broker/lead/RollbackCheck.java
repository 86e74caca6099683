package dev.braid.broker.lead;

import dev.braid.broker.RolledBackException;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.LaneInfo;

/**
 * Stops the node if the directory knows of a seal or a reservation that this log has lost, as after
 * a restore from copies of different ages. A leader that has been deposed may lack one too, so it
 * is certain only once a later entry has committed.
 */
final class RollbackCheck {
  /** No reservation has this ID. */
  private static final Command NO_CHANGE = new Command.Opened(0);

  private final Term term;
  private long checkedVersion;

  RollbackCheck(Term term) {
    this.term = term;
  }

  void tick() {
    if (checkedVersion == term.directory().version()) {
      return;
    }
    checkedVersion = term.directory().version();
    Lineage lineage = term.directory().lineage();
    for (LaneInfo lane : lineage.lanes()) {
      long id = lane.id();
      if (lane.log() == term.log() && isBehind(lane, !lineage.isOpen(id))) {
        boolean sealed = !lineage.isOpen(id);
        term.proposals().hurry(NO_CHANGE, _ -> stopIfBehind(lane, sealed));
        return;
      }
    }
  }

  private boolean isBehind(LaneInfo listed, boolean sealed) {
    long id = listed.id();
    Lane lane = term.lanes().get(id);
    return lane == null
        ? !term.lanes().isGone(id) && !term.lanes().mayCome(id)
        : !lane.info().equals(listed) || (sealed && !lane.isSealed() && !lane.isFrozen());
  }

  private void stopIfBehind(LaneInfo listed, boolean sealed) {
    if (isBehind(listed, sealed)) {
      throw new RolledBackException(term.log(), "the directory knows more of lane " + listed.id());
    }
  }
}
