package dev.braid.broker.load;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import java.util.List;

/**
 * What was sent to one lane in the last five seconds, in steps of 10 ms, with a sample of its
 * positions.
 *
 * <p>A message is counted at the time of its {@code send} call, so the burst that follows a stall
 * fills the gap that the stall left, and is not taken for new load. The producer says how long it
 * held the message. Time lost elsewhere shows only as a silence: then as many messages as the lane
 * usually gets in that time are spread over it.
 */
public final class LaneMeter {
  public static final long STEP_NANOS = 10 * Clock.MILLISECOND;

  public static final int STEPS = 512;
  static final int STEPS_PER_SECOND = (int) (Clock.SECOND / STEP_NANOS);

  /** Rates are also measured over this many steps, to show a rise sooner. */
  public static final int RECENT_STEPS = 25;

  private final StepCounts sent;
  private final StepCounts sentBytes;
  private final StepCounts saved;
  private final KeySample sample = new KeySample();
  private final FloodDetector flood = new FloodDetector();
  private final long firstStep;
  private long step;
  private long now;
  private long offeredAt;

  /** The part of the last silence that no message has filled yet, and their usual spacing. */
  private long gapStart;

  private long gapEnd;
  private long spacingNanos;

  /** Whether its lane is among {@link LaneMeters#watched}. */
  boolean isWatched;

  public LaneMeter(long now) {
    this.now = now;
    offeredAt = now;
    step = now / STEP_NANOS;
    firstStep = step;
    sent = new StepCounts(step);
    sentBytes = new StepCounts(step);
    saved = new StepCounts(step);
  }

  long offeredAt() {
    return offeredAt;
  }

  /** A message has arrived for the first time. */
  public void offer(long position, byte[] record, long ageNanos) {
    if (now - offeredAt > STEP_NANOS) {
      onSilence(now - offeredAt);
    }
    offeredAt = now;
    long sentAt = now - Math.max(0, ageNanos);
    if (gapStart < gapEnd) {
      sentAt = Math.min(sentAt, gapStart);
      gapStart += spacingNanos;
    }
    sample.add(position, record);
    flood.add(position, sentAt, now);
    long stepsAgo = step - Math.floorDiv(sentAt, STEP_NANOS);
    if (stepsAgo < STEPS - 1) {
      sent.add((int) stepsAgo, 1);
      sentBytes.add((int) stepsAgo, record.length);
    }
  }

  private void onSilence(long nanos) {
    long perSecond = sent.sum((int) Math.min(STEPS, nanos / STEP_NANOS), STEPS_PER_SECOND);
    if (perSecond * nanos > KeySample.SIGNIFICANT * Clock.SECOND) {
      gapStart = offeredAt;
      gapEnd = now;
      spacingNanos = Clock.SECOND / perSecond;
    }
  }

  public void onSaved() {
    saved.add(0, 1);
  }

  void advance(long time) {
    now = time;
    if (now / STEP_NANOS > step) {
      step = now / STEP_NANOS;
      sent.advanceTo(step);
      sentBytes.advanceTo(step);
      saved.advanceTo(step);
    }
  }

  /** How many whole steps it has seen. */
  int age() {
    return (int) Math.min(STEPS, step - firstStep);
  }

  /** Whether anything has arrived in about the last step. */
  public boolean isActive() {
    return now - offeredAt < 2 * STEP_NANOS;
  }

  /**
   * The messages of the {@code steps} whole steps that ended {@code ago} steps back. Over a second
   * or more, saves count too: while producers have a long backlog, the latest sends are unseen.
   */
  long messages(int ago, int steps) {
    return Math.max(sent.sum(ago, steps), steps < STEPS_PER_SECOND ? 0 : saved.sum(ago, steps));
  }

  long bytes(int ago, int steps) {
    return sentBytes.sum(ago, steps);
  }

  public FloodDetector flood() {
    return flood;
  }

  /** Over the last quarter of a second. */
  public double savedPerSecond() {
    return perSecond(saved.sum(0, RECENT_STEPS), RECENT_STEPS);
  }

  /** The latest positions: those of so many steps, since older ones may precede a change. */
  public long[] sample(int steps) {
    return sample.latest(messages(0, steps));
  }

  /** The share of the sample that its heaviest key has. */
  public double heaviestShare() {
    return sample.heaviestShare();
  }

  /** The few keys that have most of the last steps' messages, if any do. */
  public List<Long> dominantKeys(int steps) {
    return sample.dominantKeys(messages(0, steps));
  }

  /** Whether most of the latest messages had this position's key. */
  public boolean isHeaviest(long position) {
    return sample.isHeaviest(position);
  }

  /** Over the last second, or the meter's life if that is shorter; or since a significant rise. */
  public double messagesPerSecond() {
    int steps = Math.clamp(age(), 1, STEPS_PER_SECOND);
    return Math.max(
        perSecond(Math.max(sent.sum(0, steps), saved.sum(0, steps)), steps),
        perSecond(KeySample.lowerBound(sent.sum(0, RECENT_STEPS)), RECENT_STEPS));
  }

  public double bytesPerSecond() {
    int steps = Math.clamp(age(), 1, STEPS_PER_SECOND);
    return perSecond(bytes(0, steps), steps);
  }

  static double perSecond(double count, int steps) {
    return count * STEPS_PER_SECOND / steps;
  }

  public List<NodeReport.HotKey> hotKeys() {
    return sample.hotKeys(messagesPerSecond());
  }
}
