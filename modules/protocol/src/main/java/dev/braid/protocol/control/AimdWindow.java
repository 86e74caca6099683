package dev.braid.protocol.control;

import dev.braid.protocol.port.Clock;

/**
 * A congestion window with additive increase and multiplicative decrease, in any unit. Below one
 * step the window doubles per RTT (slow start); above, it grows by a step per RTT. It halves at
 * most once per RTT.
 */
public final class AimdWindow {
  /**
   * The target queueing delay: well below an election timeout, so that heartbeats get through a
   * queue of appends.
   */
  public static final long TARGET_NANOS = 100 * Clock.MILLISECOND;

  /** A step is this share of the largest window. */
  private static final double STEP_SHARE = 0.25;

  private final double min;
  private final double step;
  private final double max;
  private double size;
  private long decreasedAt = Long.MIN_VALUE;

  /** The queueing delay that last halved the window, or 0 if a reply has since met the target. */
  private long decreasedForNanos;

  /** The window starts at {@code min}. */
  public AimdWindow(double min, double max) {
    this.min = min;
    this.step = STEP_SHARE * max;
    this.max = max;
    this.size = min;
  }

  public double size() {
    return size;
  }

  public boolean isAtMin() {
    return size == min;
  }

  /** Sets the size, clamped to the window's limits. */
  public void resize(double value) {
    size = Math.max(min, Math.min(max, value));
  }

  public void increase(double roundTrips) {
    resize(size + Math.min(size, step) * roundTrips);
  }

  public void decrease() {
    resize(size / 2);
  }

  /**
   * Delay-based control: grows while queueing delay is under the target, and halves while it is
   * over and rising. A delay that stays level is not this sender's, and sending less would not cure
   * it.
   *
   * @param queuedNanos the RTT's {@linkplain WindowedMin#excess excess} over the minimum
   * @param inFlight the amount in flight, including {@code acked}
   */
  public void onAck(long now, long sentAt, long queuedNanos, double acked, double inFlight) {
    if (queuedNanos < TARGET_NANOS) {
      decreasedForNanos = 0;
      increase(inFlight < size / 2 ? 0 : Math.min(1, acked / size)); // RFC 7661: only if in use.
    } else if (sentAt >= decreasedAt && queuedNanos > decreasedForNanos + TARGET_NANOS / 2) {
      decreasedAt = now;
      decreasedForNanos = queuedNanos;
      resize(Math.min(size, inFlight));
      decrease();
    }
  }
}
