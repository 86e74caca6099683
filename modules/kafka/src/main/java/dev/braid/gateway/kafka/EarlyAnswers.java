package dev.braid.gateway.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One connection's batches that were answered with a timeout, and are still being stored.
 *
 * <p>A batch may take longer than its client waits for an answer, as at a quota. That client would
 * hang up, and send the same records through the logs again. So it is told in time to retry, and
 * its retry joins the write that is under way. See journal/bugs/kafka-batch-over-quota.md.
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

  /** The number is that of the batch's first record. */
  private record Owed(long number, Consumer<TopicWriter.Listener> join) {}

  private final Map<Key, Owed> owed = new HashMap<>();
  private boolean hasRejected;

  /** False if the batch may not be answered early. Its client then times out, and reconnects. */
  boolean expectRetry(Key batch, long number, Consumer<TopicWriter.Listener> join) {
    return !hasRejected
        && owed.size() < MAX_OWED_RETRIES
        && owed.putIfAbsent(batch, new Owed(number, join)) == null;
  }

  /** Whether it is such a retry. Each early answer excuses one, so equal batches are all stored. */
  boolean joins(Key batch, TopicWriter.Listener listener) {
    Owed first = owed.isEmpty() ? null : owed.remove(batch);
    if (first != null) {
      first.join.accept(listener);
    }
    return first != null;
  }

  /**
   * Without idempotence, a new batch may look like the retry of an earlier one that the client has
   * given up. From now on it must be stored, to follow this one.
   */
  void onAcknowledged(String topic, long number) {
    owed.entrySet()
        .removeIf(
            it ->
                it.getKey().producer == null
                    && it.getKey().topic.equals(topic)
                    && it.getValue().number < number);
  }

  boolean isEmpty() {
    return owed.isEmpty();
  }

  /** Notes a rejection, and says whether the client may be told of it. */
  boolean allowsRejection() {
    hasRejected = true;
    return owed.isEmpty();
  }
}
