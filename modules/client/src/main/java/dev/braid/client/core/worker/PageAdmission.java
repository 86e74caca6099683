package dev.braid.client.core.worker;

import dev.braid.protocol.model.Page;
import dev.braid.protocol.port.Clock;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decides which pages fit in a worker's buffer. Guarded by its {@link Inbox}.
 *
 * <p>Each slice has an equal share, within which credit keeps it. But a large message may overrun a
 * share, and shares shrink as slices are added. A page that does not fit is dropped, and its leader
 * sends it again: when the {@link RoomQueue} has room for it, or after a timeout.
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
  private final RoomQueue room;

  /** In the order in which they were granted. */
  private final Collection<HeldSlice> slices;

  PageAdmission(Scheduler scheduler, Collection<HeldSlice> slices) {
    this.bufferBytes = scheduler.admittedBytes();
    this.room = new RoomQueue(scheduler, slices);
    this.scheduler = scheduler;
    this.slices = slices;
  }

  /** One share is kept for the next slice. */
  int shareBytes() {
    return bufferBytes / (slices.size() + 1);
  }

  /** Returns whether the page fits, after making room for it if that is allowed. */
  boolean admit(HeldSlice slice, Page page, long now, Consumer<HeldSlice> evict) {
    if (page.to() <= slice.pages.received() || page.items().length == 0) {
      return true; // It takes no room.
    } else if (slice.pages.isEarly(page)) {
      return !room.contains(slice) && fits(slice, page);
    } else if (wouldBackOffAlone(slice, page) && slice.backOffAhead(now)) {
      return false;
    } else if (!fits(slice, page)) {
      slice.awaitRoomUntil(now + RESEND_NANOS);
      makeRoom(slice, page, now, evict);
    }
    boolean admitted = slice.state() != HeldSlice.State.RETURNED && fits(slice, page);
    if (admitted) {
      slice.awaitRoomUntil(now);
    }
    if (admitted || !isItsTurn(slice, page)) {
      room.remove(slice);
    } else {
      room.add(slice, page.items().length);
    }
    return admitted;
  }

  /** A page that is taken alone would keep all others out until its slice could be evicted. */
  private boolean wouldBackOffAlone(HeldSlice slice, Page page) {
    return page.items().length > bufferBytes
        && slice.pages.received() == slice.handled()
        && slice.isRetrying();
  }

  /** At each tick. Makes room for the page that has waited longest, and asks for those that fit. */
  void tick(long now, Consumer<HeldSlice> evict, Consumer<HeldSlice> askAgain) {
    room.prune(now);
    HeldSlice first = room.first();
    if (first != null && !room.wouldFit(first, scheduler.heldBytes())) {
      dropEarlyPages();
      evictFailingFor(first, evict);
    }
    room.askAgain(askAgain);
    for (HeldSlice slice : slices) {
      if (slice.endBackOff(now)) {
        askAgain.accept(slice);
      }
    }
  }

  /** Other slices free their room by themselves. The largest go first, so that few need to. */
  private void evictFailingFor(HeldSlice first, Consumer<HeldSlice> evict) {
    List<HeldSlice> failing =
        slices.stream()
            .filter(HeldSlice::isBackingOff)
            .sorted(Comparator.comparingLong(HeldSlice::bytes).reversed())
            .toList();
    long bytes = failing.stream().mapToLong(HeldSlice::bytes).sum();
    for (int i = 0; !room.wouldFit(first, bytes); i++) {
      bytes -= failing.get(i).bytes();
      evict.accept(failing.get(i));
    }
  }

  private void dropEarlyPages() {
    for (HeldSlice slice : slices) {
      scheduler.charge(slice.pages.queuedBytes() - slice.pages.bytes());
      slice.pages.dropEarlyPages();
    }
  }

  private void makeRoom(HeldSlice slice, Page page, long now, Consumer<HeldSlice> evict) {
    dropEarlyPages();
    if (!fits(slice, page) && isEvictable(slice) && !slice.isIsolated()) {
      evict.accept(slice);
    } else if (slice.bytes() == 0 && slice.isRetrying() && isFirstInLine(slice, now)) {
      for (HeldSlice other : List.copyOf(slices)) {
        if (!isItsTurn(slice, page) && isEvictable(other) && other.isRetrying()) {
          evict.accept(other);
        }
      }
    }
  }

  private boolean fits(HeldSlice slice, Page page) {
    return room.hasRoom(slice, page.items().length) && isItsTurn(slice, page);
  }

  private boolean isItsTurn(HeldSlice slice, Page page) {
    if (!slice.isRetrying() || slice.bytes() + page.items().length <= shareBytes()) {
      return true;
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
