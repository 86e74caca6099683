package dev.braid.client.core;

import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * The brokers' time, with which a producer stamps each send. A stamp from this machine's own clock
 * might be too old for its lane to say whether the send was saved.
 */
final class Stamps {
  private final Clock clock;

  /** For the logs that have said that their clocks differ from the rest. */
  private final Map<Integer, Long> logOffsetsMillis = new HashMap<>();

  private long offsetMillis;
  private boolean set;

  Stamps(Clock clock) {
    this.clock = clock;
  }

  boolean areSet() {
    return set;
  }

  void set(long brokersMillis) {
    set = true;
    offsetMillis = brokersMillis - monotonicMillis();
  }

  void correct(int log, long logMillis) {
    logOffsetsMillis.put(log, logMillis - monotonicMillis());
  }

  long nowIn(int log) {
    Long own = logOffsetsMillis.get(log);
    return monotonicMillis() + (own == null ? offsetMillis : own);
  }

  private long monotonicMillis() {
    return clock.nanos() / Clock.MILLISECOND;
  }
}
