package dev.braid.broker.seal;

import dev.braid.broker.cluster.LogLoads;
import dev.braid.protocol.port.Clock;

/**
 * Times how long a log has been slower than most of many. Unless it is plainly overloaded, it sheds
 * nothing at first: the others may have slowed too, or a change of leader may be enough.
 */
final class SlowSpell {
  /** How old the news of the other logs may be. */
  private static final long NEWS_NANOS = Clock.SECOND;

  private static final long HAND_OVER_NANOS = 500 * Clock.MILLISECOND;

  /** A shorter respite does not end a spell. */
  private static final long RESPITE_NANOS = 500 * Clock.MILLISECOND;

  private long beganAt;
  private long endsAt = Long.MIN_VALUE;
  private boolean machine;

  /** For each period in which the log is over its target. A node with room is not plainly so. */
  boolean defersShedding(long now, double load, int delayMillis, LogLoads others, int log) {
    if (others.isUsualDelay(delayMillis)) {
      return true;
    }
    boolean usualLoad = others.isUsualLoad(load);
    beganAt = now > endsAt ? now : beganAt;
    endsAt = now + RESPITE_NANOS;
    // A node with room may be waiting for the very follower that it would give way to.
    machine = usualLoad && !others.room().isToSpareAt(log) && now - beganAt >= NEWS_NANOS;
    return (usualLoad || others.room().isToSpareAt(log) || others.isUsualDelay(delayMillis / 2))
        && now - beganAt < NEWS_NANOS + HAND_OVER_NANOS;
  }

  /** Whether it has stayed slow under a load that most others carry. */
  boolean blamesTheMachine(long now) {
    return machine && now <= endsAt;
  }
}
