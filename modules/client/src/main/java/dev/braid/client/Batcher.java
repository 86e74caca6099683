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
  private record Added<T>(T item, int index, Added<T> previous) {}

  private final AtomicReference<Added<T>> last = new AtomicReference<>();
  private final Executor loop;
  private final Consumer<List<T>> onBatch;

  Batcher(Executor loop, Consumer<List<T>> onBatch) {
    this.loop = loop;
    this.onBatch = onBatch;
  }

  /** If this throws, the item has not been added. */
  void add(T item) {
    Added<T> previous = last.get();
    if (previous == null
        || !last.compareAndSet(previous, new Added<>(item, previous.index + 1, previous))) {
      begin(item);
    }
  }

  private void begin(T item) {
    last.set(new Added<>(item, 0, null));
    try {
      loop.execute(this);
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
