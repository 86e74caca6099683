package dev.braid.broker.relay;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The memory for requests that wait to be passed on to other nodes. A connection may add to them
 * only while more is free than it and its principal hold. So one principal takes half at most, and
 * of its connections the fullest is stopped first.
 */
final class ForwardingRoom {
  private static final class Share {
    long bytes;
  }

  /** What one connection holds. */
  final class Charge {
    private final Share share;
    private long bytes;

    private Charge(Share share) {
      this.share = share;
    }

    void set(long held) {
      share.bytes += held - bytes;
      usedBytes += held - bytes;
      bytes = held;
    }

    boolean hasRoom() {
      return bytes + share.bytes < roomBytes.getAsLong() - usedBytes;
    }
  }

  /** Bounded by the names that the access rules have had. */
  private final Map<String, Share> shares = new HashMap<>();

  private final LongSupplier roomBytes;
  private long usedBytes;

  ForwardingRoom(LongSupplier roomBytes) {
    this.roomBytes = roomBytes;
  }

  Charge chargeTo(String principal) {
    return new Charge(shares.computeIfAbsent(principal, _ -> new Share()));
  }
}
