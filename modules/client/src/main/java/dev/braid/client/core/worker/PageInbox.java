package dev.braid.client.core.worker;

import dev.braid.protocol.Invariant;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.SlicePages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * An {@link Inbox} whose pages are taken whole, in batches, and never put in calls. A slice earns
 * credit as its pages are gathered, and makes progress as their batches are confirmed.
 *
 * <p>Such a worker reports no cost. So however slow it is, no lane is split for it, and no producer
 * is held back. One thread gathers and takes, and any may confirm.
 */
public final class PageInbox {
  /** What was gathered between two takes. */
  public static final class Batch {
    private final Map<HeldSlice, SlicePages> parts = new LinkedHashMap<>();

    public List<SlicePages> parts() {
      return List.copyOf(parts.values());
    }
  }

  private final Object lock;
  private final Collection<HeldSlice> slices;
  private final Scheduler scheduler;
  private final Consumer<HeldSlice> returnOrReport;
  private Batch open = new Batch();
  private long openBytes;

  /** Slices take turns, so that a backlog in one keeps no other out of the batches. */
  private int turn;

  PageInbox(
      Object lock,
      Collection<HeldSlice> slices,
      Scheduler scheduler,
      Consumer<HeldSlice> returnOrReport) {
    this.lock = lock;
    this.slices = slices;
    this.scheduler = scheduler;
    this.returnOrReport = returnOrReport;
  }

  /** Adds the pages that have arrived to the open batch, until it has so many bytes. */
  public void gather(long enoughBytes) {
    synchronized (lock) {
      List<HeldSlice> all = List.copyOf(slices);
      for (int i = 0; i < all.size() && openBytes < enoughBytes; i++) {
        HeldSlice slice = all.get(turn % all.size());
        turn = (turn + 1) % all.size();
        long from = Math.max(slice.gatheredTo, slice.copiedTo);
        if (slice.state() == HeldSlice.State.ACTIVE && slice.pages.received() > from) {
          gather(slice, from, enoughBytes - openBytes);
        }
      }
    }
  }

  private void gather(HeldSlice slice, long from, long enoughBytes) {
    SlicePages before = open.parts.get(slice);
    List<Page> pages = before == null ? new ArrayList<>() : before.pages();
    long bytes = slice.pages.moveTo(pages, enoughBytes);
    slice.gatheredTo = slice.pages.consumed();
    slice.inCalls += before == null ? 1 : 0;
    open.parts.put(slice, slice.gathered(before == null ? from : before.from(), pages));
    openBytes += bytes;
    scheduler.charge(-bytes);
    slice.onHandled((int) bytes, 0, 0);
    returnOrReport.accept(slice);
  }

  public boolean isEmpty() {
    return open.parts.isEmpty();
  }

  public long bytes() {
    return openBytes;
  }

  /**
   * Whether a lane's children, or another worker, wait for the open batch; or it is late already.
   */
  public boolean isAwaited() {
    synchronized (lock) {
      return open.parts.keySet().stream().anyMatch(HeldSlice::isAwaited);
    }
  }

  public Batch take() {
    Batch taken = open;
    open = new Batch();
    openBytes = 0;
    return taken;
  }

  /** The batch is safe elsewhere, as is every earlier one. */
  public void confirm(Batch batch) {
    synchronized (lock) {
      batch.parts.forEach(
          (slice, part) -> {
            Invariant.check(slice.copiedTo == part.from(), "batches are confirmed in order");
            slice.copiedTo = part.to();
            slice.inCalls--;
            returnOrReport.accept(slice);
          });
    }
  }
}
