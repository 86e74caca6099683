package dev.braid.broker.load;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.collections.Long2ObjectHashMap;

/** The meters of a log's open lanes. */
public final class LaneMeters {
  private final Clock clock;
  private final List<Lane> watched = new ArrayList<>();
  private final Long2ObjectHashMap<LaneMeter> meters = new Long2ObjectHashMap<>();
  private final LogDelay delay;
  private Consumer<Lane> onWatched = _ -> {};

  public LaneMeters(Clock clock, long laneMessagesPerSecond) {
    this.clock = clock;
    this.delay = new LogDelay(clock, laneMessagesPerSecond);
  }

  public LaneMeter of(Lane lane) {
    long now = clock.nanos();
    LaneMeter meter = meters.get(lane.id());
    if (meter == null) {
      meter = new LaneMeter(now);
      meters.put(lane.id(), meter);
    }
    meter.advance(now);
    return meter;
  }

  public void whenWatched(Consumer<Lane> listener) {
    onWatched = listener;
  }

  /** The meter of a lane for which a message has arrived. */
  public LaneMeter onArrival(Lane lane) {
    LaneMeter meter = of(lane);
    if (!meter.isWatched) {
      meter.isWatched = true;
      watched.add(lane);
      onWatched.accept(lane);
    }
    return meter;
  }

  /** The open lanes that have had messages lately. The others cannot be hot, and cost nothing. */
  public List<Lane> watched() {
    watched.removeIf(this::unwatchIfIdle);
    return watched;
  }

  private boolean unwatchIfIdle(Lane lane) {
    LaneMeter meter = meters.get(lane.id());
    if (meter != null
        && !lane.isSealed()
        && clock.nanos() - meter.offeredAt() < LaneMeter.STEPS * LaneMeter.STEP_NANOS) {
      return false;
    } else if (meter != null) {
      meter.isWatched = false;
    }
    return true;
  }

  public boolean isWatched(Lane lane) {
    LaneMeter meter = meters.get(lane.id());
    return meter != null && meter.isWatched && !lane.isSealed();
  }

  public double messagesPerSecond(Lane lane) {
    return isWatched(lane) ? of(lane).messagesPerSecond() : 0;
  }

  public LogDelay delay() {
    return delay;
  }

  public void retain(List<Lane> open) {
    meters.keySet().retainAll(open.stream().map(Lane::id).collect(Collectors.toSet()));
  }
}
