package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * One of the {@link TlsAcceptor}'s threads. It begins one handshake a turn, and so finishes those
 * that it has begun before it takes on more: in a crowd, none would otherwise end before it was
 * given up on.
 *
 * <p>As at a {@link HandshakeLimiter}, the newest goes first; but only among addresses that hold
 * about as few slots, so that a flood from one keeps no other waiting.
 */
final class HandshakeThread {
  private record Waiter(int crowding, long number, Runnable begin) {}

  final SingleThreadIoEventLoop thread;

  private final ConnectionSlots slots;

  /** At most one for each of the slots. */
  private final TreeSet<Waiter> waiting =
      new TreeSet<>(
          Comparator.comparingInt(Waiter::crowding).thenComparingLong(waiter -> -waiter.number));

  private long arrivals;
  private boolean isDue;

  HandshakeThread(String name, ConnectionSlots slots) {
    this.thread = Transport.newThread(name);
    this.slots = slots;
  }

  /** Begins a socket's handshake in its turn, unless it has closed by then. */
  void queue(Channel socket, Runnable begin) {
    Waiter waiter = new Waiter(Integer.highestOneBit(slots.heldLike(socket)), arrivals++, begin);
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
