package dev.braid.client.core;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Where a worker's loop leaves pages, and its handler's thread takes turns at them.
 *
 * <p>Slices take turns of about a millisecond, so a hot one does not delay a quiet one. The lease
 * is checked before every call of the handler, which runs outside the lock.
 */
public final class Inbox {
  private static final long TURN_NANOS = Clock.MILLISECOND;
  private static final long FIRST_RETRY_NANOS = 20 * Clock.MILLISECOND;
  private static final int MAX_DOUBLINGS = 8;

  /** Longer than a connection can hold a frame without breaking. */
  private static final long REMEMBER_NANOS = 20 * 60 * Clock.SECOND;

  private record Returned(long handled, long at) {}

  /** Sends a request to a node, from either thread. */
  interface Reports {
    void send(int node, Request request);
  }

  private final Clock clock;
  private final Reports reports;
  private final Map<Long, HeldSlice> slices = new LinkedHashMap<>();

  /**
   * The grants that it has given back. None is taken up again, since its return may still be on its
   * way to a later leader.
   */
  private final Map<Long, Returned> returned = new LinkedHashMap<>();

  private final HandlerTimer timer = new HandlerTimer();
  private HeldSlice running;
  private boolean closed;
  private long turnStartedAt;

  Inbox(Clock clock, Reports reports) {
    this.clock = clock;
    this.reports = reports;
  }

  /**
   * Gives one slice a turn, on the handler's thread. Returns false if none had anything to do.
   *
   * @param handler returns false if the message must be offered again
   * @param threadClock the time as that thread sees it, which the simulator advances in the handler
   */
  public boolean takeTurn(Predicate<Delivery> handler, Clock threadClock) {
    HeldSlice slice;
    Page page;
    synchronized (this) {
      slice = closed ? null : nextRunnable(threadClock.nanos());
      if (slice == null) {
        return false;
      }
      page = slice.page().page();
    }
    try {
      slice.decoded = slice.decoded == null ? new ArrayDeque<>(page.deliveries()) : slice.decoded;
    } catch (MalformedException damaged) {
      slice.revoked = true; // Whoever holds it next reads it afresh.
    }
    long start = threadClock.nanos();
    long now = start;
    int handled = 0;
    boolean failed = false;
    while (!slice.revoked
        && !slice.decoded.isEmpty()
        && now < slice.leaseUntil
        && now - start < TURN_NANOS
        && !failed) {
      Delivery delivery = slice.decoded.peek();
      if (delivery.offset() < slice.handled) {
        slice.decoded.poll();
      } else if (handler.test(delivery)) {
        slice.handled = slice.decoded.poll().offset() + 1;
        handled++;
      } else {
        failed = true;
      }
      now = threadClock.nanos();
    }
    endTurn(slice, now, now - start, handled, failed);
    return true;
  }

  private HeldSlice nextRunnable(long now) {
    for (HeldSlice slice : slices.values()) {
      if (slice.isRunnable(now)) {
        slices.put(slice.grant, slices.remove(slice.grant)); // To the back of the queue.
        turnStartedAt = now;
        running = slice;
        return slice;
      }
    }
    return null;
  }

  private synchronized void endTurn(
      HeldSlice slice, long now, long nanos, int handled, boolean failed) {
    running = null;
    timer.add(nanos, failed ? 0 : handled);
    slice.failures = handled > 0 ? 0 : slice.failures;
    if (failed) {
      slice.retryAt = now + (FIRST_RETRY_NANOS << Math.min(slice.failures++, MAX_DOUBLINGS));
    }
    if (slice.revoked) {
      giveBack(slice);
      return;
    }
    boolean urgent = false;
    if (slice.decoded.isEmpty()) {
      urgent = slice.page().urgent();
      slice.finishPage();
    }
    slice.unreportedNanos += nanos;
    if (urgent || slice.isWorthReporting()) {
      reports.send(slice.node, slice.report());
    }
  }

  synchronized void assign(int node, Reply.Assign assign) {
    if (returned.containsKey(assign.grant())) {
      giveUp(node, assign.grant(), 0);
      return;
    }
    HeldSlice slice =
        slices.computeIfAbsent(
            assign.grant(), grant -> new HeldSlice(grant, assign.offset(), clock.nanos()));
    slice.node = node;
    reports.send(node, slice.report());
  }

  synchronized void lease(int node, Reply.Lease lease) {
    for (long grant : lease.grants()) {
      HeldSlice slice = slices.get(grant);
      if (slice == null) {
        giveUp(node, grant, 0);
      } else {
        slice.leaseUntil = Math.max(slice.leaseUntil, lease.stampNanos() + Limits.LEASE_NANOS);
        slice.leasedAt = clock.nanos();
        if (slice.node != node) {
          slice.node = node; // A deposed leader's assignment came after its successor's.
          reports.send(node, slice.report());
        }
      }
    }
  }

  synchronized void deliver(Reply.Deliver deliver) {
    HeldSlice slice = slices.get(deliver.grant());
    if (slice != null) {
      slice.receive(deliver);
    }
  }

  synchronized void revoke(int node, long grant) {
    HeldSlice slice = slices.get(grant);
    if (slice == null) {
      giveUp(node, grant, 0);
    } else {
      slice.node = node;
      revoke(slice);
    }
  }

  /**
   * Takes no more turns. From any thread, so that a handler that closes its worker is not called
   * again.
   */
  public synchronized void close() {
    closed = true;
    revokeAll();
  }

  /** Gives every slice back, each as soon as its message in hand is done. From any thread. */
  public synchronized void revokeAll() {
    List.copyOf(slices.values()).forEach(this::revoke);
  }

  private void revoke(HeldSlice slice) {
    slice.revoked = true;
    if (slice != running) {
      giveBack(slice);
    }
  }

  private void giveBack(HeldSlice slice) {
    slices.remove(slice.grant);
    giveUp(slice.node, slice.grant, slice.handled);
  }

  private void giveUp(int node, long grant, long handled) {
    returned.putIfAbsent(grant, new Returned(handled, clock.nanos()));
    reports.send(node, new Request.Return(grant, returned.get(grant).handled()));
  }

  /**
   * Reports what is unreported, and lets go of slices that no leader has leased for a long time.
   */
  synchronized void tidy() {
    long now = clock.nanos();
    Iterator<Returned> oldest = returned.values().iterator();
    while (oldest.hasNext() && now - oldest.next().at() > REMEMBER_NANOS) {
      oldest.remove();
    }
    for (HeldSlice slice : List.copyOf(slices.values())) {
      if (now - slice.leasedAt > 3 * Limits.LEASE_NANOS) {
        revoke(slice);
      } else if (slice.mark() != slice.reportedMark) {
        reports.send(slice.node, slice.report());
      }
    }
  }

  synchronized int size() {
    return slices.size();
  }

  synchronized boolean holdsFrom(int node) {
    return slices.values().stream().anyMatch(slice -> slice.node == node);
  }

  synchronized long costNanos() {
    return timer.costNanos();
  }

  synchronized long busyNanos() {
    return timer.busyNanos() + turnNanos();
  }

  /** How long the present turn has lasted. */
  synchronized long turnNanos() {
    return running == null ? 0 : Math.max(0, clock.nanos() - turnStartedAt);
  }
}
