package dev.braid.protocol.model;

import java.time.Duration;

/**
 * What can be changed about a topic. Retention never deletes what an existing group has not read.
 *
 * @param retentionBytes the most that the topic keeps in each log
 * @param splitting whether lanes split and merge by themselves
 */
public record TopicSettings(long retentionMillis, long retentionBytes, boolean splitting) {
  public static final TopicSettings DEFAULT =
      new TopicSettings(24 * 3_600_000L, Long.MAX_VALUE, true);

  public TopicSettings {
    if (retentionMillis <= 0 || retentionBytes <= 0) {
      throw new IllegalArgumentException("retention must be more than 0");
    }
  }

  /** Whether it may keep a message that the other would drop. */
  public boolean keepsMoreThan(TopicSettings other) {
    return retentionMillis > other.retentionMillis || retentionBytes > other.retentionBytes;
  }

  public TopicSettings withRetention(Duration age) {
    return new TopicSettings(age.toMillis(), retentionBytes, splitting);
  }

  public TopicSettings withRetentionBytes(long bytes) {
    return new TopicSettings(retentionMillis, bytes, splitting);
  }

  public TopicSettings withSplitting(boolean on) {
    return new TopicSettings(retentionMillis, retentionBytes, on);
  }
}
