package dev.braid.broker.seal;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The meters of a log's open lanes. */
public final class Meters {
  private final Clock clock;
  private final Map<Long, Meter> meters = new TreeMap<>();

  public Meters(Clock clock) {
    this.clock = clock;
  }

  public Meter of(Lane lane) {
    Meter meter = meters.computeIfAbsent(lane.id(), id -> new Meter(clock.nanos()));
    meter.advance(clock.nanos());
    return meter;
  }

  public double messagesPerSecond(Lane lane) {
    return lane.isSealed() ? 0 : of(lane).messagesPerSecond();
  }

  void retain(List<Lane> open) {
    meters.keySet().retainAll(open.stream().map(Lane::id).collect(Collectors.toSet()));
  }
}
