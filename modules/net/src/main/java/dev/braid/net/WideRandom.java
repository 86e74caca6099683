package dev.braid.net;

import java.security.SecureRandom;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Fast randomness for one thread, with 64 bits of state seeded by the system. Producers draw their
 * identities from it, and the 48 bits of a plain {@link Random} would let two of them collide.
 */
final class WideRandom extends Random {
  private static final long serialVersionUID = 1;
  private static final SecureRandom SEEDS = new SecureRandom();

  private final transient SplittableRandom source = new SplittableRandom(SEEDS.nextLong());

  @Override
  protected int next(int bits) {
    return source.nextInt() >>> (Integer.SIZE - bits);
  }

  @Override
  public long nextLong() {
    return source.nextLong();
  }
}
