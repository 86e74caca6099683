package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * One of the lobby's threads. It begins one handshake a turn, and so finishes those that it has
 * begun before it takes on more: in a crowd, none would otherwise end before it was given up on.
 *
 * <p>As at a {@link Turnstile}, the newest goes first; but only among addresses that hold about as
 * few places, so that a flood from one keeps no other waiting.
 */
final class Usher {
  private record Guest(int crowding, long number, Runnable begin) {}

  final SingleThreadIoEventLoop thread;

  private final Places places;

  /** At most one for each of the lobby's places. */
  private final TreeSet<Guest> waiting =
      new TreeSet<>(
          Comparator.comparingInt(Guest::crowding).thenComparingLong(guest -> -guest.number));

  private long arrivals;
  private boolean isDue;

  Usher(String name, Places places) {
    this.thread = Transport.newThread(name);
    this.places = places;
  }

  /** Begins a socket's handshake in its turn, unless it has closed by then. */
  void queue(Channel socket, Runnable begin) {
    Guest guest = new Guest(Integer.highestOneBit(places.heldLike(socket)), arrivals++, begin);
    waiting.add(guest);
    socket.closeFuture().addListener(closed -> waiting.remove(guest));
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
    Guest next = waiting.pollFirst();
    if (next != null) {
      awaitTurn();
      next.begin.run();
    }
  }
}
