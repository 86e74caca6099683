package dev.braid.broker.lane;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the fingerprints of the named records that a log stored last. It is not
 * in checkpoints and differs between replicas, so it may cause an error but never decides what is
 * stored.
 */
final class RecentFingerprints {
  /** At 24 bytes each. */
  private static final int SLOTS = 1 << 15;

  private static final int WORDS_PER_SLOT = 3;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Each slot is a producer, a number, and a topic above a fingerprint. Null until needed. */
  private long @Nullable [] words;

  void add(int topic, long producer, long number, int fingerprint) {
    words = words == null ? new long[SLOTS * WORDS_PER_SLOT] : words;
    int at = slotOf(producer, number) * WORDS_PER_SLOT;
    words[at] = producer;
    words[at + 1] = number;
    words[at + 2] = ((long) topic << Integer.SIZE) | Integer.toUnsignedLong(fingerprint);
  }

  Comparison compare(int topic, long producer, long number, int fingerprint) {
    int at = slotOf(producer, number) * WORDS_PER_SLOT;
    boolean hit =
        words != null
            && words[at] == producer
            && words[at + 1] == number
            && words[at + 2] >>> Integer.SIZE == topic;
    return hit
        ? Comparison.of((int) requireNonNull(words)[at + 2] == fingerprint)
        : Comparison.UNKNOWN;
  }

  private static int slotOf(long producer, long number) {
    return (int) (((producer + number) * GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(SLOTS - 1));
  }
}
