package dev.braid.net;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides when to say that an address cannot be reached. Workers and nodes dial again for ever, and
 * would otherwise never give the cause. A failover is over before anything is said.
 */
final class Unreachable {
  private static final long QUIET_NANOS = 10 * Clock.SECOND;
  private static final long REPEAT_NANOS = 60 * Clock.SECOND;
  private static final int REMEMBERED = 4_096;

  /** For each address whose last dial failed, when a failure is next worth a line. */
  private final Map<Address, Long> tellAt = new LinkedHashMap<>();

  synchronized void onReached(Address address) {
    tellAt.remove(address);
  }

  /** Whether to tell of it. */
  synchronized boolean onFailed(Address address, long now) {
    long due = tellAt.computeIfAbsent(address, first -> now + QUIET_NANOS);
    if (tellAt.size() > REMEMBERED) {
      tellAt.remove(tellAt.keySet().iterator().next());
    }
    return now - due >= 0 && tellAt.replace(address, now + REPEAT_NANOS) != null;
  }
}
