package dev.braid.net;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries what clients send from the I/O threads to the loop.
 *
 * <p>Each batch wakes the loop, unless a drain is already scheduled. A drain is time-limited, so
 * that a flood of frames cannot hold up peers, timers or the disk.
 *
 * <p>A frame from an authenticated principal is not handled at once, but moves to that principal's
 * queue.
 */
final class LoopInbox {
  private static final long DRAIN_NANOS = Clock.MILLISECOND / 2;
  private static final int EVENTS_PER_CLOCK_READING = 16;

  final PrincipalQueues principals;

  private final NettyLoop loop;

  /** Bounded by {@link PrincipalSockets#mayRead}. */
  private final Queue<List<Runnable>> batches = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Runnable drain = this::drain;
  private Iterator<Runnable> currentBatch = Collections.emptyIterator();

  private record Task(MemoryAccount principal, int bytes, Runnable task)
      implements PrincipalQueues.Event {
    @Override
    public void run() {
      principal.release(bytes);
      task.run();
    }
  }

  LoopInbox(NettyLoop loop) {
    this.loop = loop;
    this.principals = new PrincipalQueues(loop);
  }

  /** From any thread. One thread's events run in order. */
  void add(List<Runnable> batch) {
    batches.add(batch);
    wake();
  }

  /** On the loop. */
  void add(MemoryAccount principal, int bytes, Runnable task) {
    principal.charge(bytes);
    principals.of(principal).add(new Task(principal, bytes, task));
    if (!drainScheduled.get()) {
      wake();
    }
  }

  private void wake() {
    if (!drainScheduled.getAndSet(true) && !loop.thread.isShuttingDown()) {
      loop.execute(drain);
    }
  }

  private void drain() {
    long began = loop.nanos();
    int handled = 0;
    while (hasEvent()) {
      loop.run(currentBatch.next());
      if (++handled % EVENTS_PER_CLOCK_READING == 0 && loop.nanos() - began > DRAIN_NANOS) {
        break;
      }
    }
    if (principals.serveFor(DRAIN_NANOS) || currentBatch.hasNext()) {
      loop.schedule(0, drain); // Unlike a task, a timer waits for the sockets to be polled.
      return;
    }
    if (!principals.isEmpty()) { // The queued principals are waiting for memory.
      loop.schedule(DRAIN_NANOS, drain);
      return;
    }
    drainScheduled.set(false);
    if (!batches.isEmpty()) {
      wake();
    }
  }

  private boolean hasEvent() {
    if (!currentBatch.hasNext()) {
      List<Runnable> batch = batches.poll();
      currentBatch = batch == null ? Collections.emptyIterator() : batch.iterator();
    }
    return currentBatch.hasNext();
  }
}
