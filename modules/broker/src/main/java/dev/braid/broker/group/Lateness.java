package dev.braid.broker.group;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.Loop;

/**
 * The time that counts towards no worker's silence, because this node was late to read what its
 * clients had sent. The later it is, the less of the time counts, but never none: a worker that has
 * died loses its slices even on a node that stays overloaded.
 */
final class Lateness {
  /** So a lease outlasts eight waits in a row, and a new connection needs three to be heard. */
  private static final long PROMPT_NANOS = Limits.LEASE_NANOS / 8;

  private final Loop loop;
  private long tickedAt;
  private long clientWaitNanos;
  private long excusedNanos;

  Lateness(Loop loop) {
    this.loop = loop;
    this.tickedAt = loop.nanos();
  }

  /** With how long the longest-waiting client's socket has gone unread. */
  void tick(long unreadNanos) {
    excusedNanos = excusedNanos();
    tickedAt = loop.nanos();
    clientWaitNanos = unreadNanos;
  }

  /** Since the node started. It includes a stall that no tick has followed yet. */
  long excusedNanos() {
    long elapsed = loop.nanos() - tickedAt;
    long late = Math.max(elapsed, clientWaitNanos);
    return excusedNanos
        + (late <= PROMPT_NANOS ? 0 : (long) (elapsed * (1 - (double) PROMPT_NANOS / late)));
  }

  /** A clock that leaves that time out. */
  long listenedNanos() {
    return loop.nanos() - excusedNanos();
  }
}
