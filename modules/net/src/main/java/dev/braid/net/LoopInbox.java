package dev.braid.net;

import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Clock;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries what clients send from the I/O threads to the loop.
 *
 * <p>Waking a thread costs more than handling a frame, so only the first batch after a lull wakes
 * the loop. From then on the loop comes back by its own timer, until it finds nothing. Each such
 * visit is brief, so that a flood of frames cannot hold up peers, timers or the disk.
 *
 * <p>A frame from a known principal only joins that principal's queue here.
 */
final class LoopInbox {
  private static final long BETWEEN_VISITS_NANOS = Clock.MILLISECOND / 2;
  private static final long VISIT_NANOS = Clock.MILLISECOND / 2;
  private static final int EVENTS_PER_CLOCK_READING = 16;

  final PrincipalQueues principals;

  private final NettyLoop loop;

  /** Bounded by what each {@link IoThread} may have outstanding. */
  private final Queue<List<Runnable>> batches = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean visitDue = new AtomicBoolean();
  private final Runnable visit = this::visit;
  private Iterator<Runnable> inHand = Collections.emptyIterator();

  LoopInbox(NettyLoop loop, BufferLimits buffers) {
    this.loop = loop;
    this.principals = new PrincipalQueues(loop, buffers);
  }

  /** From any thread. One thread's events run in order. */
  void add(List<Runnable> batch) {
    batches.add(batch);
    wake();
  }

  void wake() {
    if (!visitDue.getAndSet(true) && !loop.thread.isShuttingDown()) {
      loop.execute(visit);
    }
  }

  private void visit() {
    long began = loop.nanos();
    int handled = principals.isEmpty() ? 0 : 1;
    while (hasEvent() && !principals.isFull()) {
      loop.run(inHand.next());
      if (++handled % EVENTS_PER_CLOCK_READING == 0 && loop.nanos() - began > VISIT_NANOS) {
        break;
      }
    }
    principals.serveFor(VISIT_NANOS);
    if (inHand.hasNext() || !principals.isEmpty()) {
      loop.schedule(0, visit); // Unlike a task, a timer waits for the sockets to be polled.
      return;
    }
    if (handled > 0) {
      loop.schedule(Math.max(0, began + BETWEEN_VISITS_NANOS - loop.nanos()), visit);
      return;
    }
    visitDue.set(false);
    if (!batches.isEmpty()) {
      wake();
    }
  }

  private boolean hasEvent() {
    if (!inHand.hasNext()) {
      List<Runnable> batch = batches.poll();
      inHand = batch == null ? Collections.emptyIterator() : batch.iterator();
    }
    return inHand.hasNext();
  }
}
