package dev.braid.sim.world;

import java.util.Arrays;

/**
 * Tasks by time, and then in the order of their adding. It is a heap whose keys lie side by side: a
 * {@code PriorityQueue} misses the cache at each comparison, which took a tenth of a large run.
 */
final class EventQueue {
  private static final int CHILDREN = 4;

  /** Each task's time, and then its number. */
  private long[] keys = new long[128];

  private Runnable[] tasks = new Runnable[64];
  private int size;
  private long added;

  /** {@link Long#MAX_VALUE} if it is empty. */
  long firstTime() {
    return size == 0 ? Long.MAX_VALUE : keys[0];
  }

  void add(long time, Runnable task) {
    if (size == tasks.length) {
      tasks = Arrays.copyOf(tasks, 2 * size);
      keys = Arrays.copyOf(keys, 4 * size);
    }
    int hole = size++;
    while (hole > 0 && time < keys[2 * ((hole - 1) / CHILDREN)]) {
      hole = fill(hole, (hole - 1) / CHILDREN);
    }
    keys[2 * hole] = time;
    keys[2 * hole + 1] = added++;
    tasks[hole] = task;
  }

  Runnable removeFirst() {
    Runnable first = tasks[0];
    int last = --size;
    int hole = 0;
    while (hole != last) {
      int least = last;
      int end = Math.min(last, CHILDREN * hole + CHILDREN + 1);
      for (int child = CHILDREN * hole + 1; child < end; child++) {
        least = isBefore(child, least) ? child : least;
      }
      hole = fill(hole, least);
    }
    tasks[last] = null;
    return first;
  }

  private boolean isBefore(int one, int other) {
    return keys[2 * one] == keys[2 * other]
        ? keys[2 * one + 1] < keys[2 * other + 1]
        : keys[2 * one] < keys[2 * other];
  }

  /** Returns the new hole. */
  private int fill(int hole, int from) {
    keys[2 * hole] = keys[2 * from];
    keys[2 * hole + 1] = keys[2 * from + 1];
    tasks[hole] = tasks[from];
    return from;
  }
}
