package dev.braid.client.core;

import dev.braid.protocol.model.Page;
import dev.braid.protocol.port.Clock;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decides which pages fit in a worker's buffer. Guarded by its {@link Inbox}.
 *
 * <p>Each slice has an equal share, within which credit keeps it. But a large message may overrun a
 * share, and shares shrink as slices are added. A page that does not fit is dropped, and its leader
 * sends it again.
 *
 * <p>A message that keeps failing is never freed by being handled. So a slice that one has put over
 * its share is evicted when its room is needed: it is returned to its leader, which isolates the
 * message. Slices that are granted with such a message may overrun their shares only within half of
 * the buffer, and take turns in that half, first come, first served.
 */
final class PageAdmission {
  /** A leader resends a dropped page more often than this, unless it has lost the slice. */
  private static final long RESEND_NANOS = 5 * Clock.SECOND;

  private final int bufferBytes;
  private final Scheduler scheduler;

  /** In the order in which they were granted. */
  private final Collection<HeldSlice> slices;

  PageAdmission(int bufferBytes, Scheduler scheduler, Collection<HeldSlice> slices) {
    this.bufferBytes = bufferBytes;
    this.scheduler = scheduler;
    this.slices = slices;
  }

  /** One share is kept for the next slice. */
  int shareBytes() {
    return bufferBytes / (slices.size() + 1);
  }

  /** Returns whether the page fits, after making room for it if that is allowed. */
  boolean admit(HeldSlice slice, Page page, long now, Consumer<HeldSlice> evict) {
    if (!fits(slice, page) && !slice.pages.isEarly(page)) {
      slice.awaitRoomUntil(now + RESEND_NANOS);
      makeRoom(slice, page, now, evict);
    }
    boolean admitted = slice.state() != HeldSlice.State.RETURNED && fits(slice, page);
    if (admitted) {
      slice.awaitRoomUntil(now);
    }
    return admitted;
  }

  private void makeRoom(HeldSlice slice, Page page, long now, Consumer<HeldSlice> evict) {
    for (HeldSlice other : slices) {
      scheduler.charge(other.pages.queuedBytes() - other.pages.bytes());
      other.pages.dropEarlyPages();
    }
    if (!fits(slice, page) && isEvictable(slice) && !slice.isIsolated()) {
      evict.accept(slice);
    } else if (slice.bytes() == 0 && (!slice.isRetrying() || isFirstInLine(slice, now))) {
      for (HeldSlice other : List.copyOf(slices)) {
        if (!fits(slice, page) && isEvictable(other) && (other.isRetrying() || isFull())) {
          evict.accept(other);
        }
      }
    }
  }

  private boolean isFull() {
    return scheduler.heldBytes() >= bufferBytes;
  }

  private boolean fits(HeldSlice slice, Page page) {
    if (isFull() || !slice.isRetrying() || slice.bytes() + page.items().length <= shareBytes()) {
      return !isFull();
    }
    long overrun =
        slices.stream()
            .filter(other -> other.isRetrying() && other.bytes() > shareBytes())
            .mapToLong(HeldSlice::bytes)
            .sum();
    return overrun == 0 || overrun + page.items().length <= bufferBytes / 2;
  }

  private boolean isEvictable(HeldSlice slice) {
    return slice.bytes() > shareBytes() && slice.isBackingOff();
  }

  private boolean isFirstInLine(HeldSlice slice, long now) {
    return slices.stream()
        .filter(other -> other.isRetrying() && other.bytes() == 0 && other.awaitsRoom(now))
        .findFirst()
        .equals(Optional.of(slice));
  }
}
