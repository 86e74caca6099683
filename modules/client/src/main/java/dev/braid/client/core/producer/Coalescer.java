package dev.braid.client.core.producer;

import dev.braid.client.core.Link;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Nagle's rule, for as long as all of a producer's round trips are long. While a connection awaits
 * an answer, new sends for it wait too. They then share one packet, which also carries TCP's
 * acknowledgement of that answer. So the longer the queues, the fewer packets a message costs.
 */
final class Coalescer {
  private static final long LONGEST_NANOS = 400 * Clock.MILLISECOND;

  private final Loop loop;
  private final RoundTrips trips;
  private final Consumer<Outbox> pump;
  private final Map<Link, Set<Outbox>> held = new HashMap<>();

  Coalescer(Loop loop, RoundTrips trips, Consumer<Outbox> pump) {
    this.loop = loop;
    this.trips = trips;
    this.pump = pump;
  }

  /** Returns whether the outbox waits. If so, it will be pumped. */
  boolean hold(Outbox outbox, Link link) {
    long nanos = link.sentAt() + Math.min(2 * trips.standingNanos(), LONGEST_NANOS) - loop.nanos();
    if (nanos <= 0 || link.heardAt() > link.sentAt()) {
      return false;
    }
    Set<Outbox> outboxes = held.computeIfAbsent(link, unused -> new LinkedHashSet<>());
    if (outboxes.isEmpty()) {
      loop.schedule(nanos, () -> release(link, outboxes));
    }
    outboxes.add(outbox);
    return true;
  }

  void onReply(Link link) {
    if (!held.isEmpty()) {
      release(link, held.get(link));
    }
  }

  private void release(Link link, Set<Outbox> outboxes) {
    if (held.remove(link, outboxes)) {
      outboxes.forEach(pump);
    }
  }
}
