package dev.braid.net;

import dev.braid.protocol.port.Clock;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Interrupt coalescing for a busy I/O thread, or a client's loop. The thread sleeps for the rest of
 * a short event-loop iteration (a turn), and then finds many sockets ready at once. A quiet thread
 * does not, since the sleep would cost a wake-up too. Turns are longer the busier the thread is.
 */
final class WakeupPacer {
  private static final long WINDOW_NANOS = 10 * Clock.MILLISECOND;

  private final long minEventsPerWindow;
  private final long shortestTurnNanos;
  private final long longestTurnNanos;
  private long turnBegan;
  private long windowBegan = System.nanoTime();
  private long events;
  private long turnNanos;
  private boolean inTurn;

  /** Null until the thread first sleeps. */
  private volatile @Nullable Thread thread;

  private WakeupPacer(long minEventsPerWindow, long shortestTurnNanos, long longestTurnNanos) {
    this.minEventsPerWindow = minEventsPerWindow;
    this.shortestTurnNanos = shortestTurnNanos;
    this.longestTurnNanos = longestTurnNanos;
  }

  /** On a client, both sends and replies wait for the next turn. */
  static WakeupPacer forClient() {
    return new WakeupPacer(40, Clock.MILLISECOND / 2, 3 * Clock.MILLISECOND / 2);
  }

  /** On an I/O thread only requests wait, and an append would wait for the next commit anyway. */
  static WakeupPacer forIoThread() {
    return new WakeupPacer(20, Clock.MILLISECOND, 2 * Clock.MILLISECOND);
  }

  /** Returns false if a turn has already begun. Otherwise the caller must call {@link #endTurn}. */
  boolean beginTurn() {
    if (inTurn) {
      return false;
    }
    inTurn = true;
    turnBegan = System.nanoTime();
    long window = turnBegan - windowBegan;
    if (window >= WINDOW_NANOS) {
      double load = (double) events * WINDOW_NANOS / window / minEventsPerWindow;
      turnNanos =
          load < 1 ? 0 : (long) Math.min(shortestTurnNanos * load, (double) longestTurnNanos);
      windowBegan = turnBegan;
      events = 0;
    }
    return true;
  }

  void countEvent() {
    events++;
  }

  /** From any thread, once it has queued work that should not wait. Interrupts one sleep. */
  void wake() {
    LockSupport.unpark(thread);
  }

  void endTurn() {
    if (inTurn && turnNanos > 0) {
      thread = Thread.currentThread();
      LockSupport.parkNanos(turnBegan + turnNanos - System.nanoTime());
    }
    inTurn = false;
  }
}
