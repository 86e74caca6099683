package dev.braid.broker.lane;

import dev.braid.protocol.model.GroupClaim;
import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.model.Range;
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
    OUT_OF_RANGE,
    /** A partition is under another claim. */
    FENCED
  }

  private PartitionCursors() {}

  /** Any change of a cursor's slices changes this. */
  public static long grantOf(Cursor cursor) {
    return cursor.slices().stream().mapToLong(Slice::grant).sum();
  }

  /** It moves all of them, or none. */
  static Outcome apply(Lanes lanes, Command.SetOffsets command, Grants grants) {
    for (GroupOffset offset : command.offsets()) {
      Outcome outcome = judge(lanes.get(offset.lane()), command, offset);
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

  /** It changes no grant, so a member's next commit is not taken for a late one. */
  static Outcome apply(Lanes lanes, Command.SetHolders command) {
    for (int i = 0; i < command.lanes().size(); i++) {
      Lane lane = lanes.get(command.lanes().get(i));
      Cursor cursor = lane == null ? null : lane.cursor(command.group());
      GroupClaim claim = command.holders().get(i).claim();
      if (cursor == null) {
        return Outcome.LATE;
      } else if (hasWorkers(cursor)) {
        return Outcome.HAS_WORKERS;
      } else if (!cursor.holder().stream()
          .allMatch(it -> claim.mayReplace(it.claim(), command.highestRead()))) {
        return Outcome.FENCED;
      }
    }
    for (int i = 0; i < command.lanes().size(); i++) {
      Lane lane = lanes.get(command.lanes().get(i));
      lane.cursors.put(
          command.group(), lane.cursor(command.group()).heldBy(command.holders().get(i)));
    }
    return Outcome.COMMITTED;
  }

  /** A cursor that holds nothing back keeps up with its partition's start. */
  static void onTrimmed(Lanes lanes, Lane lane, Grants grants) {
    long start = lane.index().start();
    for (var each : lane.cursors.entrySet()) {
      if (each.getValue().holdsNothing() && each.getValue().offset() < start) {
        Slice whole = new Slice(grants.next(), Range.ALL, start, 0);
        each.setValue(each.getValue().placed(whole, Optional.empty()));
        lanes.changedLanes().add(lane.id());
      }
    }
  }

  /** While a group has members only they may commit, and only under its latest claim. */
  public static boolean fences(Cursor cursor, Optional<GroupClaim> claim) {
    return !cursor
        .holder()
        .filter(it -> it.member().isPresent())
        .map(PartitionHolder::claim)
        .equals(claim);
  }

  public static boolean hasWorkers(Cursor cursor) {
    return !cursor.parking().isEmpty() || cursor.slices().stream().anyMatch(it -> it.worker() != 0);
  }

  private static Outcome judge(Lane lane, Command.SetOffsets command, GroupOffset offset) {
    Cursor cursor = lane == null ? null : lane.cursor(command.group());
    if (cursor == null) {
      return Outcome.LATE;
    } else if (fences(cursor, command.claim())) {
      return Outcome.FENCED;
    } else if (hasWorkers(cursor)) {
      return Outcome.HAS_WORKERS;
    } else if (grantOf(cursor) != offset.grant()) {
      return Outcome.LATE;
    }
    return offset.offset() < lane.index().start() || offset.offset() > lane.end()
        ? Outcome.OUT_OF_RANGE
        : Outcome.COMMITTED;
  }
}
