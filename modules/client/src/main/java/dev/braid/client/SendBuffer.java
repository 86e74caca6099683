package dev.braid.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The bound on the memory of a producer's sends. Room that is freed goes at once to the sends that
 * have waited longest, so a thread is woken only when it has some. Guarded by the producer's lock.
 */
final class SendBuffer {
  /** What a send holds beyond its record. */
  static final int SEND_OVERHEAD_BYTES = 128;

  /**
   * One part in this is kept from the keys that are surging, or that the cluster is holding back.
   * Surges may have as much, however many others are waiting.
   */
  private static final int RESERVE_DIVISOR = 8;

  private final long limitBytes;
  private final Predicate<PendingSend> isPaced;

  /** At most one entry for each of the application's threads. Empty while there is room. */
  private final Map<Waiters.Waiter, PendingSend> queue = new LinkedHashMap<>();

  /** Likewise, for the keys that are held back, so that no other waits behind them. */
  private final Map<Waiters.Waiter, PendingSend> pacedQueue = new LinkedHashMap<>();

  /** Likewise for surges, which may find room that those keys do not. */
  private final Map<Waiters.Waiter, PendingSend> surgesQueue = new LinkedHashMap<>();

  private long bytes;
  private long surgesBytes;

  SendBuffer(long limitBytes, Predicate<PendingSend> isPaced) {
    this.isPaced = isPaced;
    this.limitBytes = limitBytes;
  }

  long maxSends() {
    return limitBytes / SEND_OVERHEAD_BYTES;
  }

  /** Then a caller may soon wait for room, and so for answers. */
  boolean isHalfFull() {
    return bytes >= limitBytes / 2;
  }

  boolean hasRoomFor(PendingSend send) {
    return send.holdsRoom
        || bytes < limitBytes - limitBytes / RESERVE_DIVISOR
        || (bytes < limitBytes && (mayUseReserve(send) || isInSurgesShare(send)));
  }

  private boolean isInSurgesShare(PendingSend send) {
    return send.isSurge() && surgesBytes < limitBytes / RESERVE_DIVISOR;
  }

  /** The loop begins a pace without the lock, and a call that has found room must not lose it. */
  private boolean mayUseReserve(PendingSend send) {
    send.mayUseReserve |= !send.isSurge() && !isPaced.test(send);
    return send.mayUseReserve;
  }

  void take(PendingSend send) {
    count(send, send.holdsRoom ? 0 : send.bytes);
    send.holdsRoom = true;
  }

  void free(PendingSend send) {
    count(send, send.holdsRoom ? -send.bytes : 0);
    send.holdsRoom = false;
    if (surgesBytes < limitBytes / RESERVE_DIVISOR) {
      serve(surgesQueue);
    }
    serve(queue);
    serve(pacedQueue);
    serve(surgesQueue);
  }

  private void count(PendingSend send, int change) {
    bytes += change;
    surgesBytes += send.isSurge() ? change : 0;
  }

  private void serve(Map<Waiters.Waiter, PendingSend> waiters) {
    while (bytes < limitBytes && !waiters.isEmpty()) {
      Waiters.Waiter next = waiters.keySet().iterator().next();
      if (waiters != queue && !hasRoomFor(waiters.get(next))) {
        return;
      }
      take(waiters.remove(next));
      next.wakeIfDue();
    }
  }

  /** Gives it room, now or in its turn. */
  void request(PendingSend send, Waiters.Waiter waiter) {
    if (hasRoomFor(send)) {
      take(send);
    } else if (send.isSurge()) {
      surgesQueue.put(waiter, send);
    } else {
      (mayUseReserve(send) ? queue : pacedQueue).put(waiter, send);
    }
  }

  void withdraw(Waiters.Waiter waiter) {
    queue.remove(waiter);
    pacedQueue.remove(waiter);
    surgesQueue.remove(waiter);
  }

  void wakeAll() {
    queue.keySet().forEach(Waiters.Waiter::wakeIfDue);
    pacedQueue.keySet().forEach(Waiters.Waiter::wakeIfDue);
    surgesQueue.keySet().forEach(Waiters.Waiter::wakeIfDue);
  }
}
