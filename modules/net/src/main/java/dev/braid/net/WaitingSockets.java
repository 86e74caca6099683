package dev.braid.net;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The sockets of one I/O thread whose {@link ReadGate} is shut until their principal has room. */
@SuppressWarnings("FutureReturnValueIgnored") // The timer cannot fail, and is never cancelled.
final class WaitingSockets {
  private static final long RETRY_MILLIS = 1;

  /** Thousands that were read together would only wait again, so the number doubles from this. */
  private static final int FIRST_RESUMED = 32;

  private static final class Line {
    final ArrayDeque<Runnable> resumes = new ArrayDeque<>();
    int batch;
  }

  private final ScheduledExecutorService thread;
  private final Map<PrincipalQueues.Queue, Line> lines = new HashMap<>();

  WaitingSockets(ScheduledExecutorService thread) {
    this.thread = thread;
  }

  void add(PrincipalQueues.Queue principal, Runnable resume) {
    if (lines.isEmpty()) {
      retryLater();
    }
    Line line = lines.computeIfAbsent(principal, unused -> new Line());
    line.resumes.add(resume);
    line.batch = FIRST_RESUMED;
  }

  private void retryLater() {
    if (!thread.isShutdown()) {
      thread.schedule(this::retry, RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void retry() {
    lines.forEach(
        (principal, line) -> {
          if (principal.hasRoom()) {
            for (int left = line.batch; left > 0 && !line.resumes.isEmpty(); left--) {
              line.resumes.remove().run();
            }
            line.batch *= 2;
          }
        });
    lines.values().removeIf(line -> line.resumes.isEmpty());
    if (!lines.isEmpty()) {
      retryLater();
    }
  }
}
