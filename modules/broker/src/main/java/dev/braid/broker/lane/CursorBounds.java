package dev.braid.broker.lane;

/**
 * No cursor passes its lane's end, or its group would skip the next messages. A leader checks that
 * before it proposes: a check that failed as the entry was applied would stop every replica for
 * good.
 */
public final class CursorBounds {
  private CursorBounds() {}

  public static boolean areKeptBy(Command command, Lanes lanes) {
    return switch (command) {
      case Command.Advance it -> allows(lanes.get(it.lane()), it.group(), it.offset());
      case Command.AddOutputs it ->
          it.parked() != 0 || allows(lanes.get(it.lane()), it.group(), it.to());
      case Command.Reslice it ->
          it.slices().stream()
              .allMatch(slice -> allows(lanes.get(it.lane()), it.group(), slice.offset()));
      case Command.ChangeParking it ->
          it.reslice().stream().allMatch(part -> areKeptBy(part, lanes));
      default -> true;
    };
  }

  /** An earlier release may have stored a cursor that is past the end already. */
  private static boolean allows(Lane lane, int group, long offset) {
    return lane == null
        || offset <= lane.end()
        || lane.cursor(group) == null
        || lane.cursor(group).slices().stream().anyMatch(it -> offset <= it.offset());
  }
}
