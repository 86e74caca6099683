package dev.braid.history;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Reads a query's messages from a running cluster, lane by lane and parents first, so each sub-key
 * is in order. It joins no group, commits nothing, and holds back no retention.
 */
public final class LiveReader {
  private final LiveLanes lanes;
  private final Bookmark bookmark;
  private final Offsets given;
  private final Receiver receiver;
  private long totalOffsets;
  private long readOffsets;

  private LiveReader(LiveLanes lanes, Bookmark bookmark, Receiver receiver) {
    this.lanes = lanes;
    this.bookmark = bookmark;
    this.given = bookmark.given();
    this.receiver = receiver;
  }

  /** Gives what lies between the bookmark and the lanes' ends. False if it was told to stop. */
  public static boolean read(LiveLanes lanes, Bookmark bookmark, Receiver receiver) {
    return new LiveReader(lanes, bookmark, receiver).read();
  }

  private boolean read() {
    List<LiveLanes.Located> all = lanes.parentsFirst();
    if (bookmark.bindTo(lanes.clusterId(), lanes.topic().id())) {
      bookmark.noteDropped(lanes.droppedMillis());
      all.forEach(it -> given.raise(it.id(), Range.ALL, it.extent().start()));
    } else if (bookmark.manifest() == 0) { // No lane is retired before it is archived.
      all.stream().filter(lanes::lacksAParent).forEach(this::checkParents);
    }
    lanes.absentParents().forEach(parent -> given.raise(parent, Range.ALL, Offsets.FINISHED));
    for (LiveLanes.Located lane : all) {
      LaneExtent extent = lane.extent();
      if (extent.from() > extent.start()
          || extent.droppedMillis() < bookmark.query().fromMillis()) {
        given.raise(lane.id(), Range.ALL, extent.from());
      }
      totalOffsets += Math.max(0, extent.to() - nextIn(lane));
    }
    return all.stream().allMatch(this::read);
  }

  private void checkParents(LiveLanes.Located child) {
    Set<Long> absent = lanes.absentParents();
    for (long parent : child.lane().parents()) {
      if (absent.contains(parent) && given.lowest(parent, Range.ALL) != Offsets.FINISHED) {
        receiver.onMissing("lane " + parent + ", offsets from " + given.lowest(parent, Range.ALL));
        given.raise(parent, Range.ALL, Offsets.FINISHED);
      }
    }
  }

  private long nextIn(LiveLanes.Located lane) {
    return given.lowest(lane.id(), lanes.rangeIn(lane));
  }

  private boolean read(LiveLanes.Located lane) {
    LaneExtent extent = lane.extent();
    for (long from = nextIn(lane); from < extent.to(); from = nextIn(lane)) {
      if (!wantsMore()) {
        return false;
      }
      Optional<Page> page = lanes.search(lane, from, extent.to());
      long to = page.map(Page::to).orElseGet(() -> Math.min(extent.to(), lanes.startNow(lane)));
      if (page.isEmpty()) {
        receiver.onMissing(new Span(lane.id(), Range.ALL, from, to).toString());
      } else if (!give(page.get())) {
        return false;
      }
      given.raise(lane.id(), Range.ALL, to);
      readOffsets += to - from;
    }
    if (extent.to() < extent.end() || !extent.children().isEmpty()) {
      given.raise(lane.id(), Range.ALL, Offsets.FINISHED);
    }
    return true;
  }

  private boolean give(Page page) {
    for (Page.Reader reader = new Page.Reader(page); reader.hasNext(); ) {
      Page.Item item = reader.nextItem();
      Delivery delivery = item.decode(1);
      if (!given.hasPassed(item) && bookmark.query().matches(delivery)) {
        if (!wantsMore()) {
          return false;
        }
        receiver.onMessage(delivery);
        given.raise(item.lane(), Range.ALL, item.offset() + 1);
      }
    }
    return true;
  }

  private boolean wantsMore() {
    return receiver.wantsMore((double) readOffsets / Math.max(1, totalOffsets));
  }
}
