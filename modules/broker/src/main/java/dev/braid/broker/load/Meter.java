package dev.braid.broker.load;

import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.OptionalLong;

/**
 * What has been offered to one lane in the last five seconds, in steps of 10 ms, with a sample of
 * its positions.
 */
public final class Meter {
  public static final long STEP_NANOS = 10 * Clock.MILLISECOND;
  public static final int LATELY_PER_SECOND = 10;

  static final int STEPS = 512;

  /** A new lane, or a new leader, starts with a burst of the sends that waited for it. */
  static final int NEWBORN_STEPS = 15;

  private static final int RECENT_STEPS = 25;
  private static final int LEAST_SAMPLE = 16;

  /** So the sample's usual keys are those of the last two or three seconds. */
  private static final int USUAL_EVERY_STEPS = 8;

  private final Series offered = new Series();
  private final Series offeredBytes = new Series();
  private final Series saved = new Series();
  private final StepTotals savedInFactMarks = new StepTotals();
  private final Sample sample = new Sample();
  private final FloodDetector flood = new FloodDetector(sample);
  private final long firstStep;
  private long step;
  private long savedInFact;
  private long now;
  private long tracedStep = -1;
  private long queueEndsAt = Long.MIN_VALUE;

  public Meter(long now) {
    firstStep = now / STEP_NANOS;
    step = firstStep;
  }

  /** A resend is sampled, but is not heat. */
  public void offer(long position, byte[] bytes, int recordAt, int length, boolean resent) {
    sample.add(position, bytes, recordAt, length);
    if (!resent) {
      if (age() > NEWBORN_STEPS && !offered.isCatchingUp()) {
        flood.add(position, now);
      }
      offered.total++;
      offeredBytes.total += length;
    }
  }

  /** After {@link #offer}, if the send waited nowhere. It is then no part of a birth's burst. */
  public void onPrompt(long position) {
    if (age() <= NEWBORN_STEPS) {
      flood.add(position, now);
    }
  }

  /** True once in each step, so that a quiet lane's delays are sampled as surely as a hot one's. */
  public boolean takeTrace() {
    boolean due = tracedStep != step;
    tracedStep = step;
    return due;
  }

  public void onSaved(int messages) {
    saved.total += messages;
    savedInFact += messages;
  }

  void advance(long time) {
    now = time;
    long target = now / STEP_NANOS;
    for (step = Math.max(step, target - STEPS); step < target; ) {
      step++;
      // A burst that is one key's alone is a sale, and repays nothing.
      if (offered.isRepaying() && sample.isTakenOver(offered.inStep())) {
        offered.forgive();
        offeredBytes.forgive();
      }
      if (step % USUAL_EVERY_STEPS == 0) {
        sample.noteUsual();
      }
      offered.endStep(step);
      offeredBytes.endStep(step);
      saved.endStep(step);
      savedInFactMarks.mark(step, savedInFact);
    }
  }

  /** How many whole steps it has seen. */
  int age() {
    return (int) Math.min(STEPS - 1, step - firstStep);
  }

  /** The messages offered in the {@code steps} whole steps that ended {@code ago} steps back. */
  long messages(int ago, int steps) {
    return between(offered, ago, steps);
  }

  long bytes(int ago, int steps) {
    return between(offeredBytes, ago, steps);
  }

  long saved(int ago, int steps) {
    return between(saved, ago, steps);
  }

  /** In the last whole steps, with no burst left out: a load that comes and goes is not quiet. */
  public long savedInFact(int steps) {
    return markOf(savedInFactMarks, 0) - markOf(savedInFactMarks, steps);
  }

  /** Those of the step that is not yet whole, and the one before. */
  public long latestMessages() {
    return offered.total - markOf(offered, 1);
  }

  /** One of its sub-keys has been offered so much work, which only one call at a time can do. */
  public void onQueue(long nanos) {
    queueEndsAt = now + nanos;
  }

  public boolean hasQueue() {
    return now < queueEndsAt;
  }

  public FloodDetector flood() {
    return flood;
  }

  /** The messages saved in about the last tenth of a second. */
  public long savedLately() {
    return saved.total - markOf(saved, 100 / LATELY_PER_SECOND);
  }

  private long between(Series series, int ago, int steps) {
    return markOf(series, ago) - markOf(series, ago + steps);
  }

  private long markOf(Series series, int ago) {
    return markOf(series.marks, ago);
  }

  private long markOf(StepTotals marks, int ago) {
    return step - ago <= firstStep ? 0 : marks.at(step - ago);
  }

  public long[] sample() {
    return sample.latest(Sample.POSITIONS);
  }

  /** Of the last few steps alone: in a slow lane, the rest would be from before the trouble. */
  public long[] sample(int steps) {
    return sample.latest(sampleSize(steps));
  }

  /** Whether it has ever been offered more than one. */
  public boolean hasSeveralKeys() {
    return sample.hasSeveralKeys();
  }

  /** The share of the sample that its heaviest key has. */
  public double heaviestShare() {
    return sample.heaviestShare();
  }

  /** The key that has most of the last few steps' messages, if any does. */
  public OptionalLong majorityKey(int steps) {
    return sample.majorityKey(sampleSize(steps));
  }

  private int sampleSize(int steps) {
    return Math.clamp(offered.total - markOf(offered, steps), LEAST_SAMPLE, Sample.POSITIONS);
  }

  /** Whether most of the latest messages had this position's key. */
  public boolean isHeaviest(long position) {
    return sample.isHeaviest(position);
  }

  /**
   * Over the last second, or its life if that is shorter. A rise shows within a quarter of a
   * second, less the two standard deviations that chance could explain.
   */
  double messagesPerSecond() {
    int steps = Math.clamp(age(), 1, 100);
    long recent = steps > RECENT_STEPS ? messages(0, RECENT_STEPS) : 0;
    return Math.max(
        Math.max(messages(0, steps), saved(0, steps)) * 100.0 / steps,
        (recent - 2 * Math.sqrt((double) recent)) * 100.0 / RECENT_STEPS);
  }

  /** The same, of saves alone, and with their bursts. */
  double savedPerSecond() {
    int steps = Math.clamp(age(), 1, 100);
    return savedInFact(steps) * 100.0 / steps;
  }

  public double bytesPerSecond() {
    int steps = Math.clamp(age(), 1, 100);
    return bytes(0, steps) * 100.0 / steps;
  }

  public List<NodeReport.HotKey> hotKeys() {
    return sample.hotKeys(messagesPerSecond());
  }
}
