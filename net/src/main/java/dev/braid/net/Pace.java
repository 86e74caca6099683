package dev.braid.net;

import dev.braid.protocol.port.Clock;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a busy I/O thread from waking for every packet: it naps out the rest of a short turn, and
 * then finds many sockets ready at once. A quiet thread does not, as a nap is a wake-up too.
 */
final class Pace {
  private static final long TURN_NANOS = Clock.MILLISECOND / 2;
  private static final long WINDOW_NANOS = 20 * TURN_NANOS;

  /** Two events a turn. */
  private static final long BUSY_EVENTS_PER_WINDOW = 40;

  private long turnBegan;
  private long windowBegan = System.nanoTime();
  private long events;
  private boolean busy;

  void beginTurn() {
    turnBegan = System.nanoTime();
    long window = turnBegan - windowBegan;
    if (window >= WINDOW_NANOS) {
      busy = events >= BUSY_EVENTS_PER_WINDOW * window / WINDOW_NANOS;
      windowBegan = turnBegan;
      events = 0;
    }
  }

  void count(int events) {
    this.events += events;
  }

  void endTurn() {
    if (busy) {
      LockSupport.parkNanos(turnBegan + TURN_NANOS - System.nanoTime());
    }
  }
}
