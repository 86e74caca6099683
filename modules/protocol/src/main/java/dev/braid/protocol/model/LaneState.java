package dev.braid.protocol.model;

import java.util.List;
import java.util.Optional;

/**
 * What a lane's log had committed of it, at one moment.
 *
 * @param followed as in {@link StandbyWrite.Followed}
 */
public record LaneState(
    long lane,
    Range range,
    long start,
    long end,
    boolean isStandby,
    long followed,
    List<OfGroup> groups) {

  public Optional<OfGroup> cursorOf(int group) {
    return groups.stream().filter(it -> it.group == group).findAny();
  }

  /**
   * One group's cursor.
   *
   * @param parked the positions of its parked sub-keys, unless they have been passed on
   * @param passedOn whether the lane's children have taken those
   */
  public record OfGroup(
      int group, List<StandbyWrite.Reached> slices, List<Long> parked, boolean passedOn) {}
}
