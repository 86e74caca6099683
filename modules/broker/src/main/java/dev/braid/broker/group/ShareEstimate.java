package dev.braid.broker.group;

/** The share of a lane's messages that fall in one slice: a first guess, then a moving average. */
final class ShareEstimate {
  private static final int MESSAGES_PER_SAMPLE = 32;
  private static final int SAMPLES = 8;

  private double share;
  private int samples = 1;
  private long messages;
  private long offsets;

  ShareEstimate(double guess) {
    this.share = guess;
  }

  double value() {
    return share;
  }

  void reset(double guess) {
    share = guess;
    samples = 1;
  }

  /** So many messages were found among so many offsets. */
  void count(int found, long among) {
    messages += found;
    offsets += among;
    if (Math.max(messages, share * offsets) >= MESSAGES_PER_SAMPLE) {
      samples = Math.min(samples + 1, SAMPLES);
      share += ((double) messages / offsets - share) / samples;
      messages = 0;
      offsets = 0;
    }
  }
}
