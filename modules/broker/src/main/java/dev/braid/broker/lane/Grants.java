package dev.braid.broker.lane;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicRole;
import java.util.List;
import java.util.Optional;

/**
 * Gives each group its first slices of a lane, and every slice a grant that was never used before.
 */
final class Grants {
  /** Leaves room below the greatest ID for more grants than any term gives. */
  private static final long MOST_BASE = Long.MAX_VALUE / Ids.LOGS / 2;

  private static final long LONGEST_JUMP = 1L << 32;

  private final int log;
  private long last;

  Grants(int log, long last) {
    this.log = log;
    this.last = last;
  }

  long next() {
    return Ids.of(++last, log);
  }

  /** At each new leader, so that a log that has gone back gives no grant or parked ID again. */
  void jump(long historyStamp) {
    last = (last + Math.floorMod(historyStamp, LONGEST_JUMP)) % MOST_BASE;
  }

  long last() {
    return last;
  }

  /** A cursor for each of the topic's groups that has none. */
  void addCursors(Lane lane, Catalog catalog, List<Command.Reader> readers, long nowMillis) {
    boolean released = lane.info().parents().isEmpty();
    for (GroupInfo group : catalog.groupsOf(lane.info().topic())) {
      if (lane.cursor(group.id()) == null) {
        long since = sinceMillis(lane, group, nowMillis);
        long offset = since == GroupSettings.END ? lane.end() : lane.index().offsetBefore(since);
        List<Slice> slices =
            readersOf(lane, group, readers).stream()
                .map(reader -> new Slice(next(), reader.range(), offset, reader.worker()))
                .toList();
        Cursor cursor =
            new Cursor(
                group.id(), released, since, slices, Parking.NONE, List.of(), false, List.of());
        boolean unplaced =
            lane.role() == TopicRole.PARTITIONED && since == GroupOffset.UNPLACED_START;
        lane.cursors.put(
            group.id(), unplaced ? cursor.placed(slices.getFirst(), Optional.empty()) : cursor);
      }
    }
  }

  private static List<Command.Reader> readersOf(
      Lane lane, GroupInfo group, List<Command.Reader> all) {
    Range whole = lane.info().range();
    List<Command.Reader> own = all.stream().filter(it -> it.group() == group.id()).toList();
    return whole.isTiledBy(own.stream().map(Command.Reader::range).toList())
        ? own
        : List.of(new Command.Reader(group.id(), whole, 0));
  }

  /**
   * A group skips only what was stored before the log adopted it, whatever the clocks say. So a
   * start in the future is the end, and a group that began in an ancestor skips nothing here.
   */
  private static long sinceMillis(Lane lane, GroupInfo group, long nowMillis) {
    if (group.id() <= lane.birth().knownId()) {
      return GroupSettings.BEGINNING;
    }
    long start = group.settings().startMillis();
    return start > nowMillis ? GroupSettings.END : start;
  }
}
