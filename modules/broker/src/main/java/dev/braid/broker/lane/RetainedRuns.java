package dev.braid.broker.lane;

import java.util.HashMap;
import java.util.Map;

/** Which runs a peer's checkpoint retains. Any other in its segments was dropped by a commit. */
final class RetainedRuns {
  static final RetainedRuns UNKNOWN = new RetainedRuns(0);

  private final int nextSegment;
  private final Map<Long, Integer> oldestSegments = new HashMap<>();

  private RetainedRuns(int nextSegment) {
    this.nextSegment = nextSegment;
  }

  static RetainedRuns of(Lanes lanes, int nextSegment) {
    RetainedRuns runs = new RetainedRuns(nextSegment);
    for (Lane lane : lanes.all()) {
      lane.index().oldestClosed().ifPresent(it -> runs.oldestSegments.put(lane.id(), it.segment()));
    }
    return runs;
  }

  int nextSegment() {
    return nextSegment;
  }

  /** The checkpoint knows nothing of later segments, so it has dropped no run of theirs. */
  boolean hasDropped(long lane, int segment) {
    return segment < oldestSegments.getOrDefault(lane, nextSegment);
  }
}
