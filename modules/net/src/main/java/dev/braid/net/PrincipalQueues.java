package dev.braid.net;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Shares a node's loop among principals by deficit round robin, charging each the time that its
 * requests really take, refusals included. A lone principal may use all of the loop.
 *
 * <p>Any request may need a reply, so a principal with no room in the memory budget loses its turns
 * until it has some. Owned by the loop.
 */
final class PrincipalQueues {
  private static final long QUANTUM_NANOS = Clock.MILLISECOND / 4;

  /** Work that the loop does for a principal. */
  interface Event extends Runnable {
    /** The memory that is charged while the event waits, and released when it runs. */
    int bytes();
  }

  /** One principal's events, in the order of their arrival. */
  final class Queue {
    private final MemoryAccount memory;
    private final ArrayDeque<Event> events = new ArrayDeque<>();
    private final Set<Runnable> closes = new LinkedHashSet<>();
    private long bytes;
    private long deficitNanos;
    private boolean isActive;

    private Queue(MemoryAccount memory) {
      this.memory = memory;
    }

    void add(Event event) {
      if (!isActive) {
        isActive = true;
        active.add(this);
      }
      events.add(event);
      bytes += event.bytes();
    }

    /**
     * A connection's close follows its requests, unless the principal runs out of room. Then it
     * overtakes them, since a session releases its charges only as it closes.
     */
    void addClose(Runnable close) {
      closes.add(close);
      add(
          new Event() {
            @Override
            public void run() {
              if (closes.remove(close)) {
                close.run();
              }
            }

            @Override
            public int bytes() {
              return 0;
            }
          });
    }

    private void runCloses() {
      List<Runnable> due = List.copyOf(closes);
      closes.clear();
      due.forEach(loop::run);
    }

    /** The queued bytes do not count against the budget, since only serving them releases them. */
    private boolean isReady() {
      return !events.isEmpty() && memory.hasRoomFor(-bytes);
    }

    /** Handles events until its quantum is spent. Any excess is deducted from the next quantum. */
    private void takeTurn() {
      deficitNanos = Math.min(deficitNanos, 0) + QUANTUM_NANOS;
      for (long before = System.nanoTime(); deficitNanos > 0 && isReady(); ) {
        Event event = events.remove();
        bytes -= event.bytes();
        loop.run(event);
        long now = System.nanoTime();
        deficitNanos -= now - before;
        before = now;
      }
    }
  }

  private final NettyLoop loop;

  /** Bounded by the names that the access rules have had. */
  private final Map<String, Queue> byPrincipal = new HashMap<>();

  /** The queues that hold events, in the order of their turns. */
  private final ArrayDeque<Queue> active = new ArrayDeque<>();

  PrincipalQueues(NettyLoop loop) {
    this.loop = loop;
  }

  Queue of(MemoryAccount memory) {
    return byPrincipal.computeIfAbsent(memory.principal(), name -> new Queue(memory));
  }

  boolean isEmpty() {
    return active.isEmpty();
  }

  /** Gives queues their turns for about this long. Returns true if more could be served at once. */
  boolean serveFor(long nanos) {
    long began = System.nanoTime();
    for (int skipped = 0; skipped < active.size(); ) {
      if (System.nanoTime() - began >= nanos) {
        return true;
      }
      Queue queue = active.remove();
      skipped = queue.isReady() ? 0 : skipped + 1;
      if (skipped == 0) {
        queue.takeTurn();
      } else {
        queue.runCloses();
      }
      queue.isActive = !queue.events.isEmpty();
      if (queue.isActive) {
        active.add(queue);
      }
    }
    return false;
  }
}
