package dev.braid.broker.load;

import dev.braid.broker.Tuning;
import dev.braid.protocol.port.Clock;
import java.util.Optional;

/**
 * Detects that a lane has become too hot. A heat of 1 is all that it can take: one worker never
 * idle, or the most that one lane may ask of its broker.
 *
 * <p>This is Page's CUSUM test in its closed form: some window that ends now holds more work than
 * an allowance, by a threshold. So the hotter a lane, the sooner it is found. Windows double in
 * length. A lane of several keys has a more sensitive test too, and is also split if a significant
 * trend will soon make it hot, because there a late split delays the other keys.
 */
public record HotLaneDetector(LaneMeter meter, double perMessage, double perByte) {
  /** The heat that is tolerated, and the work beyond it that raises the alarm. */
  record Cusum(double allowance, long thresholdNanos) {}

  static final Cusum SHARED = new Cusum(0.8, 10 * Clock.MILLISECOND);
  private static final Cusum ANY = new Cusum(0.6, 100 * Clock.MILLISECOND);

  /** Fewer messages than this in one step may be a producer's batch. */
  private static final int BATCH_MESSAGES = 1_000;

  /** A trend rises through this many spans. A step across two would rise through three. */
  private static final int TREND_SPANS = 4;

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

  public static HotLaneDetector of(LaneMeter meter, long costNanos, Tuning tuning) {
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

  public Optional<Alarm> alarm(boolean shared) {
    for (int steps = 1; 2 * steps <= LaneMeter.STEPS; steps *= 2) {
      if (isHot(ANY, steps) || (shared && (isHot(SHARED, steps) || isFlash(steps)))) {
        return Optional.of(alarm(steps, shared, ""));
      } else if (shared && willBeHot(steps)) {
        return Optional.of(alarm(steps, true, ", and rising"));
      }
    }
    return Optional.empty();
  }

  /** Over two spans of so many steps. Each must be hot, or one burst would do. */
  private boolean isHot(Cusum test, int steps) {
    return Math.min(lowerBound(0, steps), lowerBound(steps, steps)) > test.allowance
        && exceeds(test, 2 * steps);
  }

  private boolean isFlash(int steps) {
    return steps == 1 && meter.messages(0, 1) > BATCH_MESSAGES && exceeds(SHARED, 1);
  }

  private boolean exceeds(Cusum test, int steps) {
    return (over(0, steps) - test.allowance) * steps * LaneMeter.STEP_NANOS > test.thresholdNanos;
  }

  /**
   * A trend is extrapolated only as far as it has been observed. It must be that of a few keys: all
   * keys rise together when a blocked application catches up, and such sends carry no age.
   */
  private boolean willBeHot(int steps) {
    double slope = slope(steps);
    return slope > 0
        && over(0, steps) + slope * seconds(TREND_SPANS * steps) > ANY.allowance
        && !meter.dominantKeys(steps).isEmpty();
  }

  /**
   * The heat's growth in a second, if each span has significantly more than the last; or 0. It is
   * the least of those rises, so that a step with some noise beside it is no trend.
   */
  private double slope(int steps) {
    double rise = Double.MAX_VALUE;
    for (int ago = 0; ago < (TREND_SPANS - 1) * steps; ago += steps) {
      if (meter.age() < TREND_SPANS * steps
          || !KeySample.exceeds(meter.messages(ago, steps), meter.messages(ago + steps, steps))) {
        return 0;
      }
      rise = Math.min(rise, over(ago, steps) - over(ago + steps, steps));
    }
    return rise / seconds(steps);
  }

  private Alarm alarm(int steps, boolean shared, String trend) {
    double heat = Math.max(over(0, steps), over(steps, steps));
    double slope = 0;
    for (int span = 1; span < LaneMeter.STEPS; span *= 2) {
      slope = Math.max(slope, slope(span));
    }
    String reason =
        Math.round(LaneMeter.perSecond(meter.messages(0, steps), steps))
            + " messages a second, "
            + Math.round(100 * heat)
            + "% of what one lane can take"
            + trend;
    double planned = Math.min(heat + slope * PLAN_SECONDS, heat * PLAN_GROWTH);
    return new Alarm(planned, 2 * steps, shared && heat > SHARED.allowance, reason);
  }

  /** Over the last two seconds. */
  public double lately() {
    return over(0, Math.clamp(meter.age(), 1, 2 * LaneMeter.STEPS_PER_SECOND));
  }

  /** The most that any window of up to a second proves, which shows a rise within a step. */
  public double now() {
    double heat = 0;
    for (int steps = 1; steps < LaneMeter.STEPS_PER_SECOND; steps *= 2) {
      heat = Math.max(heat, lowerBound(0, steps));
    }
    return heat;
  }

  private double over(int ago, int steps) {
    return Math.max(meter.messages(ago, steps) * perMessage, meter.bytes(ago, steps) * perByte)
        / seconds(steps);
  }

  /** The heat that the span proves, which is less than it had if it has few messages. */
  private double lowerBound(int ago, int steps) {
    long messages = meter.messages(ago, steps);
    return over(ago, steps) * KeySample.lowerBound(messages) / Math.max(1, messages);
  }

  private static double seconds(int steps) {
    return (double) steps * LaneMeter.STEP_NANOS / Clock.SECOND;
  }
}
