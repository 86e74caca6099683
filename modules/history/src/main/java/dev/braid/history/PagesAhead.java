package dev.braid.history;

import dev.braid.protocol.model.Page;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One lane's pages. It asks for the next while its caller works through the last. */
final class PagesAhead {
  private final LiveLanes lanes;
  private final LiveLanes.Located lane;
  private CompletableFuture<Optional<Page>> next;
  private long nextFrom = -1;

  PagesAhead(LiveLanes lanes, LiveLanes.Located lane) {
    this.lanes = lanes;
    this.lane = lane;
  }

  /** As {@link LiveLanes#search}, up to the end of the lane's extent. */
  Optional<Page> from(long offset) {
    // An early search that has failed is made again, so that the caller sees only its own failure.
    Optional<Page> early =
        offset == nextFrom ? next.exceptionally(_ -> Optional.empty()).join() : Optional.empty();
    Optional<Page> page = early.or(() -> search(offset));
    long to = page.map(Page::to).orElse(Long.MAX_VALUE);
    nextFrom = to < lane.extent().to() ? to : -1;
    if (nextFrom >= 0) {
      next = CompletableFuture.supplyAsync(() -> search(to), Thread::startVirtualThread);
    }
    return page;
  }

  private Optional<Page> search(long offset) {
    return lanes.search(lane, offset, lane.extent().to());
  }
}
