package dev.braid.sim.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** A seeded source of choices, for one thread. SplitMix64, so that near seeds are unrelated. */
public final class Dice extends Random {
  private static final long serialVersionUID = 1;

  private long state;

  public Dice(long seed) {
    super(0);
    state = mix(seed);
  }

  static long mix(long value) {
    long z = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
    return z ^ z >>> 31;
  }

  @Override
  public long nextLong() {
    state += 0x9e3779b97f4a7c15L;
    return mix(state);
  }

  @Override
  protected int next(int bits) {
    return (int) (nextLong() >>> (64 - bits));
  }

  /** Dice of their own, so that one party's draws do not shift another's. */
  public Dice fork() {
    return new Dice(nextLong());
  }

  public boolean chance(double probability) {
    return nextDouble() < probability;
  }

  /** Both ends included. */
  public long between(long low, long high) {
    return low + (nextLong() >>> 1) % (high - low + 1);
  }

  /** Both ends included. */
  public int between(int low, int high) {
    return (int) between((long) low, (long) high);
  }

  /** Every order of magnitude between the two is as likely as any other. */
  public long scale(long low, long high) {
    return Math.round(low * StrictMath.pow((double) high / low, nextDouble()));
  }

  /** A delay that is usually near the typical one, and now and then ten times that. */
  public long around(long typical) {
    long bits = nextLong();
    long most = (bits & 63) == 0 ? 10 * typical : typical;
    return typical / 2 + (bits >>> 6) % (most + 1);
  }

  /**
   * Swarm testing's draw: each choice is left out, or with the given chance is listed one to four
   * times. {@link #pick} from the result, which is never empty, then has this seed's own odds.
   */
  public <T> List<T> swarm(List<T> choices, double chance) {
    List<T> weighted = new ArrayList<>();
    for (T choice : choices) {
      weighted.addAll(Collections.nCopies(chance(chance) ? between(1, 4) : 0, choice));
    }
    return weighted.isEmpty() ? List.of(pick(choices)) : weighted;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }
}
