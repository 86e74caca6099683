package dev.braid.protocol.model;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Since;
import java.time.Duration;

/**
 * What can be changed about a topic. Retention never deletes what an existing group has not read.
 *
 * @param retentionBytes the most that the topic keeps in each log, of what every group has read. It
 *     frees the disk sooner after a sale; by how much has not been measured. It is off because a
 *     replay could then reach back less far than the retention time says. Set it where the disks
 *     cannot hold that time at the peak rate. See journal/compaction.md
 * @param splitting whether lanes split and merge by themselves
 * @param quotaBytes a log that holds this much of the topic, read or not, refuses its writes. That
 *     keeps room for other topics; the gain has not been measured. It is off because no one size
 *     suits all disks, and a small one would refuse payments. Set it on each lesser topic that
 *     shares a cluster. See journal/age.md
 * @param deduplicationBytes a log whose deduplication state for the topic takes this much heap
 *     refuses producers that are new to it
 * @param subKeyHeader the header in which Kafka's producers give the sub-key; or empty, for {@code
 *     braid-sub-key}. Only a topic's making sets it, since a change would reorder its sub-keys
 */
public record TopicSettings(
    long retentionMillis,
    long retentionBytes,
    boolean splitting,
    long quotaBytes,
    long deduplicationBytes,
    @Since(6) String subKeyHeader) {
  public static final long UNLIMITED = Long.MAX_VALUE;

  public static final TopicSettings DEFAULT =
      new TopicSettings(24 * 3_600_000L, UNLIMITED, true, UNLIMITED, 64 << 20);

  public TopicSettings {
    check(retentionMillis, retentionBytes, quotaBytes, deduplicationBytes);
    if (!subKeyHeader.matches("[!-~]{0," + Limits.NAME_CHARACTERS + "}")) {
      throw new IllegalArgumentException(
          "the name of a sub-key's header has up to "
              + Limits.NAME_CHARACTERS
              + " ASCII characters, and no space");
    }
  }

  public TopicSettings(
      long retentionMillis,
      long retentionBytes,
      boolean splitting,
      long quotaBytes,
      long deduplicationBytes) {
    this(retentionMillis, retentionBytes, splitting, quotaBytes, deduplicationBytes, "");
  }

  static void check(
      long retentionMillis, long retentionBytes, long quotaBytes, long deduplicationBytes) {
    if (retentionMillis <= 0 || retentionBytes <= 0) {
      throw new IllegalArgumentException("retention must be more than 0");
    } else if (quotaBytes <= 0 || deduplicationBytes <= 0) {
      throw new IllegalArgumentException("a quota must be more than 0");
    }
  }

  /** Whether it may keep a message that the other would drop. */
  public boolean keepsMoreThan(TopicSettings other) {
    return retentionMillis > other.retentionMillis || retentionBytes > other.retentionBytes;
  }

  /**
   * Whether retention would drop something from a log that holds so much, of which some is so old.
   */
  public boolean isExceededBy(long ageMillis, long bytes) {
    return ageMillis > retentionMillis || bytes > retentionBytes;
  }

  public TopicSettings withRetention(Duration age) {
    return new TopicSettings(
        age.toMillis(), retentionBytes, splitting, quotaBytes, deduplicationBytes, subKeyHeader);
  }

  public TopicSettings withRetentionBytes(long bytes) {
    return new TopicSettings(
        retentionMillis, bytes, splitting, quotaBytes, deduplicationBytes, subKeyHeader);
  }

  public TopicSettings withSplitting(boolean on) {
    return new TopicSettings(
        retentionMillis, retentionBytes, on, quotaBytes, deduplicationBytes, subKeyHeader);
  }

  public TopicSettings withQuotaBytes(long bytes) {
    return new TopicSettings(
        retentionMillis, retentionBytes, splitting, bytes, deduplicationBytes, subKeyHeader);
  }

  public TopicSettings withDeduplicationBytes(long bytes) {
    return new TopicSettings(
        retentionMillis, retentionBytes, splitting, quotaBytes, bytes, subKeyHeader);
  }

  public TopicSettings withSubKeyHeader(String name) {
    return new TopicSettings(
        retentionMillis, retentionBytes, splitting, quotaBytes, deduplicationBytes, name);
  }
}
