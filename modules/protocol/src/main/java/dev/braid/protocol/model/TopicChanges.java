package dev.braid.protocol.model;

import java.util.Optional;

/**
 * New values for some of a topic's {@link TopicSettings}. The controller leaves the others as they
 * are by then, so two changes of different settings never undo each other.
 */
public record TopicChanges(
    Optional<Long> retentionMillis,
    Optional<Long> retentionBytes,
    Optional<Boolean> splitting,
    Optional<Long> quotaBytes,
    Optional<Long> deduplicationBytes) {

  public TopicChanges {
    TopicSettings.check(
        retentionMillis.orElse(1L),
        retentionBytes.orElse(1L),
        quotaBytes.orElse(1L),
        deduplicationBytes.orElse(1L));
  }

  /** Replaces every setting that can change. */
  public static TopicChanges to(TopicSettings settings) {
    return new TopicChanges(
        Optional.of(settings.retentionMillis()),
        Optional.of(settings.retentionBytes()),
        Optional.of(settings.splitting()),
        Optional.of(settings.quotaBytes()),
        Optional.of(settings.deduplicationBytes()));
  }

  public TopicSettings applyTo(TopicSettings settings) {
    return new TopicSettings(
        retentionMillis.orElse(settings.retentionMillis()),
        retentionBytes.orElse(settings.retentionBytes()),
        splitting.orElse(settings.splitting()),
        quotaBytes.orElse(settings.quotaBytes()),
        deduplicationBytes.orElse(settings.deduplicationBytes()),
        settings.subKeyHeader());
  }
}
