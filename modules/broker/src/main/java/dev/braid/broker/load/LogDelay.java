package dev.braid.broker.load;

import dev.braid.protocol.port.Clock;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The delay that a log's producers see. Nobody knows what a broker can take until it is given more,
 * so this, and no limit, says when to shed lanes and where to put them.
 *
 * <p>Reports are kept apart by topic, which is what rights are granted on. A topic's reports can
 * move only its own lanes, and the log as a whole counts as slow only if all its topics do.
 */
public final class LogDelay {
  public static final long PERIOD_NANOS = 100 * Clock.MILLISECOND;

  /** Beyond this a log has a backlog in its producers, and its meters understate its load. */
  public static final int BEHIND_MILLIS = 100;

  /**
   * How long a peak is remembered: of logs that were all full, the first to catch up has no more
   * room than the rest.
   */
  private static final long MEMORY_NANOS = 5 * Clock.SECOND;

  /** A new leader has this long to catch up. The election and shedding need the rest of 5 s. */
  private static final long CATCH_UP_NANOS = 2 * Clock.SECOND;

  private final Clock clock;
  private final long shedsAfter;
  private long tookALaneAt = Long.MIN_VALUE / 2;
  private final Int2ObjectHashMap<TopicDelay> topics = new Int2ObjectHashMap<>();
  private int queueingMillis;
  private int latestMillis;
  private int millis;
  private int peakMillis;
  private long peakAt;

  public LogDelay(Clock clock) {
    this.clock = clock;
    this.shedsAfter = clock.nanos() + CATCH_UP_NANOS;
  }

  /**
   * So many sends are saved.
   *
   * @param retriedTwice if so, it counts as the slowest. A first retry may only follow a redirect
   */
  public void onSaved(
      int topic, long commitNanos, int reportedMillis, boolean retriedTwice, int sends) {
    TopicDelay delay = topics.get(topic);
    if (delay == null) {
      delay = new TopicDelay(clock.nanos());
      topics.put(topic, delay);
    }
    delay.add(
        commitNanos / Clock.MILLISECOND,
        retriedTwice ? TopicDelay.MAX_MILLIS : reportedMillis,
        sends);
  }

  public void endPeriod() {
    long now = clock.nanos();
    int least = Integer.MAX_VALUE;
    for (TopicDelay topic : topics.values()) {
      least = topic.endPeriod(now) ? Math.min(least, topic.millis()) : least;
    }
    queueingMillis =
        topics.values().stream()
            .filter(topic -> topic.judgedAt() == now)
            .mapToInt(TopicDelay::queueingMillis)
            .min()
            .orElse(0);
    topics.values().removeIf(topic -> now - topic.judgedAt() > MEMORY_NANOS);
    if (least < Integer.MAX_VALUE || topics.isEmpty()) {
      least = topics.isEmpty() ? 0 : least;
      millis = latestMillis == 0 ? least : Math.min(least, latestMillis); // One may be a stall.
      latestMillis = least;
    }
    if (millis >= peakMillis || now - peakAt > MEMORY_NANOS) {
      peakMillis = millis;
      peakAt = now;
    }
  }

  /** The topics that should shed lanes. */
  public List<Integer> overloadedTopics() {
    return isSettling() ? List.of() : slowTopics();
  }

  /**
   * The topics whose delay has stayed over the target, since this leader has had time to catch up.
   */
  public List<Integer> slowTopics() {
    long now = clock.nanos();
    return topics.keySet().stream()
        .filter(topic -> now > shedsAfter)
        .filter(topic -> topics.get(topic).judgedAt() > now - PERIOD_NANOS)
        .filter(topic -> topics.get(topic).isOverloaded())
        .sorted()
        .toList();
  }

  /** Whether all of its topics are, so that no one topic's reports can make it seem so. */
  public boolean isOverloaded() {
    return !topics.isEmpty() && topics.values().stream().allMatch(TopicDelay::isOverloaded);
  }

  /** See {@link TopicDelay#queueingMillis}. The least of any topic, or 0 if none has sends. */
  public int queueingMillis() {
    return queueingMillis;
  }

  public int standingMillisOf(int topic) {
    return topics.containsKey(topic) ? topics.get(topic).standingMillis() : 0;
  }

  public int millisOf(int topic) {
    return topics.containsKey(topic) ? topics.get(topic).millis() : 0;
  }

  public void onLaneMovingIn() {
    tookALaneAt = clock.nanos();
  }

  /**
   * Whether it must keep its lanes for now, so that one which has moved in does not bounce. A log
   * that is behind has only as long as a new leader, for the backlog that the lane may have
   * brought.
   */
  private boolean isSettling() {
    return clock.nanos() - tookALaneAt < (isBehind() ? CATCH_UP_NANOS : MEMORY_NANOS);
  }

  public void onShed() {
    topics.values().forEach(topic -> topic.onShed(clock.nanos()));
  }

  /** What other logs are told. 0 if this one has had too few sends to say. */
  public int peakMillis() {
    return peakMillis;
  }

  public int millis() {
    return millis;
  }

  public boolean isBehind() {
    return millis > BEHIND_MILLIS;
  }

  public boolean wasBehindLately() {
    return peakMillis > BEHIND_MILLIS;
  }
}
