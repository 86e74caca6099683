package dev.braid.client.core.producer;

import dev.braid.protocol.control.AimdWindow;

/**
 * How many of a lane's sends may be in flight. It shrinks while they queue on the way, so that a
 * backlog waits in the producers, where it delays nobody else, and not ahead of Raft's heartbeats.
 */
final class Window {
  static final int MAX_SENDS = 1024;

  /**
   * After a successful probe, the window opens to this fraction of the backlog. More would overload
   * a leader whose JVM is cold.
   */
  private static final int LEAP_SHARE = 64;

  /**
   * Delay never narrows it below this. A backlog would then leave one send to a packet, which is
   * the most expensive way, just when CPU is short.
   */
  private static final int BATCH_BYTES = 4 << 10;

  private final AimdWindow window = new AimdWindow(1, MAX_SENDS);
  private boolean mayLeap = true;

  Window() {
    window.resize(MAX_SENDS);
  }

  int sends() {
    return (int) window.size();
  }

  /** After a failure or a hedge, it grows again from at most this many sends. */
  void restartFrom(int most) {
    window.resize(Math.min(sends(), most));
  }

  /**
   * After an outage, round trips are slow and backlogs long, so slow start begins with a share of
   * the backlog. It never does after congestion, which that would renew.
   */
  void onSaved(long now, long sentAt, int sendBytes, long queuedNanos, int flying, int waiting) {
    int before = sends();
    if (before == 1 && mayLeap) {
      mayLeap = false;
      window.resize(Math.max(2, Math.min(waiting / LEAP_SHARE, MAX_SENDS / 2)));
      return;
    }
    window.onAck(now, sentAt, queuedNanos, 1, flying);
    if (sends() < before) {
      mayLeap = false;
      window.resize(Math.max(sends(), Math.min(before, 1 + BATCH_BYTES / sendBytes)));
    }
  }
}
