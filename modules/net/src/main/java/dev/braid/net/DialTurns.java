package dev.braid.net;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * Spaces out the dials that one loop's clients could do without, by how long the last handshake
 * waited at either end. So the later a machine is, the fewer it is given. A node that is prompt, or
 * that TCP does not reach, may be dialled freely. See journal/full-size-runs.md.
 */
final class DialTurns {
  /** One each for TCP, TLS and the hello. */
  private static final int ROUND_TRIPS = 3;

  private static final long WORK_NANOS = 10 * Clock.MILLISECOND;

  /** Every other machine is turning to the same slow node. */
  private static final int NODE_FACTOR = 20;

  private static final long LONGEST_NODE_GAP_NANOS = 2 * Clock.SECOND;
  private static final long LONGEST_GAP_NANOS = Clock.SECOND / 4;

  private static final class Gap {
    long nanos;
    long takenAt = Long.MIN_VALUE;

    boolean isOver(long now) {
      return now >= takenAt + nanos;
    }
  }

  private final Gap all = new Gap();
  private final Map<Address, Gap> nodes = new HashMap<>();

  /** To any node, since a full machine is slow even to connect. */
  private long leastTripNanos = Long.MAX_VALUE;

  boolean take(Address address, long now) {
    Gap node = gapOf(address);
    if (!all.isOver(now) || !node.isOver(now)) {
      return false;
    }
    all.takenAt = now;
    node.takenAt = now;
    return true;
  }

  /** A dial was answered or closed. {@code connectNanos} is negative if TCP never connected. */
  void onSettled(Address address, long connectNanos, long tookNanos) {
    Gap node = gapOf(address);
    if (connectNanos < 0) {
      node.nanos = 0;
      return;
    }
    leastTripNanos = Math.min(leastTripNanos, connectNanos);
    long waited = Math.max(0, tookNanos - ROUND_TRIPS * leastTripNanos - WORK_NANOS);
    node.nanos = Math.min(NODE_FACTOR * waited, LONGEST_NODE_GAP_NANOS);
    all.nanos = Math.min(waited, LONGEST_GAP_NANOS);
  }

  private Gap gapOf(Address address) {
    return nodes.computeIfAbsent(address, unused -> new Gap());
  }
}
