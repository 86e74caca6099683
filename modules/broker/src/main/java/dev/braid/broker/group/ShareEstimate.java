package dev.braid.broker.group;

import dev.braid.broker.storage.Stretch;

/** The share of a lane's messages that fall in one slice: a first guess, then a moving average. */
final class ShareEstimate {
  private static final int MESSAGES_PER_SAMPLE = 32;
  private static final int SAMPLES = 8;

  private double share;
  private int samples = 1;
  private long messages;
  private long offsets;

  /** As the slice's last read from disk found; negative before any. */
  private double bytesPerOffset = -1;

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

  void onRead(int bytes, long offsets) {
    bytesPerOffset = (double) bytes / offsets;
  }

  double bytesPerOffset(Stretch stretch) {
    return bytesPerOffset < 0 ? value() * stretch.messageBytes() : bytesPerOffset;
  }
}
