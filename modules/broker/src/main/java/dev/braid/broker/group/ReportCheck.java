package dev.braid.broker.group;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import java.util.Optional;

/**
 * Whether a worker's reports on one slice are of its lane's history. After one that is not, none is
 * believed, and the slice is taken back.
 */
final class ReportCheck {
  private final Lane lane;

  /** Neither this leader nor an earlier one has sent anything from this offset on. */
  private long mostSent;

  /** Whether its worker may have the slice from an earlier leader, and has yet to say how much. */
  private boolean awaitsFirst;

  private boolean failed;

  ReportCheck(Lane lane, boolean inherited) {
    this.lane = lane;
    this.mostSent = lane.end();
    this.awaitsFirst = inherited;
  }

  void onSent(long to) {
    mostSent = Math.max(mostSent, to);
  }

  /** Comes before the offsets of the same report. */
  void onStamp(Optional<HistoryStamp> held) {
    if (held.isPresent()) {
      failed |= HistoryStamps.lack(lane.history(), lane.end(), held.get());
    }
  }

  void onOffset(long highest) {
    failed |= highest > mostSent;
    awaitsFirst = false;
  }

  /** Nothing is sent meanwhile, or a worker with no stamps could pass a lost offset off as sent. */
  boolean awaitsFirst() {
    return awaitsFirst;
  }

  boolean hasFailed() {
    return failed;
  }
}
