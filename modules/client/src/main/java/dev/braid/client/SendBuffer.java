package dev.braid.client;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The bound on the memory of a producer's sends. Room that is freed goes at once to the sends that
 * have waited longest, so a thread is woken only when it has some. Guarded by the producer's lock.
 */
final class SendBuffer {
  /** What a send holds beyond its record. */
  static final int SEND_OVERHEAD_BYTES = 128;

  private final long limitBytes;

  /** At most one entry for each of the application's threads. Empty while there is room. */
  private final Map<Waiters.Waiter, PendingSend> queue = new LinkedHashMap<>();

  private long bytes;

  SendBuffer(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long maxSends() {
    return limitBytes / SEND_OVERHEAD_BYTES;
  }

  boolean hasRoomFor(PendingSend send) {
    return send.holdsRoom || bytes < limitBytes;
  }

  void take(PendingSend send) {
    bytes += send.holdsRoom ? 0 : send.bytes;
    send.holdsRoom = true;
  }

  void free(PendingSend send) {
    bytes -= send.holdsRoom ? send.bytes : 0;
    send.holdsRoom = false;
    while (bytes < limitBytes && !queue.isEmpty()) {
      Waiters.Waiter next = queue.keySet().iterator().next();
      take(queue.remove(next));
      next.wakeIfDue();
    }
  }

  /** Gives it room, now or in its turn. */
  void request(PendingSend send, Waiters.Waiter waiter) {
    if (hasRoomFor(send)) {
      take(send);
    } else {
      queue.put(waiter, send);
    }
  }

  void withdraw(Waiters.Waiter waiter) {
    queue.remove(waiter);
  }

  void wakeAll() {
    queue.keySet().forEach(Waiters.Waiter::wakeIfDue);
  }
}
