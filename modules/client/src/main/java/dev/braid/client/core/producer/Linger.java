package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets a split key's sends to one node wait a moment in their outboxes, to share a frame.
 *
 * <p>A packet and its answer are most of what a message costs, so the key that is flooding the
 * machines pays a little latency to leave them free for the rest. Nobody else waits, and nor does
 * that key while no leader is busy, or its sends are too far apart to meet.
 */
final class Linger {
  // It lasts two round trips, within these. Trips lengthen as machines fill, and packets then
  // matter.
  private static final long SHORTEST_NANOS = 14 * Clock.MILLISECOND;
  private static final long LONGEST_NANOS = 18 * Clock.MILLISECOND;

  private static final int FULL_BURSTS = 8;
  private static final int FULL_BYTES = 16 << 10;

  /** Sends that are closer than this are one burst, which would share a frame anyway. */
  private static final long BURST_NANOS = Clock.MILLISECOND / 10;

  /** Bursts that are usually closer than this save a packet in five, or more. */
  private static final long FRUITFUL_GAP_NANOS = 80 * Clock.MILLISECOND;

  private static final long LONGEST_GAP_NANOS = 2 * FRUITFUL_GAP_NANOS;

  /** A caller that waits for each answer never brings company, and must not be slowed for long. */
  private static final int FRUITLESS_WAITS = 16;

  private static final long REST_NANOS = 5 * Clock.SECOND;

  private final Loop loop;
  private final RoundTrips trips;
  private final Consumer<Outbox> pump;

  /** Null if nothing is waiting. */
  private Company company;

  private long usualGapNanos = LONGEST_GAP_NANOS;
  private long burstAt;
  private int fruitlessWaits;
  private long restUntil;

  Linger(Loop loop, RoundTrips trips, Consumer<Outbox> pump) {
    this.loop = loop;
    this.trips = trips;
    this.pump = pump;
  }

  private final class Company implements Runnable {
    final List<Outbox> outboxes = new ArrayList<>(2);
    int bursts = 1;
    int bytes;

    @Override
    public void run() {
      if (company == this) {
        release();
        if (++fruitlessWaits >= FRUITLESS_WAITS) {
          fruitlessWaits = 0;
          restUntil = loop.nanos() + REST_NANOS;
        }
      }
    }
  }

  /** Returns whether the outbox's new send waits. If so, the outbox will be pumped. */
  boolean hold(Outbox outbox, Send send, long now) {
    if (now - burstAt >= BURST_NANOS) {
      onBurst(now);
    }
    if (company == null && (usualGapNanos >= FRUITFUL_GAP_NANOS || now < restUntil)) {
      return false;
    } else if (company == null) {
      company = new Company();
      long nanos = Math.max(SHORTEST_NANOS, Math.min(2 * trips.typicalNanos(), LONGEST_NANOS));
      loop.schedule(Math.max(0, nanos - (now - send.madeAt)), company);
    }
    if (!outbox.isLingering) {
      outbox.isLingering = true;
      company.outboxes.add(outbox);
    }
    company.bytes += send.record.length;
    if (company.bursts >= FULL_BURSTS || company.bytes >= FULL_BYTES) {
      release();
    }
    return true;
  }

  private void onBurst(long now) {
    long gap = now - burstAt;
    burstAt = now;
    usualGapNanos +=
        (Math.min(gap, LONGEST_GAP_NANOS) - usualGapNanos) / (gap > Clock.SECOND ? 1 : 4);
    if (company != null) {
      company.bursts++;
      fruitlessWaits = gap > Clock.MILLISECOND ? 0 : fruitlessWaits;
    }
  }

  /** Pumps whatever is waiting. */
  void release() {
    if (company != null) {
      for (Outbox outbox : company.outboxes) {
        outbox.isLingering = false;
        pump.accept(outbox);
      }
      company = null;
    }
  }
}
