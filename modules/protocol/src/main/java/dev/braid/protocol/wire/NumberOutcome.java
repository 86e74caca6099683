package dev.braid.protocol.wire;

/** What became of a named producer's append that was acknowledged. */
public enum NumberOutcome {
  STORED,
  /** A record with this number and this digest was stored before. */
  DUPLICATE,
  /** The producer has passed this number before, and the digest is no longer known. */
  PRESUMED_DUPLICATE
}
