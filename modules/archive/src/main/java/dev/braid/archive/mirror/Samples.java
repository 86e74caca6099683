package dev.braid.archive.mirror;

import dev.braid.protocol.model.LaneState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where each of a standby's lanes ended in earlier rounds, and how much of the source it then had.
 * Old ones are thinned, so that neighbours are at most a sixteenth of their age apart.
 */
final class Samples {
  private static final int KEPT_AT_EACH_SPACING = 32;

  /** The lane's messages below {@code end} are all among the copied. */
  record Sample(long number, long end, List<LaneState.Copied> copied) {}

  private final Map<Long, List<Sample>> byLane = new HashMap<>();

  void add(Survey standby) {
    byLane.keySet().removeIf(standby::isRetired);
    for (LaneState lane : standby.lanes().values()) {
      List<Sample> samples = byLane.computeIfAbsent(lane.lane(), _ -> new ArrayList<>());
      // A promoted topic's lanes do not say what was copied, and may have other messages.
      if (lane.isStandby() && (samples.isEmpty() || samples.getLast().end < lane.end())) {
        long number = samples.isEmpty() ? 1 : samples.getLast().number + 1;
        samples.add(new Sample(number, lane.end(), lane.copied()));
        samples.removeIf(
            it -> number - it.number >= KEPT_AT_EACH_SPACING * Long.lowestOneBit(it.number));
      }
    }
  }

  /** Oldest first. */
  List<Sample> of(long lane) {
    return byLane.get(lane);
  }
}
