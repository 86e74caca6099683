package dev.braid.bench.history;

/**
 * What a producer sent, and what it got back.
 *
 * @param order names the sub-key; no two keys share one
 * @param serial unique in the run, and rising in each producer's send order
 * @param key an index into the timeline's keys
 * @param settled when the outcome was known
 * @param id a fingerprint of the ID in the acknowledgement
 * @param digest of key, sub-key and payload
 */
public record Send(
    long order,
    long serial,
    int key,
    int producer,
    long scheduled,
    long sent,
    long settled,
    Outcome outcome,
    int id,
    int digest) {

  /** How a send ended. */
  public enum Outcome {
    ACKED,
    NOT_WRITTEN,
    UNKNOWN,
    /** The run killed its producer before the answer came. */
    KILLED
  }

  public static String subKey(long order) {
    return "o" + Long.toString(order, Character.MAX_RADIX);
  }

  public boolean isAcked() {
    return outcome == Outcome.ACKED;
  }
}
