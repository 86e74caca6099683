package dev.braid.broker.recovery;

import dev.braid.broker.controller.Controller;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;

/**
 * Notices that this node's replica of the controller has rejoined alone, as after a vouch. The
 * others may be waiting for its testimony, which it gives only once it has taken their news.
 */
final class Reopening {
  /** A majority that had reopened would have begun an election in a fraction of this time. */
  private static final long PATIENCE_NANOS = 2 * Clock.SECOND;

  /** Null unless it had rejoined, and had no leader, at the last look. */
  private Replica leaderless;

  private int term;
  private long since;

  public void look(Controller own, long now) {
    if (!own.hasRejoined() || own.replica().leader() != Ids.NO_NODE) {
      leaderless = null;
    } else if (!isUnchanged()) {
      leaderless = own.replica();
      term = leaderless.term();
      since = now;
    }
  }

  public boolean lacksAMajority(long now) {
    return isUnchanged() && now - since > PATIENCE_NANOS;
  }

  private boolean isUnchanged() {
    return leaderless != null && leaderless.leader() == Ids.NO_NODE && leaderless.term() == term;
  }
}
