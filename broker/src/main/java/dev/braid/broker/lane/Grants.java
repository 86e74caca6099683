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
  void addCursors(Lane lane, List<GroupInfo> groups, List<Command.Reader> readers) {
    boolean released = lane.info().parents().isEmpty();
    for (GroupInfo group : groups) {
      if (group.topic() == lane.info().topic() && lane.cursor(group.id()) == null) {
        Slice whole =
            new Slice(next(), lane.info().range(), startOf(lane, group), workerOf(group, readers));
        lane.cursors.put(group.id(), new Cursor(group.id(), released, List.of(whole)));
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

  private static long startOf(Lane lane, GroupInfo group) {
    if (group.settings().startMillis() != GroupSettings.END) {
      return lane.index().offsetBefore(group.settings().startMillis());
    }
    // If the group began in an ancestor, all of this lane comes after its start.
    return group.id() <= lane.birth().knownId() ? lane.index().start() : lane.end();
  }
}
