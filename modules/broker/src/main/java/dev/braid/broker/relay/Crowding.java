package dev.braid.broker.relay;

import dev.braid.protocol.port.Clock;
import org.agrona.collections.Int2IntHashMap;

/**
 * Compares a relay's clients with those of the nodes that answer it. A machine's producers share
 * their relays, so a few large machines would otherwise leave most of a district unused.
 */
final class Crowding {
  private static final long PERIOD_NANOS = Clock.SECOND / 2;

  /** It may have half as many again as the mean, and this many more. */
  private static final int SLACK = 64;

  private final Int2IntHashMap peers = new Int2IntHashMap(-1);
  private long judgeAt = Long.MIN_VALUE;
  private long excess;

  void onPeer(int node, int clients) {
    peers.put(node, Math.max(0, clients));
  }

  /** Whether to ask one more of its clients to leave. */
  boolean takeExcess(int clients, long now) {
    if (now >= judgeAt) {
      long all = clients + peers.values().stream().mapToLong(it -> it).sum();
      excess = clients - all * 3 / 2 / (peers.size() + 1) - SLACK;
      judgeAt = now + PERIOD_NANOS;
      peers.clear();
    }
    return excess-- > 0;
  }
}
