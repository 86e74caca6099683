package dev.braid.broker.lane;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import java.util.List;

/**
 * Gives each group its first slice of a lane, and every slice a grant that was never used before.
 */
final class Grants {
  private final int log;
  private long last;

  Grants(int log, long last) {
    this.log = log;
    this.last = last;
  }

  long next() {
    return Ids.of(++last, log);
  }

  long last() {
    return last;
  }

  /** A cursor of one slice, for each of the topic's groups that has none. */
  void addCursors(Lane lane, List<GroupInfo> groups, List<Command.Reader> readers, long nowMillis) {
    boolean released = lane.info().parents().isEmpty();
    for (GroupInfo group : groups) {
      if (group.topic() == lane.info().topic() && lane.cursor(group.id()) == null) {
        long since = sinceMillis(lane, group, nowMillis);
        long offset = since == GroupSettings.END ? lane.end() : lane.index().offsetBefore(since);
        Slice whole = new Slice(next(), lane.info().range(), offset, workerOf(group, readers));
        lane.cursors.put(
            group.id(), new Cursor(group.id(), released, since, List.of(whole), Parking.NONE));
      }
    }
  }

  private static long workerOf(GroupInfo group, List<Command.Reader> readers) {
    return readers.stream()
        .filter(reader -> reader.group() == group.id())
        .mapToLong(Command.Reader::worker)
        .findAny()
        .orElse(0);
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
