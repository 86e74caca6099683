package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds back a split key's sends for one connection, so that they share a packet, as Kafka's {@code
 * linger.ms} does. The leader says for how long.
 *
 * <p>The sends wait in their outboxes, so the wait counts towards no window, timeout or RTT. They
 * do not wait if they are too rare to form a batch.
 */
final class Linger implements Runnable {
  private static final int FULL_SENDS = 16;

  /**
   * Sends that are usually within this many lingers of each other save at least one packet in 5.
   */
  private static final int USEFUL_GAP = 4;

  /** After this many waits that gained nothing, the caller must be awaiting each answer. */
  private static final int USELESS_WAITS = 16;

  private static final long SUSPENSION_NANOS = 5 * Clock.SECOND;

  private final Loop loop;
  private final Consumer<Outbox> release;

  /** The outbox of each send in the batch. Null if none is waiting. */
  private List<Outbox> batch;

  private long dueAt;
  private long meanGapNanos = Clock.SECOND;
  private long lastAt;
  private int uselessWaits;
  private long suspendedUntil;

  Linger(Loop loop, Consumer<Outbox> release) {
    this.loop = loop;
    this.release = release;
  }

  /** Returns false if the outbox's newest send should go now. Otherwise it is released later. */
  boolean hold(Outbox outbox, long lingerNanos) {
    long now = loop.nanos();
    long gap = now - lastAt;
    long usefulGap = USEFUL_GAP * lingerNanos;
    lastAt = now;
    meanGapNanos += (Math.min(gap, 2 * usefulGap) - meanGapNanos) / (gap > Clock.SECOND ? 1 : 4);
    if (batch == null) {
      if (meanGapNanos >= usefulGap || now < suspendedUntil) {
        return false;
      }
      batch = new ArrayList<>(2);
      dueAt = now + lingerNanos;
      loop.schedule(lingerNanos, this);
    } else if (gap > Clock.MILLISECOND || batch.size() + 1 == FULL_SENDS) {
      uselessWaits = 0;
    }
    batch.add(outbox);
    return batch.size() < FULL_SENDS;
  }

  /** A timer is due. It may be that of an earlier batch, which left with another send. */
  @Override
  public void run() {
    if (batch != null && loop.nanos() >= dueAt) {
      flush();
      if (++uselessWaits >= USELESS_WAITS) {
        uselessWaits = 0;
        suspendedUntil = loop.nanos() + SUSPENSION_NANOS;
      }
    }
  }

  /** Releases the batch. A release may call this again. */
  void flush() {
    List<Outbox> held = batch;
    if (held != null) {
      batch = null;
      held.forEach(release);
    }
  }
}
