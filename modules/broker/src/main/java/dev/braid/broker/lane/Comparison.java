package dev.braid.broker.lane;

/** How a named producer's record compares with the one that is stored under its number. */
public enum Comparison {
  SAME,
  DIFFERENT,
  /** No fingerprint is remembered for that number. */
  UNKNOWN;

  static Comparison of(boolean same) {
    return same ? SAME : DIFFERENT;
  }
}
