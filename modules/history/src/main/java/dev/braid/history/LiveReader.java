package dev.braid.history;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Reads a query's messages from a running cluster, lane by lane and parents first, so each sub-key
 * is in order. It joins no group, commits nothing, and holds back no retention.
 */
public final class LiveReader {
  /** A running archive records within about two seconds that a lane has been retired. */
  private static final Duration RETIREMENT_WAIT = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(250);

  private final Optional<Archived> archive;
  private final LiveLanes lanes;
  private final Bookmark bookmark;
  private final Offsets given;
  private final Receiver receiver;
  private long totalOffsets;
  private long readOffsets;

  private LiveReader(
      Optional<Archived> archive, LiveLanes lanes, Bookmark bookmark, Receiver receiver) {
    this.archive = archive;
    this.lanes = lanes;
    this.bookmark = bookmark;
    this.given = bookmark.given();
    this.receiver = receiver;
  }

  /** Gives what lies between the bookmark and the lanes' ends. False if it was told to stop. */
  public static boolean read(LiveLanes lanes, Bookmark bookmark, Receiver receiver) {
    return new LiveReader(Optional.empty(), lanes, bookmark, receiver).read();
  }

  /** Reads an archive first, and again at any gap. It throws if that lacks what has expired. */
  public static boolean read(
      Archived archive, LiveLanes lanes, Bookmark bookmark, Receiver receiver) {
    lanes.requireHistoryOf(bookmark);
    return archive.catchUp()
        && new LiveReader(Optional.of(archive), lanes, bookmark, receiver).read();
  }

  private boolean read() {
    List<LiveLanes.Located> all = lanes.parentsFirst();
    boolean isNew = bookmark.bindTo(lanes.clusterId(), lanes.topic().id());
    if (archive.isEmpty() && bookmark.hasPassedItsSpan()) {
      lanes.requireHistoryOf(bookmark);
      return true;
    } else if (archive.isPresent() && !awaitAncestors(archive.get())) {
      return false;
    }
    List<Long> older = archive.isEmpty() ? skipAncestors(isNew) : List.of();
    lanes.requireHistoryOf(bookmark);
    if (isNew) {
      bookmark.noteDropped(lanes.droppedMillis());
      all.forEach(it -> pass(it, it.extent().start()));
    }
    lanes.retiredEnds().forEach(bookmark::noteRetired);
    Stream.concat(lanes.retiredWithNoEnd(), older.stream()).forEach(bookmark::noteRetired);
    Stream.concat(lanes.absentAncestors(), older.stream())
        .forEach(it -> given.raise(it, Range.ALL, Offsets.FINISHED));
    for (LiveLanes.Located lane : all) {
      LaneExtent extent = lane.extent();
      bookmark.noteHistory(Bookmark.LaneHistory.of(lane));
      if (extent.from() > extent.start()
          || extent.droppedMillis() < bookmark.query().fromMillis()) {
        pass(lane, extent.from());
      }
      totalOffsets += Math.max(0, extent.to() - nextIn(lane));
    }
    return all.stream().allMatch(this::read);
  }

  /** Returns the lanes that it has reported, and that no lane names. */
  private List<Long> skipAncestors(boolean isNew) {
    Set<String> missing = new LinkedHashSet<>();
    for (LiveLanes.Located child : lanes.parentsFirst()) {
      List<String> unread = unreadBefore(child);
      missing.addAll(unread);
      if (!unread.isEmpty() && child.lane().epoch() > 1) {
        bookmark.noteSkippedLanes();
      }
    }
    Set<Long> nearest = lanes.retiredEnds().keySet();
    for (Span beyond : bookmark.lowGuesses(lanes.distantEnds())) {
      if (nearest.contains(beyond.lane())) {
        missing.add(beyond.toString()); // A rollback may have added them since it was named.
      }
      bookmark.replaceGuess(beyond);
    }
    if (isNew || missing.isEmpty()) {
      return List.of();
    }
    missing.forEach(receiver::onMissing);
    bookmark.noteGap(lanes.droppedMillis());
    return reportOlderAncestors();
  }

  /** A lane knows only its nearest ancestors that had messages. Those may hide others. */
  private List<Long> reportOlderAncestors() {
    List<Long> seen = bookmark.claims().map(StampedOffset::lane).distinct().sorted().toList();
    List<Long> nearest =
        Stream.concat(lanes.retiredEnds().keySet().stream(), lanes.retiredWithNoEnd()).toList();
    List<Long> older =
        seen.stream()
            .filter(it -> lanes.isAbsent(it) && !nearest.contains(it))
            .filter(it -> !bookmark.isFinishedWith(it))
            .toList();
    older.forEach(
        it -> receiver.onMissing(restOf(it, bookmark.query().range()) + ", if it had any"));
    if (!nearest.stream().allMatch(it -> seen.contains(it) || bookmark.isFinishedWith(it))) {
      receiver.onMissing("any messages of other lanes that came and went since the last read");
    }
    return older;
  }

  private String restOf(long lane, Range wanted) {
    return "lane " + lane + ", offsets from " + given.lowest(lane, wanted);
  }

  /** False if it was told to stop. */
  private boolean awaitAncestors(Archived archived) {
    long began = System.nanoTime();
    for (LiveLanes.Located child : lanes.parentsFirst()) {
      while (!unreadBefore(child).isEmpty()
          && !archived.hasGiven(unfinishedParentsOf(child), child.id(), lanes.rangeIn(child))) {
        if (System.nanoTime() - began > RETIREMENT_WAIT.toNanos()) {
          throw lacking(unreadBefore(child).getFirst());
        }
        LockSupport.parkNanos(POLL.toNanos());
        if (!archived.catchUp()) {
          return false;
        }
      }
    }
    return true;
  }

  private IllegalStateException lacking(String which) {
    return new IllegalStateException(
        "the cluster has dropped "
            + which
            + ", and "
            + archive.orElseThrow()
            + " does not show that it has those. It may be an old copy, or have no copier");
  }

  /** What a lane's retired ancestors may have had that was not given. */
  private List<String> unreadBefore(LiveLanes.Located child) {
    List<Long> parents = unfinishedParentsOf(child);
    Range wanted = lanes.rangeIn(child);
    if (parents.isEmpty()
        || !lanes.lacksAParent(child)
        || child.extent().bornMillis() < bookmark.query().fromMillis()) {
      return List.of();
    } else if (child.extent().earlier().isEmpty()) {
      return parents.stream().map(it -> restOf(it, wanted)).toList();
    }
    List<Span> retired =
        lanes.nearestAncestors(child).stream()
            .filter(it -> lanes.isAbsent(it.lane()))
            .map(it -> new Span(it.lane(), it.range(), 0, it.end()))
            .toList();
    return given.ahead(retired).stream().map(Span::toString).toList();
  }

  private List<Long> unfinishedParentsOf(LiveLanes.Located child) {
    return child.lane().parents().stream()
        .filter(it -> lanes.isAbsent(it) && !bookmark.isFinishedWith(it))
        .toList();
  }

  private long nextIn(LiveLanes.Located lane) {
    return given.lowest(lane.id(), lanes.rangeIn(lane));
  }

  private boolean read(LiveLanes.Located lane) {
    LaneExtent extent = lane.extent();
    PagesAhead pages = new PagesAhead(lanes, lane);
    for (long from = nextIn(lane); from < extent.to(); from = nextIn(lane)) {
      if (!wantsMore()) {
        return false;
      }
      Optional<Page> page = pages.from(from);
      long to = page.map(Page::to).orElseGet(() -> Math.min(extent.to(), lanes.startNow(lane)));
      if (page.isEmpty() && archive.isPresent()) {
        if (!archive.get().catchUp()) {
          return false;
        } else if (nextIn(lane) == from) {
          throw lacking(new Span(lane.id(), Range.ALL, from, to).toString());
        }
        lanes.requireHistoryOf(bookmark);
        continue;
      } else if (page.isEmpty()) {
        receiver.onMissing(new Span(lane.id(), Range.ALL, from, to).toString());
        bookmark.noteGap(lanes.droppedMillisNow(lane));
      } else if (!give(lane, page.get())) {
        return false;
      }
      pass(lane, to);
      readOffsets += to - from;
    }
    if (extent.to() < extent.end() || !extent.children().isEmpty()) {
      given.raise(lane.id(), Range.ALL, Offsets.FINISHED);
      boolean bySeal = extent.to() == extent.end(); // Or else by a message that is too late.
      note(lane, bySeal ? extent.end() : extent.to() + 1, bySeal);
    } else if (extent.timeMillis() >= bookmark.query().toMillis()) {
      given.raise(lane.id(), Range.ALL, Offsets.FINISHED); // Its next message will be too late.
    }
    return true;
  }

  private void pass(LiveLanes.Located lane, long offset) {
    given.raise(lane.id(), Range.ALL, offset);
    note(lane, offset, false);
  }

  private void note(LiveLanes.Located lane, long next, boolean sealed) {
    long stamp = HistoryStamps.at(lane.extent().history(), next - 1);
    bookmark.noteRead(new StampedOffset(lane.id(), next, stamp, sealed));
  }

  private boolean give(LiveLanes.Located lane, Page page) {
    for (Page.Reader reader = new Page.Reader(page); reader.hasNext(); ) {
      Page.Item item = reader.nextItem();
      Delivery delivery = item.decode(1);
      if (!given.hasPassed(item) && bookmark.query().matches(delivery)) {
        if (!wantsMore()) {
          return false;
        }
        receiver.onMessage(delivery);
        pass(lane, item.offset() + 1);
      }
    }
    return true;
  }

  private boolean wantsMore() {
    return receiver.wantsMore((double) readOffsets / Math.max(1, totalOffsets));
  }
}
