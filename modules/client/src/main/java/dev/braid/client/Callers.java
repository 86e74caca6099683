package dev.braid.client;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.concurrent.Future;

/**
 * Tells the threads that send without waiting from those that await their answers, whom any delay
 * would slow. Only the first kind's sends may be gathered. Guarded by the producer's lock.
 */
final class Callers {
  /** With fewer, a lane's sends would seldom meet. */
  private static final int BUSY_PER_SECOND = 5_000;

  /** A caller that has awaited its answers may be sending a batch, which it will await too. */
  private static final long BATCH_NANOS = 5 * Clock.MILLISECOND;

  /** Threads that share one are taken to await their answers. */
  private static final int SLOTS = 64;

  private final Loop loop;

  // Null while the producer is not busy.
  private long[] threads;
  private Future<?>[] latest;

  private long awaitedAt;

  Callers(Loop loop) {
    this.loop = loop;
  }

  /** Notes this thread's send, and says whether it may wait for company. */
  boolean onSend(Future<?> answer, double producersRate, long now) {
    if (producersRate < BUSY_PER_SECOND) {
      latest = null;
      return false;
    } else if (latest == null) {
      threads = new long[SLOTS];
      latest = new Future<?>[SLOTS];
    }
    long thread = Thread.currentThread().getId();
    int slot = (int) (thread % SLOTS);
    if (threads[slot] != thread || latest[slot].isDone() || loop.isCurrentThread()) {
      awaitedAt = now;
    }
    threads[slot] = thread;
    latest[slot] = answer;
    return now - awaitedAt >= BATCH_NANOS;
  }
}
