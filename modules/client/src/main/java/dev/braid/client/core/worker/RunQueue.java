package dev.braid.client.core.worker;

import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The order in which slices have their turns with the handler. There are three ranks, and one that
 * waits is sure of a turn in {@link #TURNS_PER_SURE_TURN}.
 *
 * <ol>
 *   <li>Usual slices that keep up go by whose message came first, which gives the shortest tail.
 *   <li>Usual slices with a backlog get what those leave.
 *   <li>Surges get the rest.
 * </ol>
 *
 * <p>Within each of the last two, slices share by stride scheduling. A slice's stride is the length
 * of its queue, so a long backlog yields to a short one, and none starves.
 */
final class RunQueue {
  private static final int TURNS_PER_SURE_TURN = 16;

  /**
   * A slice with more work than this has a backlog. A flood is sealed off before it has as much.
   */
  private static final long KEEPING_UP_NANOS = 40 * Clock.MILLISECOND;

  /**
   * A page moves back by this share of the time that it has had. So pages that come together take
   * turns, as when the children of a seal start, and one large page holds up the next less.
   */
  private static final double PLACE_LOST = 0.25;

  /** Slices with longer queues than this share equally. */
  private static final int MAX_STRIDE_BYTES = 64 << 10;

  /** A key that has slices of its own is a heavy one, and yields to the others. */
  private static final int ONE_KEY_STRIDES = 4;

  private static final class Rank {
    final PriorityQueue<HeldSlice> slices =
        new PriorityQueue<>(Comparator.comparingLong(slice -> slice.pass));
    long virtualTime;

    /** How many turns in a row others have taken while it waited. */
    int passedOver;

    boolean isOwed() {
      return passedOver >= TURNS_PER_SURE_TURN - 1 && !slices.isEmpty();
    }
  }

  private final Rank prompt = new Rank();
  private final Rank behind = new Rank();
  private final Rank surges = new Rank();
  private final Rank[] ranks = {prompt, behind, surges};

  /** A moving average of the worker's time for a byte of a message; 0 until one is handled. */
  private double nanosPerByte;

  void onHandled(long bytes, long workNanos) {
    double latest = (double) workNanos / bytes;
    nanosPerByte += (latest - nanosPerByte) / (nanosPerByte == 0 ? 1 : 16);
  }

  void add(HeldSlice slice, long now) {
    Rank rank = slice.isSurge ? surges : keepsUp(slice) ? prompt : behind;
    slice.queued = true;
    if (rank != prompt) {
      slice.pass = rank.virtualTime + strideOf(slice);
    } else {
      // A sub-key's queue must not keep the place of the page behind it.
      slice.pass = slice.unblocked.isEmpty() ? placeOf(slice.pages) : now;
    }
    rank.slices.add(slice);
  }

  private long placeOf(PageQueue pages) {
    return pages.firstArrivedAt() + (long) (pages.readBytes() * nanosPerByte * PLACE_LOST);
  }

  private boolean keepsUp(HeldSlice slice) {
    return nanosPerByte > 0 && slice.pages.queuedBytes() * nanosPerByte <= KEEPING_UP_NANOS;
  }

  private static long strideOf(HeldSlice slice) {
    long bytes = Math.min(slice.pages.queuedBytes(), MAX_STRIDE_BYTES) + 1;
    return slice.oneKey ? ONE_KEY_STRIDES * bytes : bytes;
  }

  private Rank next() {
    if (surges.isOwed()) {
      return surges;
    } else if (behind.isOwed() || prompt.slices.isEmpty()) {
      return behind.slices.isEmpty() ? surges : behind;
    }
    return prompt;
  }

  boolean isSurgeOwed() {
    return surges.isOwed();
  }

  boolean isEmpty() {
    return next().slices.isEmpty();
  }

  HeldSlice peek() {
    return next().slices.peek();
  }

  HeldSlice poll() {
    Rank taker = next();
    HeldSlice slice = taker.slices.poll();
    slice.queued = false;
    taker.virtualTime = slice.pass;
    for (Rank rank : ranks) {
      rank.passedOver = rank == taker || rank.slices.isEmpty() ? 0 : rank.passedOver + 1;
    }
    return slice;
  }

  void remove(HeldSlice slice) {
    for (Rank rank : ranks) {
      rank.slices.remove(slice);
    }
    slice.queued = false;
  }
}
