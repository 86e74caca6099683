package dev.braid.gateway.kafka;

import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.protocol.Errors;

/**
 * The batches that one connection has asked its client to split.
 *
 * <p>Before 4.2 the Java client cuts only at {@code batch.size}, and sends a smaller batch again
 * whole until its delivery times out, with all those behind it.
 */
final class Splits {
  /** As many as a connection has unanswered. */
  private static final int REMEMBERED_BATCHES = 64;

  private final Queue<Long> checksums = new ArrayDeque<>();

  /** For a batch that has come back whole, the error is one that the client does not retry. */
  Rejection check(KafkaBatch batch, Rejection rejection) {
    if (rejection.error != Errors.MESSAGE_TOO_LARGE || batch.count() == 1) {
      return rejection;
    } else if (checksums.contains(batch.checksum())) {
      return new Rejection(Errors.RECORD_LIST_TOO_LARGE, rejection.getMessage());
    } else if (checksums.size() == REMEMBERED_BATCHES) {
      checksums.remove();
    }
    checksums.add(batch.checksum());
    return rejection;
  }
}
