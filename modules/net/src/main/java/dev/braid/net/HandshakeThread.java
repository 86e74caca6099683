package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * One of the {@link TlsAcceptor}'s threads. It starts one handshake per event-loop iteration, so
 * that handshakes in progress take priority: under overload, all would otherwise time out.
 *
 * <p>The queue is LIFO, as in {@link HandshakeLimiter}, but addresses that hold fewer slots go
 * first, so that a flood from one address delays no other.
 */
final class HandshakeThread {
  private record Waiter(int slotsHeld, long number, Runnable begin) {}

  final SingleThreadIoEventLoop thread;

  private final ConnectionSlots slots;

  /** At most one for each of the slots. */
  private final TreeSet<Waiter> waiting =
      new TreeSet<>(
          Comparator.comparingInt(Waiter::slotsHeld).thenComparingLong(waiter -> -waiter.number));

  private long arrivals;
  private boolean isDue;

  HandshakeThread(String name, ConnectionSlots slots) {
    this.thread = Transport.newThread(name);
    this.slots = slots;
  }

  /** Queues a socket's handshake, which is skipped if the socket closes first. */
  void queue(Channel socket, Runnable begin) {
    Waiter waiter =
        new Waiter(Integer.highestOneBit(slots.heldByAddressOf(socket)), arrivals++, begin);
    waiting.add(waiter);
    socket.closeFuture().addListener(closed -> waiting.remove(waiter));
    awaitTurn();
  }

  private void awaitTurn() {
    if (!isDue) {
      isDue = true;
      thread.execute(() -> thread.executeAfterEventLoopIteration(this::beginOne));
    }
  }

  private void beginOne() {
    isDue = false;
    Waiter next = waiting.pollFirst();
    if (next != null) {
      awaitTurn();
      next.begin.run();
    }
  }
}
