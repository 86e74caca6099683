package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;

/**
 * The brokers' time, with which a producer stamps each send. A stamp from this machine's own clock
 * might be too old for its lane to say whether the send was saved.
 */
final class SendTimestamps {
  private final Clock clock;

  private long offsetMillis;
  private boolean set;

  SendTimestamps(Clock clock) {
    this.clock = clock;
  }

  boolean areSet() {
    return set;
  }

  void set(long brokersMillis) {
    set = true;
    offsetMillis = brokersMillis - monotonicMillis();
  }

  void correct(LogRoute log, long logMillis) {
    log.ownClockOffsetMillis = logMillis - monotonicMillis();
  }

  long nowIn(LogRoute log) {
    Long own = log.ownClockOffsetMillis;
    return monotonicMillis() + (own == null ? offsetMillis : own);
  }

  private long monotonicMillis() {
    return clock.nanos() / Clock.MILLISECOND;
  }
}
