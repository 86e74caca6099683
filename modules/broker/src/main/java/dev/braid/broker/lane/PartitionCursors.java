package dev.braid.broker.lane;

import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.Optional;

/** Moves a group's cursors for a reader that holds no slice, and so commits whole partitions. */
public final class PartitionCursors {
  /** A command's result is the ordinal. */
  public enum Outcome {
    COMMITTED,
    /** Another change has come first, or the group is gone. */
    LATE,
    /** A worker may be in a call, which only the end of its lease would show. */
    HAS_WORKERS,
    OUT_OF_RANGE
  }

  private PartitionCursors() {}

  /** Any change of a cursor's slices changes this. */
  public static long grantOf(Cursor cursor) {
    return cursor.slices().stream().mapToLong(Slice::grant).sum();
  }

  /** It moves all of them, or none. */
  static Outcome apply(Lanes lanes, Command.SetOffsets command, Grants grants) {
    for (GroupOffset offset : command.offsets()) {
      Outcome outcome = judge(lanes.get(offset.lane()), command.group(), offset);
      if (outcome != Outcome.COMMITTED) {
        return outcome;
      }
    }
    for (GroupOffset offset : command.offsets()) {
      Lane lane = lanes.get(offset.lane());
      Slice whole = new Slice(grants.next(), Range.ALL, offset.offset(), 0);
      lane.cursors.put(
          command.group(), lane.cursor(command.group()).placed(whole, Optional.of(offset.note())));
      lanes.changedLanes().add(lane.id());
    }
    return Outcome.COMMITTED;
  }

  private static Outcome judge(Lane lane, int group, GroupOffset offset) {
    Cursor cursor = lane == null ? null : lane.cursor(group);
    if (cursor == null) {
      return Outcome.LATE;
    }
    List<Slice> slices = cursor.slices();
    if (!cursor.parking().isEmpty() || slices.stream().anyMatch(it -> it.worker() != 0)) {
      return Outcome.HAS_WORKERS;
    } else if (grantOf(cursor) != offset.grant()) {
      return Outcome.LATE;
    }
    return offset.offset() < lane.index().start() || offset.offset() > lane.end()
        ? Outcome.OUT_OF_RANGE
        : Outcome.COMMITTED;
  }
}
