package dev.braid.gateway.kafka;

import dev.braid.api.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One topic's part of a Produce request.
 *
 * @param producer null if the client is not idempotent
 * @param rejection null, or why it has no records
 */
record Batch(
    @Nullable ProducerEpoch producer,
    int baseSequence,
    List<Entry> records,
    @Nullable Rejection rejection) {
  /**
   * @param checksum of the record's content and timestamp, and so the same in every retry
   */
  record Entry(Message message, int checksum) {}

  static Batch rejected(Rejection rejection) {
    return new Batch(null, 0, List.of(), rejection);
  }
}
