package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * One group's calls that were under way as this node started. A log that went back then may have
 * forgotten their grants, and with them which sub-keys they hold.
 */
final class EarlierCalls {
  private static final int MAX_GRANTS = 16_384;

  private final Lateness lateness;

  /** By grant: when its worker last said so, by {@link Lateness#listenedNanos}. */
  private final Map<Long, Long> heardAt = new HashMap<>();

  EarlierCalls(Lateness lateness) {
    this.lateness = lateness;
  }

  void onCall(long grant, boolean hasJustStarted) {
    if (heardAt.containsKey(grant) || (hasJustStarted && heardAt.size() < MAX_GRANTS)) {
      heardAt.put(grant, lateness.listenedNanos());
    }
  }

  /** Whether one goes on that this log does not know of. The others' slices protect them. */
  boolean isAnyLostBy(LeaderContext context, int group) {
    heardAt.values().removeIf(at -> lateness.listenedNanos() - at >= Limits.LEASE_WAIT_NANOS);
    if (!hasAnyOf(context.log())) {
      return false;
    }
    context.lanes().all().stream()
        .map(lane -> lane.cursor(group))
        .filter(Objects::nonNull)
        .flatMap(cursor -> cursor.slices().stream())
        .forEach(slice -> heardAt.remove(slice.grant()));
    return hasAnyOf(context.log());
  }

  private boolean hasAnyOf(int log) {
    return heardAt.keySet().stream().anyMatch(grant -> Ids.logOf(grant) == log);
  }
}
