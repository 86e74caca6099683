package dev.braid.broker.lane;

/** How a named producer's record compares with what is stored under its number. */
public enum Comparison {
  SAME,
  DIFFERENT,
  /** The producer has passed that number, and the record is not stored. */
  ABSENT,
  /** Too little is remembered to tell. */
  UNKNOWN;

  static Comparison of(boolean same) {
    return same ? SAME : DIFFERENT;
  }
}
