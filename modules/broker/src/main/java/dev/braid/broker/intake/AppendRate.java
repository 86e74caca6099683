package dev.braid.broker.intake;

import dev.braid.broker.Tuning;
import dev.braid.protocol.port.Clock;

/**
 * Says whether a leader is busy enough to ask producers to batch. It counts messages and not
 * packets or CPU, which batching lowers: those would make it oscillate.
 */
final class AppendRate {
  /**
   * It is busy from one part in this of a lane's limit. By default that is 10,000 appends a second,
   * which take about half a core if each has a packet of its own.
   */
  private static final int LIMIT_DIVISOR = 8;

  private static final long WINDOW_NANOS = 100 * Clock.MILLISECOND;

  private final long busyPerWindow;
  private long windowEnd;
  private long count;
  private long busyUntil;

  AppendRate(Tuning tuning) {
    busyPerWindow = tuning.laneMessagesPerSecond() * WINDOW_NANOS / Clock.SECOND / LIMIT_DIVISOR;
  }

  void onAppends(int appends, long now) {
    if (now >= windowEnd) {
      windowEnd = now + WINDOW_NANOS;
      count = 0;
    }
    count += appends;
    if (count >= busyPerWindow) {
      busyUntil = windowEnd + WINDOW_NANOS;
    }
  }

  boolean isBusy(long now) {
    return now < busyUntil;
  }
}
