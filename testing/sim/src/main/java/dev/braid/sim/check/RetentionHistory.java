package dev.braid.sim.check;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Every retention that one topic may have had, and when. A message may be deleted only if it
 * outlived one of them while that was in force, in true time, whatever any node's clock showed.
 */
public final class RetentionHistory {
  /** A node's clock may run a little fast, and counts in whole milliseconds. */
  private static final double CLOCK_RATE_SLACK = 1.001;

  private static final long ROUNDING_NANOS = 2 * Clock.MILLISECOND;

  private static final class Policy {
    final TopicSettings settings;
    long until = Long.MAX_VALUE;

    Policy(TopicSettings settings) {
      this.settings = settings;
    }
  }

  private final World world;
  private final History history;
  private final String topic;
  private final List<Policy> policies = new ArrayList<>();
  private final Map<Long, Long> startOffsets = new HashMap<>();

  public RetentionHistory(World world, History history, String topic, TopicSettings settings) {
    this.world = world;
    this.history = history;
    this.topic = topic;
    mayBe(settings);
  }

  /** An operator has asked for these settings. */
  public void mayBe(TopicSettings settings) {
    policies.add(new Policy(settings));
  }

  /** The last request has been answered, so no earlier settings are in force. */
  public void confirmLast() {
    policies
        .subList(0, policies.size() - 1)
        .forEach(it -> it.until = Math.min(it.until, world.now()));
  }

  /** Whether nothing can ever have been deleted. */
  public boolean keepsAll() {
    return policies.stream()
        .allMatch(it -> it.settings.withSplitting(true).equals(TopicSettings.DEFAULT));
  }

  /** Checks the messages that a lane has dropped since it was last seen. */
  public void onLed(NodeReport.OfLane lane) {
    long known = startOffsets.getOrDefault(lane.lane(), 0L);
    for (long offset = known; offset < lane.startOffset(); offset++) {
      history
          .at(lane.lane(), offset)
          .filter(sent -> sent.topic.equals(topic))
          .ifPresent(
              sent -> Promise.RETAINED.require(mayBeGone(sent), () -> sent + " has been trimmed"));
    }
    startOffsets.put(lane.lane(), Math.max(known, lane.startOffset()));
  }

  /** The first acknowledged message that must still be stored, and is not among these. */
  public Optional<Sent> firstMissing(Set<Sent> stored) {
    return history.sends().stream()
        .filter(sent -> sent.topic.equals(topic) && sent.isSaved())
        .filter(sent -> !stored.contains(sent) && !mayBeGone(sent))
        .findFirst();
  }

  private boolean mayBeGone(Sent sent) {
    return sent.forfeited || policies.stream().anyMatch(policy -> frees(policy, sent));
  }

  private boolean frees(Policy policy, Sent sent) {
    long age = Math.min(world.now(), policy.until) - sent.sentAt;
    return policy.settings.retentionBytes() < Long.MAX_VALUE
        ? age >= 0
        : age * CLOCK_RATE_SLACK + ROUNDING_NANOS
            >= (double) policy.settings.retentionMillis() * Clock.MILLISECOND;
  }
}
