package dev.braid.client.core.worker;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The order in which slices have their turns with the handler. Usual traffic goes first, and surges
 * get what is left, but at least one turn in {@link #TURNS_PER_SURGE}.
 *
 * <p>Within each of the two, slices share by stride scheduling. A slice's stride is the length of
 * its queue, so one with a backlog yields to those that are keeping up, and none starves.
 */
final class RunQueue {
  private static final int TURNS_PER_SURGE = 16;

  /** Slices with longer queues than this share equally. */
  private static final int MAX_STRIDE_BYTES = 64 << 10;

  /** A key that has slices of its own is a heavy one, and yields to the others. */
  private static final int ONE_KEY_STRIDES = 4;

  private static final class Strides {
    final PriorityQueue<HeldSlice> slices =
        new PriorityQueue<>(Comparator.comparingLong(slice -> slice.pass));
    long virtualTime;
  }

  private final Strides usual = new Strides();
  private final Strides surges = new Strides();

  /** How many turns in a row have been taken while a surge waited. */
  private int passedOver;

  void add(HeldSlice slice) {
    Strides strides = stridesOf(slice);
    slice.queued = true;
    slice.pass = strides.virtualTime + strideOf(slice);
    strides.slices.add(slice);
  }

  private static long strideOf(HeldSlice slice) {
    long bytes = Math.min(slice.pages.queuedBytes(), MAX_STRIDE_BYTES) + 1;
    return slice.oneKey ? ONE_KEY_STRIDES * bytes : bytes;
  }

  private Strides stridesOf(HeldSlice slice) {
    return slice.isSurge ? surges : usual;
  }

  private Strides next() {
    return usual.slices.isEmpty() || isSurgeOwed() ? surges : usual;
  }

  boolean isSurgeOwed() {
    return passedOver >= TURNS_PER_SURGE - 1 && !surges.slices.isEmpty();
  }

  boolean isEmpty() {
    return usual.slices.isEmpty() && surges.slices.isEmpty();
  }

  HeldSlice peek() {
    return next().slices.peek();
  }

  HeldSlice poll() {
    Strides strides = next();
    HeldSlice slice = strides.slices.poll();
    slice.queued = false;
    strides.virtualTime = slice.pass;
    passedOver = strides == usual && !surges.slices.isEmpty() ? passedOver + 1 : 0;
    return slice;
  }

  void remove(HeldSlice slice) {
    stridesOf(slice).slices.remove(slice);
    slice.queued = false;
  }
}
