package dev.braid.sim.fault;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/**
 * One seed's kinds and rates of fault. Each seed leaves most kinds out (swarm testing, Groce et
 * al.), since all of them together keep a cluster from getting anywhere.
 *
 * @param mix the kinds of fault, each listed in proportion to its odds
 * @param spanNanos how long faults go on striking
 * @param gapNanos the mean time between random faults
 * @param longestNanos the longest that one fault lasts
 * @param aimChance the chance that a fault follows a log line or a command of a new kind
 */
public record FaultPlan(
    Style style,
    List<Fault> mix,
    long spanNanos,
    long gapNanos,
    long longestNanos,
    double aimChance) {

  public enum Style {
    /** Short faults that overlap. */
    BURST,
    /** Faults that overlap and last up to minutes, so that timeouts, repairs and limits matter. */
    LONG,
    /** One fault at a time on a healthy cluster, so that a write's wait can be judged. */
    SINGLE
  }

  private static final long BURST_NANOS = 10 * SECOND;

  /** What a scenario draws for this seed, as it draws its plan before anything else. */
  public static FaultPlan of(long seed) {
    return draw(new World(seed).dice().fork());
  }

  public static FaultPlan draw(Dice dice) {
    int roll = dice.nextInt(100);
    if (roll < 15) {
      long span = dice.scale(20 * SECOND, (roll < 2 ? 900 : 120) * SECOND);
      return draw(dice, Style.LONG, span, span / dice.scale(4, 40), span);
    } else if (roll >= 85) {
      return draw(
          dice,
          Style.SINGLE,
          dice.between(15 * SECOND, 30 * SECOND),
          dice.scale(SECOND, 10 * SECOND),
          12 * SECOND);
    }
    long gap = dice.scale(150 * MILLISECOND, 3 * SECOND);
    return draw(dice, Style.BURST, dice.between(2 * SECOND, BURST_NANOS), gap, 6 * SECOND);
  }

  private static FaultPlan draw(Dice dice, Style style, long span, long gap, long longest) {
    List<Fault> kinds =
        Arrays.stream(Fault.values())
            .filter(fault -> style != Style.SINGLE || fault.isSingle() || fault.isWide())
            .toList();
    List<Fault> mix = dice.swarm(kinds, dice.pick(List.of(0.1, 0.15, 0.3, 0.6)));
    return new FaultPlan(style, mix, span, gap, longest, dice.pick(List.of(0.0, 0.1, 0.4)));
  }

  /** How much rarer than in a burst everything should be, so that a long seed stays cheap. */
  public long stretch() {
    return Math.max(1, spanNanos / BURST_NANOS);
  }

  @Override
  public String toString() {
    return "%s for %d s, of %s".formatted(style, spanNanos / SECOND, new TreeSet<>(mix));
  }
}
