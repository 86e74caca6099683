package dev.braid.broker.load;

import dev.braid.broker.Tuning;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Optional;

/**
 * Reads a lane's meter against what the lane can take. A heat of 1 is all of it: one worker never
 * idle, or the most that one lane may ask of its broker.
 *
 * <p>The hotter a lane, the sooner it is believed. Four rules can raise the alarm:
 *
 * <ul>
 *   <li>{@link #cliff}: one step of 10 ms had far too much.
 *   <li>{@link #sustained}: two spans in a row had too much. The longer they are, the less it
 *       takes.
 *   <li>{@link #rising}: at its present slope it will soon have too much.
 *   <li>{@link #heldUp}: for a second it has saved far too much, though little of it was fresh.
 * </ul>
 */
public record HotLaneDetector(Meter meter, double perMessage, double perByte) {
  /** A lane is hot if it was above {@code limit} in each of the last two spans of so many steps. */
  private record Span(int steps, double limit) {}

  private static final List<Span> SPANS =
      List.of(
          new Span(1, 1.0),
          new Span(3, 0.9),
          new Span(5, 0.85),
          new Span(25, 0.7),
          new Span(250, 0.6));

  /** A span this long is believed whatever came before it. Shorter ones need a sudden growth. */
  private static final int LONG_STEPS = 25;

  /** How many times its usual load is sudden. */
  private static final double SUDDEN_FACTOR = 5;

  /** Above this heat a split does not wait to hear from every log. */
  private static final double URGENT = 0.8;

  private static final double CLIFF_LIMIT = 2.5;
  private static final int CLIFF_MESSAGES = 1_000;

  public static final int LATELY_STEPS = 200;

  private static final int SLOPE_STEPS = 5;

  /** A slow lane has too few messages in the shorter span to show a ramp. */
  private static final List<Integer> RAMP_STEPS = List.of(SLOPE_STEPS, 3 * SLOPE_STEPS);

  private static final double SLOPE_FROM = 0.3;
  private static final double SOON_SECONDS = 0.3;
  private static final double SOON_LIMIT = 0.7;

  private static final double HELD_UP_LIMIT = 1.5;

  /**
   * Lanes follow their workers' capacity only down to this share of their brokers' limit. Slower
   * workers share a lane as slices.
   */
  private static final double SMALLEST_LANE = 0.25;

  /**
   * Children are sized for this far ahead, but for no more than this many times the present load.
   */
  private static final double PLAN_SECONDS = 2;

  private static final double PLAN_GROWTH = 8;

  /**
   * The heat to plan for, over how many steps it was seen, whether it is too much already, and why.
   */
  public record Alarm(double heat, int steps, boolean urgent, String reason) {}

  public static HotLaneDetector of(Meter meter, long costNanos, Tuning tuning) {
    return new HotLaneDetector(
        meter,
        Math.max((double) costNanos / Clock.SECOND, 1.0 / tuning.laneMessagesPerSecond()),
        1.0 / tuning.laneBytesPerSecond());
  }

  /** The same lane, if as many workers as it needs shared it. */
  public HotLaneDetector whenSliced(Tuning tuning) {
    double most = 1 / (SMALLEST_LANE * tuning.laneMessagesPerSecond());
    return perMessage <= most ? this : new HotLaneDetector(meter, most, perByte);
  }

  /**
   * Short spans apply only to lanes that are {@code shared} among keys, where a late split delays
   * the others. A lane of one key meets the bursts that follow splits and stalls.
   */
  public Optional<Alarm> alarm(boolean shared) {
    boolean sudden = shared && hasGrownSuddenly();
    double slope = sudden ? ramp() : 0;
    Optional<Alarm> alarm = sudden ? cliff() : Optional.empty();
    alarm = alarm.isPresent() ? alarm : sustained(shared, sudden, slope);
    alarm = alarm.isPresent() || slope == 0 ? alarm : rising(slope);
    return alarm.isPresent() ? alarm : heldUp();
  }

  /** One step is enough, if it had far too much and is no mere batch. */
  private Optional<Alarm> cliff() {
    double heat = over(0, 1);
    return heat > CLIFF_LIMIT && meter.messages(0, 1) > CLIFF_MESSAGES
        ? Optional.of(new Alarm(heat, 1, true, describe(heat, 1)))
        : Optional.empty();
  }

  private Optional<Alarm> sustained(boolean shared, boolean sudden, double slope) {
    for (Span span : SPANS) {
      if ((span.steps >= LONG_STEPS || sudden)
          && surely(0, span.steps) > span.limit
          && surely(span.steps, span.steps) > span.limit) {
        double heat = Math.max(over(0, span.steps), over(span.steps, span.steps));
        double rise = span.steps == LONG_STEPS ? Math.max(slope, slope(LONG_STEPS)) : slope;
        return Optional.of(
            new Alarm(
                ahead(heat, rise),
                2 * span.steps,
                shared && heat > URGENT,
                describe(heat, span.steps)));
      }
    }
    return Optional.empty();
  }

  /** Not too much yet, but it soon will be. */
  private Optional<Alarm> rising(double slope) {
    double now = over(0, SLOPE_STEPS);
    if (now <= SLOPE_FROM || now + slope * SOON_SECONDS <= SOON_LIMIT) {
      return Optional.empty();
    }
    String reason = describe(now, SLOPE_STEPS) + ", and rising";
    return Optional.of(new Alarm(ahead(now, slope), SLOPE_STEPS, now > URGENT, reason));
  }

  /**
   * Sends that were held up are not offered as heat, and after a stall a sale may have no others.
   * But a burst is soon over, so a whole second of far too much is believed, whatever it is called.
   */
  private Optional<Alarm> heldUp() {
    long latest = meter.savedInFact(2 * LONG_STEPS);
    long least = Math.min(latest, meter.savedInFact(4 * LONG_STEPS) - latest);
    double heat = least * perMessage / seconds(2 * LONG_STEPS);
    if (heat <= HELD_UP_LIMIT) {
      return Optional.empty();
    }
    String reason =
        Math.round(least / seconds(2 * LONG_STEPS)) + " messages a second, much of it held up";
    return Optional.of(new Alarm(heat, 4 * LONG_STEPS, true, reason));
  }

  private static double ahead(double heat, double slope) {
    return Math.min(heat + slope * PLAN_SECONDS, heat * PLAN_GROWTH);
  }

  /** Its slope over the shortest spans in which it is surely rising, or 0. */
  private double ramp() {
    return RAMP_STEPS.stream()
        .filter(this::isRising)
        .mapToDouble(this::slope)
        .findFirst()
        .orElse(0);
  }

  /**
   * Whether it has twice risen by more than chance, and still rises. A step that falls across two
   * spans looks like two rises, but is flat within the last.
   */
  private boolean isRising(int steps) {
    long before = meter.messages(steps, steps);
    int end = 2 * steps / 5;
    return exceeds(meter.messages(0, steps), before, 3)
        && exceeds(before, meter.messages(2 * steps, steps), 3)
        && exceeds(meter.messages(0, end), meter.messages(steps - end, end), 2.5);
  }

  private static boolean exceeds(long count, long other, double deviations) {
    return count - other > deviations * Math.sqrt((double) count + other);
  }

  /** The lesser of two rises in a row, so that a step is not taken for a ramp. */
  private double slope(int steps) {
    double rise =
        Math.min(
            surely(0, steps) - over(steps, steps), over(steps, steps) - over(2 * steps, steps));
    return meter.age() <= 3 * steps ? 0 : Math.max(0, rise) / seconds(steps);
  }

  /**
   * Whether it has many times the load of each half second of the last few. A lane that is already
   * warm swings widely from moment to moment on a busy machine, so only longer spans can say that
   * it has grown.
   */
  private boolean hasGrownSuddenly() {
    if (meter.age() < 3 * LONG_STEPS) {
      // Nothing is usual yet, in a new lane or under a new leader. But a birth's burst is over.
      return meter.age() > Meter.NEWBORN_STEPS;
    }
    double now = over(0, 2);
    for (int ago = LONG_STEPS; ago < 10 * LONG_STEPS; ago += 2 * LONG_STEPS) {
      double saved = meter.saved(ago, 2 * LONG_STEPS) * perMessage / seconds(2 * LONG_STEPS);
      double usual = Math.max(over(ago, 2 * LONG_STEPS), saved);
      if (now / Math.max(usual, Double.MIN_NORMAL) <= SUDDEN_FACTOR) {
        return false;
      }
    }
    return true;
  }

  /** Over the last two seconds. */
  public double lately() {
    return latest(LATELY_STEPS);
  }

  public double latest(int mostSteps) {
    int steps = Math.clamp(meter.age(), 1, mostSteps);
    return Math.max(over(0, steps), meter.savedInFact(steps) * perMessage / seconds(steps));
  }

  private double over(int ago, int steps) {
    // Over seconds, what was saved counts too: a producer with a long queue sends nothing fresh.
    long messages =
        Math.max(meter.messages(ago, steps), steps >= 100 ? meter.saved(ago, steps) : 0);
    return Math.max(messages * perMessage, meter.bytes(ago, steps) * perByte) / seconds(steps);
  }

  /** Less two standard deviations, so that a handful of messages proves nothing. */
  private double surely(int ago, int steps) {
    long messages =
        Math.max(meter.messages(ago, steps), steps >= 100 ? meter.saved(ago, steps) : 0);
    return messages <= 4 ? 0 : over(ago, steps) * (1 - 2 / Math.sqrt((double) messages));
  }

  private String describe(double heat, int steps) {
    long rate = Math.round(meter.messages(0, steps) / seconds(steps));
    return rate
        + " messages a second for "
        + Math.round(1_000 * seconds(steps))
        + " ms, "
        + Math.round(100 * heat)
        + "% of what one lane can take";
  }

  private static double seconds(int steps) {
    return (double) steps * Meter.STEP_NANOS / Clock.SECOND;
  }
}
