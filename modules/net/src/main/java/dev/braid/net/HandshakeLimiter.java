package dev.braid.net;

import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Lets one loop's dials of one node, with their handshakes, begin a few at a time. Thousands at
 * once would share the processor until all had timed out, and then all begin again.
 *
 * <p>The newest goes first. The oldest is about to be given up on, which costs nothing only so long
 * as it has not begun.
 */
@SuppressWarnings("FutureReturnValueIgnored") // These stages cannot fail.
final class HandshakeLimiter {
  static final int HANDSHAKES = 32;

  private final Executor loop;

  /** In order of arrival. Each is of a connection that its owner has yet to close. */
  private final TreeMap<Long, Runnable> waiting = new TreeMap<>();

  private long arrivals;
  private int begun;

  HandshakeLimiter(Executor loop) {
    this.loop = loop;
  }

  /** Begins a handshake in its turn, unless it is over by then. */
  void enter(Runnable begin, CompletableFuture<?> over) {
    long number = arrivals++;
    waiting.put(number, begin);
    over.thenRun(
        () -> {
          if (waiting.remove(number) == null) {
            begun--;
            loop.execute(this::admit); // Not here, or a line of instant failures would recurse.
          }
        });
    admit();
  }

  boolean isFull() {
    return begun >= HANDSHAKES;
  }

  private void admit() {
    if (!isFull() && !waiting.isEmpty()) {
      begun++;
      waiting.pollLastEntry().getValue().run();
    }
  }
}
