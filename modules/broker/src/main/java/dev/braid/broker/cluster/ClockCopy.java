package dev.braid.broker.cluster;

import dev.braid.protocol.model.Era;
import dev.braid.protocol.port.Clock;
import java.util.function.IntConsumer;

/** The {@link ClusterClock} on another loop. It runs on from what it was last told. */
public final class ClockCopy implements ClusterTime {
  private final Clock clock;
  private final IntConsumer onLaterEra;
  private int era;
  private long offsetMillis;

  public ClockCopy(Clock clock, IntConsumer onLaterEra) {
    this.clock = clock;
    this.onLaterEra = onLaterEra;
    this.offsetMillis = clock.wallMillis() - clock.nanos() / Clock.MILLISECOND;
  }

  public void set(int nodesEra, long nodesOffsetMillis) {
    era = Math.max(era, nodesEra);
    offsetMillis = nodesOffsetMillis;
  }

  @Override
  public long logMillis() {
    return Era.logMillis(era, ClusterClock.millis(clock, offsetMillis));
  }

  @Override
  public int era() {
    return era;
  }

  @Override
  public void onEra(int heard) {
    if (Math.min(heard, Era.LAST) > era) {
      era = Math.min(heard, Era.LAST);
      onLaterEra.accept(era);
    }
  }
}
