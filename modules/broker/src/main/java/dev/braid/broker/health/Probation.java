package dev.braid.broker.health;

import dev.braid.log.Standing.Reach;
import dev.braid.protocol.port.Clock;

/**
 * Keeps a node that has given way from being handed its logs back too soon. It may look well only
 * because it has nothing to lead, and each change of leader redirects every producer. So it waits,
 * four times as long after each relapse, and then for as long as it is slower than its peers.
 */
public final class Probation {
  /** Echoes show a poor network without any load, so the first wait is short. */
  private static final long POOR_NANOS = 4 * Clock.SECOND;

  /** Only leading again can show whether a slow machine still is. */
  private static final long SLOW_NANOS = 60 * Clock.SECOND;

  private static final long LONGEST_NANOS = 600 * Clock.SECOND;
  private static final int RELAPSE_FACTOR = 4;

  /** Trouble that returns within this time of the last wait's end is a relapse. */
  private static final long RELAPSE_NANOS = 120 * Clock.SECOND;

  /** The verdict may waver while a hand-over, or an election, crosses a lossy network. */
  private static final long GIVING_WAY_NANOS = 2 * Clock.SECOND;

  private long ledLogs;
  private long givingWayUntil = Long.MIN_VALUE;
  private Reach trouble = Reach.CLEAR;
  private boolean serving;
  private long waitNanos;
  private long until;
  private long relapsesUntil = Long.MIN_VALUE;

  /** At each tick. Returns what the node should tell its logs' leaders. */
  public Reach tick(long now, Reach reach, long led, boolean slowerThanPeers) {
    if (reach.givesWay()) {
      trouble = reach;
      givingWayUntil = now + GIVING_WAY_NANOS;
    }
    if (!serving && led < ledLogs && now < givingWayUntil) {
      long least = trouble == Reach.SLOW ? SLOW_NANOS : POOR_NANOS;
      long longer = now < relapsesUntil ? RELAPSE_FACTOR * waitNanos : 0;
      waitNanos = Math.clamp(longer, least, LONGEST_NANOS);
      until = now + waitNanos;
      serving = true;
    } else if (serving && now >= until && reach == Reach.CLEAR && !slowerThanPeers) {
      relapsesUntil = now + RELAPSE_NANOS;
      serving = false;
    }
    ledLogs = led;
    return serving && reach == Reach.CLEAR ? Reach.ON_PROBATION : reach;
  }
}
