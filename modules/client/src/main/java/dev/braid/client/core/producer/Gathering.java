package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds a busy producer's sends for a moment, and lets them all go together. A leader admits,
 * applies and answers a lane's run of appends at once, so longer runs cost it less.
 */
final class Gathering {
  private static final long NANOS = 5 * Clock.MILLISECOND;

  // More would save next to nothing.
  private static final int FULL_RUN_SENDS = 64;
  private static final int FULL_BYTES = 256 << 10;

  private final Loop loop;
  private final Consumer<Outbox> pump;

  /** Null if nothing is waiting. */
  private Round round;

  private final class Round implements Runnable {
    final List<Outbox> outboxes = new ArrayList<>();
    int bytes;

    @Override
    public void run() {
      if (round == this) {
        release();
      }
    }
  }

  Gathering(Loop loop, Consumer<Outbox> pump) {
    this.loop = loop;
    this.pump = pump;
  }

  /** Returns whether the outbox's new send waits. If so, the outbox will be pumped. */
  boolean hold(Outbox outbox, Send send) {
    if (outbox.waiting() >= FULL_RUN_SENDS || outbox.fillsWindow()) {
      return false;
    } else if (round == null) {
      round = new Round();
      loop.schedule(NANOS, round);
    }
    if (!outbox.isLingering) {
      outbox.isLingering = true;
      round.outboxes.add(outbox);
    }
    round.bytes += send.record.length;
    if (round.bytes >= FULL_BYTES) {
      release();
    }
    return true;
  }

  void release() {
    if (round != null) {
      for (Outbox outbox : round.outboxes) {
        outbox.isLingering = false;
        pump.accept(outbox);
      }
      round = null;
    }
  }
}
