package dev.braid.client.core.worker;

import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Measures a handler's capacity and utilisation. Guarded by its {@link Inbox}.
 *
 * <p>The cost of a message is the inverse of the worker's highest throughput: the time of a full
 * batch, over the batch limit and the concurrency. A lightly loaded worker never sees a full batch,
 * so that time is extrapolated from a least-squares line through its calls' sizes and times.
 */
final class HandlerTimer {
  private static final long WINDOW_NANOS = 10 * Clock.MILLISECOND;
  private static final int WINDOW_MESSAGES = 2_000;

  /** The fewest calls to fit a line through. */
  private static final int CALLS_TO_FIT = 32;

  private static final int WINDOWS = 9;
  private static final int MESSAGES_TO_TRUST = 32;

  /**
   * The variance of calls' sizes, over their mean's square, that shows what a call itself costs.
   */
  private static final double LEAST_SPREAD = 0.01;

  private record Window(long costNanos, long callNanos, long messages) {}

  private final HandlerLimits limits;
  private final ArrayDeque<Window> windows = new ArrayDeque<>();

  /** The median window, as of the last that closed. */
  private Window typical = new Window(0, 0, 0);

  // Sums over the calls of the open window, of their sizes and times.
  private int calls;
  private long sizes;
  private long times;
  private double squaredSizes;
  private double products;

  private long fixedNanos;
  private int running;
  private long runningSince;

  /** The time spent in calls, less what fuller batches would have saved. */
  private long slotNanos;

  HandlerTimer(HandlerLimits limits) {
    this.limits = limits;
  }

  /** So many calls are under way from now on. */
  void onConcurrency(int count, long now) {
    slotNanos += running * (now - runningSince);
    running = count;
    runningSince = now;
  }

  /** Returns how much of the worker's time each of the call's messages took. */
  long onHandled(int size, long nanos) {
    calls++;
    sizes += size;
    times += nanos;
    squaredSizes += (double) size * size;
    products += (double) size * nanos;
    if (isWindowFull()) {
      closeWindow();
    }
    long work = nanos;
    if (size < limits.batch() && typical.costNanos > 0) {
      work = Math.min(nanos, size * typical.costNanos * limits.concurrency());
      slotNanos -= nanos - work;
    }
    return work / size / limits.concurrency();
  }

  private boolean isWindowFull() {
    return sizes >= WINDOW_MESSAGES
        || (times >= WINDOW_NANOS * limits.concurrency()
            && (limits.batch() == 1 || calls >= CALLS_TO_FIT));
  }

  private void closeWindow() {
    if (windows.size() == WINDOWS) {
      windows.poll();
    }
    windows.add(openWindow());
    double size = (double) sizes / calls;
    if (squaredSizes / calls > (1 + LEAST_SPREAD) * size * size) {
      long fixed = (long) ((double) times / calls - slope() * size);
      fixedNanos = fixedNanos == 0 ? fixed : fixedNanos + (fixed - fixedNanos) / 4;
    }
    calls = 0;
    sizes = 0;
    times = 0;
    squaredSizes = 0;
    products = 0;
    typical = median();
  }

  private Window openWindow() {
    if (calls == 0) {
      return new Window(0, 0, 0);
    }
    double size = (double) sizes / calls;
    double nanos = (double) times / calls;
    double fullNanos = nanos + slope() * (limits.batch() - size);
    long cost = (long) (fullNanos / limits.batch() / limits.concurrency());
    return new Window(Math.max(1, cost), (long) nanos, sizes);
  }

  /** What one more message adds to a call, in the open window. */
  private double slope() {
    double size = (double) sizes / calls;
    double nanos = (double) times / calls;
    double variance = squaredSizes / calls - size * size;
    // With calls of one size, assume the worst: that a larger batch would save nothing.
    double slope = variance > 0 ? (products / calls - size * nanos) / variance : nanos / size;
    return Math.max(0, Math.min(slope, nanos / size));
  }

  /** What a call would take with no message in it; 0 if not yet known. */
  long fixedNanos() {
    return fixedNanos;
  }

  /** How many messages of a full call take this long; at least 1, and at most the batch limit. */
  int messagesIn(long nanos) {
    long each = typical.costNanos * limits.concurrency();
    return each == 0 ? limits.batch() : (int) Math.max(1, Math.min(limits.batch(), nanos / each));
  }

  /** The window of the median recent message, so that a few slow calls do not count. */
  private Window median() {
    List<Window> recent = new ArrayList<>(windows);
    recent.add(openWindow());
    recent.sort(Comparator.comparingLong(Window::costNanos));
    long messages = 0;
    for (Window window : recent) {
      messages += window.messages;
    }
    if (messages < MESSAGES_TO_TRUST && windows.size() < WINDOWS) {
      return new Window(0, 0, 0);
    }
    int median = 0;
    for (long seen = recent.get(0).messages; 2 * seen < messages; ) {
      seen += recent.get(++median).messages;
    }
    return recent.get(median);
  }

  /** 0 if not yet known. */
  long costNanos() {
    typical = median();
    return typical.costNanos;
  }

  /** How long a call usually takes; 0 if not yet known. */
  long callNanos() {
    return typical.callNanos;
  }

  /** Grows as fast as the clock while the worker is at its highest throughput, or is stuck. */
  long busyNanos(long now) {
    onConcurrency(running, now);
    return slotNanos / limits.concurrency();
  }
}
