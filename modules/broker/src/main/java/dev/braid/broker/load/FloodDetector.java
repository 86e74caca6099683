package dev.braid.broker.load;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.UsualRate;
import dev.braid.protocol.port.Clock;

/**
 * Finds a key that floods its lane, by the queueing delay that it would cause. This is a CUSUM test
 * on one key's work: a virtual queue that each of the key's messages adds its cost to, and that
 * drains at the share of its worker that other keys leave. While the queue is empty, whichever key
 * comes next is watched; a key that floods never lets it empty. But a key may always take twice its
 * usual, since a worker that usual traffic has filled needs slices moved, and no seal.
 *
 * <p>A key is a suspect while its queue is long, and floods if it goes on sending meanwhile, which
 * one burst does not. The test counts work, so it takes six messages for a handler of 10 ms, and
 * hundreds for one of 20 µs.
 */
public final class FloodDetector {
  // The share of one worker that a key may take in a shared lane.
  private static final double LEAST_ALLOWANCE = 0.1;
  private static final double MOST_ALLOWANCE = 0.8;

  /** A queue is long when it holds this much beyond the message in hand. */
  private static final long LONG_NANOS = 10 * Clock.MILLISECOND;

  // A suspect floods once it has sent this many more messages, over at least this long.
  private static final int CONFIRMING_MESSAGES = 3;
  private static final long CONFIRMING_NANOS = 12 * Clock.MILLISECOND;

  private final Sample sample;
  private long costNanos;
  private double workerLoad;
  private double laneMessagesPerSecond;
  private UsualRate laneUsual = UsualRate.UNKNOWN;

  private double allowance = MOST_ALLOWANCE;
  private long key;
  private long watchedSince;
  private long messages;

  /** When the virtual queue will be empty. */
  private long emptyAt;

  private long suspectSince;
  private int suspectMessages;
  private boolean confirmed;

  FloodDetector(Sample sample) {
    this.sample = sample;
  }

  /** No key floods until it is armed again. */
  public void disarm() {
    costNanos = 0;
    emptyAt = 0;
  }

  /** With what a message costs the lane's worker, and how full all usual traffic makes that. */
  public void arm(long cost, double load, double messagesPerSecond, UsualRate usual) {
    costNanos = cost;
    workerLoad = load;
    laneMessagesPerSecond = messagesPerSecond;
    laneUsual = usual;
  }

  private double allowanceOfKey() {
    double share = sample.usualShareOf(key);
    double loadOfEach = (double) costNanos / Clock.SECOND;
    double left = 1 - workerLoad + share * laneMessagesPerSecond * loadOfEach;
    return Math.clamp(
        Math.max(left, laneUsual.surgeRateOf(share) * loadOfEach), LEAST_ALLOWANCE, MOST_ALLOWANCE);
  }

  void add(long position, long now) {
    if (costNanos == 0) {
      return;
    } else if (now >= emptyAt) {
      key = Position.keyStart(position);
      allowance = allowanceOfKey();
      watchedSince = now;
      messages = 0;
      emptyAt = now;
    }
    if (key != Position.keyStart(position)) {
      return;
    }
    if (!isLong(now)) {
      suspectSince = now;
      suspectMessages = 0;
    } else {
      suspectMessages++;
    }
    confirmed = suspectMessages >= CONFIRMING_MESSAGES && now - suspectSince >= CONFIRMING_NANOS;
    messages++;
    emptyAt += (long) (costNanos / allowance);
  }

  private boolean isLong(long now) {
    return queueNanos(now) > LONG_NANOS + costNanos;
  }

  public boolean suspects(long position, long now) {
    return key == Position.keyStart(position) && isLong(now);
  }

  public boolean isFlooded(long now) {
    return confirmed && isLong(now);
  }

  public long queueNanos(long now) {
    return (long) ((emptyAt - now) * allowance);
  }

  /** The lowest position of the key that is watched. */
  public long key() {
    return key;
  }

  /** That key's rate since its queue was last empty. */
  public double messagesPerSecond(long now) {
    return (double) messages * Clock.SECOND / Math.max(Meter.STEP_NANOS, now - watchedSince);
  }
}
