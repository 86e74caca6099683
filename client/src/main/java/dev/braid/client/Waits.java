package dev.braid.client;

import dev.braid.protocol.port.Loop;
import java.time.Duration;

/** Rules for the calls that keep an application's thread waiting. */
final class Waits {
  /** As good as for ever, and yet safe to add to a clock. */
  private static final Duration LONGEST = Duration.ofDays(100 * 365);

  private Waits() {}

  static long nanos(Duration limit) {
    return (limit.compareTo(LONGEST) < 0 ? limit : LONGEST).toNanos();
  }

  /** Callbacks run on the loop, so one that waited for the loop would stop all its clients. */
  static void requireOff(Loop loop, String call) {
    if (loop.isCurrentThread()) {
      throw new IllegalStateException(call + " would wait for ever in a callback");
    }
  }
}
