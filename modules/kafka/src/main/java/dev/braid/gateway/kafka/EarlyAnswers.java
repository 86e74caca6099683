package dev.braid.gateway.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One connection's batches that were answered with a timeout, and are still being stored.
 *
 * <p>A batch may wait longer for a quota than its client waits for an answer. That client would
 * hang up, and spend the quota on the same records again. So it is told in time to retry, and its
 * retry joins the write that is under way. See journal/bugs/kafka-batch-over-quota.md.
 *
 * <p>A rejection makes a client renumber the batches that it has yet to retry, which would store
 * these twice. So a client is never given one while it may owe such a retry.
 */
final class EarlyAnswers {
  private static final int MAX_OWED_RETRIES = 64;

  record Key(String topic, ProducerEpoch producer, int sequence, int count, long checksum) {
    Key(String topic, KafkaBatch batch) {
      this(topic, batch.producer(), batch.sequence(), batch.count(), batch.checksum());
    }
  }

  private final Map<Key, Consumer<TopicWriter.Listener>> owed = new HashMap<>();
  private boolean hasRejected;

  /** False if the batch may not be answered early. Its client then times out, and reconnects. */
  boolean expectRetry(Key batch, Consumer<TopicWriter.Listener> join) {
    return !hasRejected && owed.size() < MAX_OWED_RETRIES && owed.putIfAbsent(batch, join) == null;
  }

  /** Whether it is such a retry. Each early answer excuses one, so equal batches are all stored. */
  boolean joins(Key batch, TopicWriter.Listener listener) {
    Consumer<TopicWriter.Listener> join = owed.isEmpty() ? null : owed.remove(batch);
    if (join != null) {
      join.accept(listener);
    }
    return join != null;
  }

  /** Notes a rejection, and says whether the client may be told of it. */
  boolean allowsRejection() {
    hasRejected = true;
    return owed.isEmpty();
  }
}
