package dev.braid.broker.load;

import dev.braid.broker.Tuning;
import dev.braid.broker.lane.Lane;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** The meters of a log's open lanes. */
public final class Meters {
  private final Clock clock;
  private final Long2ObjectHashMap<Meter> meters = new Long2ObjectHashMap<>();
  private final LogDelay delay;
  private final Surges surges;
  private final Tuning tuning;
  private final Int2ObjectHashMap<Throttle> throttles = new Int2ObjectHashMap<>();

  public Meters(Clock clock, Tuning tuning) {
    this.tuning = tuning;
    this.clock = clock;
    this.delay = new LogDelay(clock);
    this.surges = new Surges(clock, this::messagesPerSecond);
  }

  public Meter of(Lane lane) {
    long now = clock.nanos();
    Meter meter = meters.get(lane.id());
    if (meter == null) {
      meter = new Meter(now);
      meters.put(lane.id(), meter);
    }
    meter.advance(now);
    return meter;
  }

  public double messagesPerSecond(Lane lane) {
    if (lane.isSealed()) {
      return 0;
    }
    // A full broker saves in bursts. Were they left out, it would pass for a quiet one.
    Meter meter = of(lane);
    return Math.max(meter.messagesPerSecond(), delay.isBehind() ? meter.savedPerSecond() : 0);
  }

  public LogDelay delay() {
    return delay;
  }

  public Surges surges() {
    return surges;
  }

  public Throttle throttleOf(int topic) {
    Throttle throttle = throttles.get(topic);
    if (throttle == null) {
      throttle = new Throttle(tuning, clock.nanos());
      throttles.put(topic, throttle);
    }
    return throttle;
  }

  public boolean isThrottling() {
    return throttles.values().stream().anyMatch(Throttle::isLimiting);
  }

  /** Whether the lane's topic is being paced for the sake of other keys than the lane's. */
  public boolean isBystander(Lane lane) {
    Throttle throttle = throttles.get(lane.info().topic());
    return throttle != null && throttle.isLimiting() && !throttle.paces(lane);
  }

  public void endPeriod() {
    delay.endPeriod();
    throttles.values().removeIf(throttle -> throttle.isUnused(clock.nanos()));
  }

  public void retain(List<Lane> open) {
    meters.keySet().retainAll(open.stream().map(Lane::id).collect(Collectors.toSet()));
  }
}
