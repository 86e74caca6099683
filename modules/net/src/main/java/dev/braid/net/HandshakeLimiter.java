package dev.braid.net;

import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Limits one event loop's concurrent TLS handshakes with one node. Thousands at once would share
 * the CPU until all had timed out, and then all start again.
 *
 * <p>The queue is LIFO: the oldest request is about to time out, which wastes nothing if its
 * handshake has not started.
 */
@SuppressWarnings("FutureReturnValueIgnored") // These stages cannot fail.
final class HandshakeLimiter {
  static final int HANDSHAKES = 32;

  private final Executor loop;

  /** The handshakes of connections that are still open, in order of arrival. */
  private final TreeMap<Long, Runnable> waiting = new TreeMap<>();

  private long arrivals;
  private int begun;

  HandshakeLimiter(Executor loop) {
    this.loop = loop;
  }

  /** Queues a handshake, which is skipped if {@code over} completes first. */
  void enter(Runnable begin, CompletableFuture<?> over) {
    long number = arrivals++;
    waiting.put(number, begin);
    over.thenRun(
        () -> {
          if (waiting.remove(number) == null) {
            begun--;
            loop.execute(this::admit); // Deferred, or immediate failures would recurse.
          }
        });
    admit();
  }

  private void admit() {
    if (begun < HANDSHAKES && !waiting.isEmpty()) {
      begun++;
      waiting.pollLastEntry().getValue().run();
    }
  }
}
