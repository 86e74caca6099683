package dev.braid.client;

import dev.braid.protocol.port.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets threads wait for conditions that a producer's monitor guards, and wakes only those whose
 * conditions hold. Waking all of them at each answer would keep the loop from that monitor.
 *
 * <p>A thread parks, unless it holds the monitor, which only {@link Object#wait} can release. Those
 * are woken by {@link Object#notify}, which in practice picks the one that has waited longest. If
 * it picks another, that one passes it on.
 */
final class Waiters {
  private final Object lock;
  private final Loop loop;

  // Guarded by the lock.
  private final Set<Waiter> notified = new HashSet<>();
  private long notifications;

  Waiters(Object lock, Loop loop) {
    this.lock = lock;
    this.loop = loop;
  }

  /** Whether this thread may wait: it is neither interrupted nor in a callback. */
  boolean mayWait() {
    return !Thread.currentThread().isInterrupted() && !Waits.isInCallback(loop);
  }

  /** For the current thread. The condition is tested under the lock, by any thread. */
  Waiter until(BooleanSupplier isDue) {
    return new Waiter(isDue);
  }

  /** One thread's wait. */
  final class Waiter {
    private final Thread thread = Thread.currentThread();
    private final BooleanSupplier isDue;
    private boolean isInMonitor;
    private long passedOn;

    private Waiter(BooleanSupplier isDue) {
      this.isDue = isDue;
    }

    /** With or without the lock. False if the time ran out, or the thread may not wait. */
    boolean await(long timeoutNanos) {
      boolean holdsLock = Thread.holdsLock(lock);
      for (long start = loop.nanos(); ; ) {
        long left = timeoutNanos - (loop.nanos() - start);
        synchronized (lock) {
          if (isDue.getAsBoolean()) {
            return true;
          }
        }
        if (left <= 0 || !mayWait()) {
          return false;
        } else if (holdsLock) {
          waitInMonitor(left);
        } else {
          LockSupport.parkNanos(lock, left);
        }
      }
    }

    /** Under the lock. */
    void wakeIfDue() {
      if (!isDue.getAsBoolean()) {
        return;
      } else if (!isInMonitor) {
        LockSupport.unpark(thread);
      } else if (notified.add(this)) {
        notifications++;
        lock.notify();
      }
    }

    private void waitInMonitor(long nanos) {
      isInMonitor = true;
      try {
        TimeUnit.NANOSECONDS.timedWait(lock, nanos);
      } catch (InterruptedException e) {
        thread.interrupt();
      } finally {
        isInMonitor = false;
        if (!notified.remove(this) && !notified.isEmpty()) {
          passOn();
        }
      }
    }

    /** If the same notification comes back, the JVM may never pick the thread that it is for. */
    private void passOn() {
      if (passedOn == notifications) {
        notified.clear();
        lock.notifyAll();
      } else {
        passedOn = notifications;
        lock.notify();
      }
    }
  }
}
