package dev.braid.broker.intake;

import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * The appends that each topic has lately had committed and then refused. They are on every disk
 * until the compactor has been there, a minute after their segment closes.
 */
final class RefusedBytes {
  /** They count for between one and two of these. */
  private static final long PERIOD_NANOS = 90 * Clock.SECOND;

  private Map<Integer, Long> current = new HashMap<>();
  private Map<Integer, Long> previous = new HashMap<>();
  private long periodEndsAt;

  void add(int topic, int bytes) {
    current.merge(topic, (long) bytes, Long::sum);
  }

  long of(int topic) {
    return current.getOrDefault(topic, 0L) + previous.getOrDefault(topic, 0L);
  }

  void tick(long nanos) {
    if (nanos >= periodEndsAt) {
      periodEndsAt = nanos + PERIOD_NANOS;
      previous = current;
      current = new HashMap<>();
    }
  }
}
