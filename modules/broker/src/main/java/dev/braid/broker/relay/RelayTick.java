package dev.braid.broker.relay;

import dev.braid.protocol.TokenBucket;
import dev.braid.protocol.port.Clock;

/**
 * The least time between a relay's packets to one node, for one principal. A packet's requests are
 * saved together, so its answers share a packet too, with no second wait. See journal/relays.md.
 */
final class RelayTick {
  static final long NANOS = 10 * Clock.MILLISECOND;

  private static final long BUSY_NANOS = 200 * Clock.MILLISECOND;

  /** Below 1,000 requests a second, too few would meet on the way to each node of a district. */
  private final TokenBucket prompt = new TokenBucket(Clock.MILLISECOND, 100);

  private long busyUntil = Long.MIN_VALUE;

  void onRequest(long now) {
    if (!prompt.take(now)) {
      busyUntil = now + BUSY_NANOS;
    }
  }

  /** Whether requests wait for the tick. */
  boolean isBusy(long now) {
    return now < busyUntil;
  }
}
