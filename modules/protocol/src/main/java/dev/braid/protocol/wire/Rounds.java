package dev.braid.protocol.wire;

/**
 * The number of a producer's attempt at a lane. Its low 16 bits count the attempts that met
 * trouble, which a leader takes for a sign of overload. The rest count those that a quota refused.
 */
public final class Rounds {
  private static final int QUOTA_STEP = 1 << 16;

  private Rounds() {}

  public static int afterQuota(int round) {
    return (round + QUOTA_STEP) & Integer.MAX_VALUE;
  }

  public static int troubles(int round) {
    return round & (QUOTA_STEP - 1);
  }
}
