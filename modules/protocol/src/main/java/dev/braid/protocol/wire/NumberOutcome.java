package dev.braid.protocol.wire;

/** What became of a named producer's append that was acknowledged. */
public enum NumberOutcome {
  STORED,
  /** A record with this number and this digest was stored before. */
  DUPLICATE,
  /**
   * The name has passed this number, and nothing shows that this record is stored. It confirms
   * nothing. Only a gateway's session is acknowledged so: any other name is refused, as {@code
   * EXPIRED}, which no client takes for a receipt.
   */
  UNPROVED
}
