package dev.braid.client;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Gives a loop all that has been added since it last looked, in order and in one task. One thread
 * at a time may add. The loop takes no lock, and nothing is kept between batches.
 */
final class Batcher<T> implements Runnable {
  /** It is urgent if it or an earlier one has asked for the loop's next turn. */
  private record Added<T>(T item, int index, boolean isUrgent, Added<T> previous) {}

  private final AtomicReference<Added<T>> last = new AtomicReference<>();
  private final Executor loop;
  private final Executor later;
  private final Consumer<List<T>> onBatch;

  Batcher(Executor loop, Consumer<List<T>> onBatch) {
    this(loop, loop, onBatch);
  }

  /** A batch with no urgent item is given to the same loop through {@code later}. */
  Batcher(Executor loop, Executor later, Consumer<List<T>> onBatch) {
    this.loop = loop;
    this.later = later;
    this.onBatch = onBatch;
  }

  void add(T item) {
    add(item, true);
  }

  /** An urgent item takes the earlier ones with it. If this throws, it has not been added. */
  void add(T item, boolean isUrgent) {
    Added<T> previous = last.get();
    if (previous != null && isUrgent && !previous.isUrgent) {
      loop.execute(this); // If that runs first, the item begins a batch.
    }
    if (previous == null
        || !last.compareAndSet(
            previous,
            new Added<>(item, previous.index + 1, isUrgent || previous.isUrgent, previous))) {
      begin(item, isUrgent);
    }
  }

  private void begin(T item, boolean isUrgent) {
    last.set(new Added<>(item, 0, isUrgent, null));
    try {
      (isUrgent ? loop : later).execute(this);
    } catch (RuntimeException | Error e) {
      last.set(null); // Or later items would wait for a task that never comes.
      throw e;
    }
  }

  /** On the loop, which may also call it ahead of its task. */
  @Override
  public void run() {
    Added<T> added = last.getAndSet(null);
    if (added != null) {
      @SuppressWarnings("unchecked") // It is only ever seen as a list.
      T[] batch = (T[]) new Object[added.index + 1];
      for (; added != null; added = added.previous) {
        batch[added.index] = added.item;
      }
      onBatch.accept(Arrays.asList(batch));
    }
  }
}
