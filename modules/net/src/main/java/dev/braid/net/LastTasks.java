package dev.braid.net;

import dev.braid.protocol.port.Clock;
import java.util.LinkedList;
import java.util.Queue;

/**
 * The tasks that a loop runs at the end of a turn, once all else has been read, run and written.
 * They get only a short time, so that turns stay short, but never so little that they starve.
 */
@SuppressWarnings("JdkObsolete") // An ArrayDeque that cannot grow on a full heap forgets them all.
final class LastTasks {
  private static final long LEAST_NANOS = Clock.MILLISECOND / 4;

  /** After a long turn, they get one part in this of its length. */
  private static final int SHARE = 4;

  /** A few for each producer, and one for each of its usual sends that has overtaken one. */
  private final Queue<Runnable> tasks = new LinkedList<>();

  private final Clock clock;

  LastTasks(Clock clock) {
    this.clock = clock;
  }

  void add(Runnable task) {
    tasks.add(task);
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Runs some, after a turn that began at that time. It must have one. */
  void runSome(long turnBegan) {
    long began = clock.nanos();
    long nanos = Math.max(LEAST_NANOS, (began - turnBegan) / SHARE);
    do {
      tasks.remove().run();
    } while (!tasks.isEmpty() && clock.nanos() - began < nanos);
  }

  /** Runs those that it has now. */
  void runAll() {
    for (int left = tasks.size(); left > 0; left--) {
      tasks.remove().run();
    }
  }
}
