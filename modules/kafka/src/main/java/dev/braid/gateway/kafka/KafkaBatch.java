package dev.braid.gateway.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * One topic's part of a Produce request, with its records still packed.
 *
 * @param producer null if the client is not idempotent
 * @param sequence that of its first record
 * @param packed null if its request was too large to keep
 */
record KafkaBatch(
    ProducerEpoch producer,
    int sequence,
    int count,
    long checksum,
    CompressionType codec,
    ByteBuffer packed) {
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int LENGTH_AT = Long.BYTES;

  /**
   * Reads only the header.
   *
   * @param isWhole false if these are only its first bytes
   */
  static KafkaBatch of(MemoryRecords records, boolean isWhole) throws Rejection {
    try {
      ByteBuffer bytes = records.buffer().slice();
      if (!isWhole) {
        bytes.putInt(LENGTH_AT, bytes.limit() - LENGTH_AT - Integer.BYTES);
      }
      if (!(records.firstBatch() instanceof DefaultRecordBatch batch)
          || batch.sizeInBytes() != bytes.limit()) {
        throw Rejection.invalid("a partition needs exactly one batch, of format 2");
      } else if (isWhole && !batch.isValid()) {
        throw new Rejection(Errors.CORRUPT_MESSAGE, "the batch's checksum is wrong");
      } else if (batch.isTransactional() || batch.isControlBatch()) {
        throw Rejection.invalid(Refusals.NO_TRANSACTIONS);
      }
      return new KafkaBatch(
          producerOf(batch),
          batch.baseSequence(),
          batch.countOrNull(),
          batch.checksum(),
          batch.compressionType(),
          isWhole ? bytes.position(HEADER_BYTES).slice() : null);
    } catch (RuntimeException e) {
      throw Rejection.malformed(e);
    }
  }

  private static ProducerEpoch producerOf(DefaultRecordBatch batch) throws Rejection {
    if (!batch.hasProducerId()) {
      return null;
    } else if (batch.producerEpoch() < 0 || batch.baseSequence() < 0) {
      throw Rejection.invalid("a batch with a producer ID needs an epoch and a sequence");
    }
    return new ProducerEpoch(batch.producerId(), batch.producerEpoch());
  }
}
