package dev.braid.net;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Carries tasks from one loop to another, in order, in batches and without a lock. It has no bound
 * of its own: frames are charged for before they are added, to a {@link ReadCredit} or to {@link
 * ClientWrites}, and a socket has only a few other tasks in it at once.
 */
final class Mailbox {
  private final NettyLoop to;
  private final Queue<List<Runnable>> posted = new ConcurrentLinkedQueue<>();
  private final Runnable collect = this::collect;

  /** The sender's. */
  private List<Runnable> gathered = new ArrayList<>();

  Mailbox(NettyLoop to) {
    this.to = to;
  }

  /** On the sender's loop. It waits for the next {@link #post}. */
  void add(Runnable task) {
    gathered.add(task);
  }

  boolean hasUnposted() {
    return !gathered.isEmpty();
  }

  /** On the sender's loop. */
  void post() {
    if (!gathered.isEmpty()) {
      List<Runnable> batch = gathered;
      gathered = new ArrayList<>();
      posted.add(batch);
      to.later(collect);
    }
  }

  /** On the receiver's loop, which need not wait for the task that does this. */
  void collect() {
    for (List<Runnable> batch; (batch = posted.poll()) != null; ) {
      batch.forEach(Runnable::run);
    }
  }
}
