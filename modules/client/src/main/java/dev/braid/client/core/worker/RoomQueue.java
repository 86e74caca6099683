package dev.braid.client.core.worker;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps pages within a limit, and the slices whose next page did not fit in order. Guarded by its
 * {@link Inbox}.
 *
 * <p>Room is kept for the first of them that holds nothing, or smaller pages could take it for
 * ever. One that holds something has none kept: it may be in its own way. While failing messages
 * that cannot yet be evicted are in the way, it is kept only from more of those.
 */
final class RoomQueue {
  private static final class Dropped {
    int bytes;
    boolean askedFor;
  }

  private final Scheduler scheduler;
  private final Collection<HeldSlice> slices;
  private final Map<HeldSlice, Dropped> waiting = new LinkedHashMap<>();

  RoomQueue(Scheduler scheduler, Collection<HeldSlice> slices) {
    this.slices = slices;
    this.scheduler = scheduler;
  }

  /** A slice that is waiting already keeps its place. */
  void add(HeldSlice slice, int bytes) {
    Dropped page = waiting.computeIfAbsent(slice, any -> new Dropped());
    page.bytes = bytes;
    page.askedFor = false;
  }

  boolean contains(HeldSlice slice) {
    return waiting.containsKey(slice);
  }

  void remove(HeldSlice slice) {
    waiting.remove(slice);
  }

  /** The slice for which room is kept; or null. */
  HeldSlice first() {
    if (!waiting.isEmpty()) {
      for (HeldSlice slice : waiting.keySet()) {
        if (slice.bytes() == 0) {
          return slice;
        }
      }
    }
    return null;
  }

  boolean hasRoom(HeldSlice slice, int bytes) {
    return fitsBeside(scheduler.heldBytes() + keptFrom(slice, first()), bytes);
  }

  private long keptFrom(HeldSlice slice, HeldSlice first) {
    return first != null
            && first != slice
            && (slice.isRetrying() || wouldFit(first, lastingBytes()))
        ? waiting.get(first).bytes
        : 0;
  }

  /** A message that failed under an earlier grant may wait seconds for its second attempt here. */
  private long lastingBytes() {
    return slices.stream()
        .filter(slice -> slice.isRetrying() && !slice.isBackingOff())
        .mapToLong(slice -> slice.failingBytes)
        .sum();
  }

  /** Whether a waiting slice's page would fit, if so much else were held. */
  boolean wouldFit(HeldSlice slice, long otherBytes) {
    return fitsBeside(otherBytes, waiting.get(slice).bytes);
  }

  /** A page that is over the limit is taken alone. */
  private boolean fitsBeside(long otherBytes, int bytes) {
    return otherBytes == 0 || otherBytes + bytes <= scheduler.admittedBytes();
  }

  /** Forgets slices that have been returned, or whose leaders have stopped sending. */
  void prune(long now) {
    waiting
        .keySet()
        .removeIf(slice -> slice.state() == HeldSlice.State.RETURNED || !slice.awaitsRoom(now));
  }

  /** Asks, once, for each of the pages that would now fit together. */
  void askAgain(Consumer<HeldSlice> ask) {
    HeldSlice first = first();
    long held = scheduler.heldBytes();
    long taken = held;
    for (Map.Entry<HeldSlice, Dropped> next : waiting.entrySet()) {
      Dropped page = next.getValue();
      if (fitsBeside(
          next.getKey() == first ? held : taken + keptFrom(next.getKey(), first), page.bytes)) {
        taken += next.getKey() == first ? 0 : page.bytes;
        if (!page.askedFor) {
          page.askedFor = true;
          ask.accept(next.getKey());
        }
      }
    }
  }
}
