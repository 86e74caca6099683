package dev.braid.client.core;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Where a client's calls have lately waited in vain, so that its next need not. For any thread. */
public final class SilentNodes {
  private static final long MEMORY_NANOS = 30 * Clock.SECOND;

  private final Map<Address, Long> givenUpAt = new ConcurrentHashMap<>();

  void onSilent(Address node, long now) {
    givenUpAt.put(node, now);
  }

  void onWelcomed(Address node) {
    givenUpAt.remove(node);
  }

  /** A copy. */
  Set<Address> at(long now) {
    givenUpAt.values().removeIf(then -> now - then > MEMORY_NANOS);
    return new HashSet<>(givenUpAt.keySet());
  }
}
