package dev.braid.gateway.kafka;

import dev.braid.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the batches of one request, within one limit on memory and work. A batch is checked whole
 * before any of it is sent, so a rejected one stores nothing.
 */
final class BatchDecoder {
  static final int MAX_COST_BYTES = 16 << 20;

  /** Estimates of the heap that each takes on its way, besides its own bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 256;

  private static final int HEADER_OVERHEAD_BYTES = 128;

  private final Decompressor decompressor;
  private long costBytes;

  BatchDecoder(Decompressor decompressor) {
    this.decompressor = decompressor;
  }

  /** The heap that its batches take. For a rejected one, the most that it can have unpacked. */
  long costBytes() {
    return costBytes;
  }

  Batch decode(MemoryRecords records) {
    DefaultRecordBatch batch = onlyBatch(records);
    if (batch == null) {
      return Batch.rejected(Rejection.invalid("a partition needs exactly one batch, of format 2"));
    }
    ProducerEpoch producer =
        batch.hasProducerId() && batch.baseSequence() >= 0
            ? new ProducerEpoch(batch.producerId(), batch.producerEpoch())
            : null;
    Rejection rejection;
    try {
      return new Batch(producer, batch.baseSequence(), read(batch, records.buffer()), null);
    } catch (Rejection e) {
      rejection = e;
    } catch (IOException | RuntimeException e) {
      rejection = Rejection.invalid("the batch is malformed: " + e.getMessage());
    }
    return new Batch(producer, batch.baseSequence(), List.of(), rejection);
  }

  private static @Nullable DefaultRecordBatch onlyBatch(MemoryRecords records) {
    try {
      Iterator<MutableRecordBatch> batches = records.batches().iterator();
      return batches.next() instanceof DefaultRecordBatch batch
              && batch.sizeInBytes() == records.sizeInBytes()
              && batch.sizeInBytes() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD
          ? batch
          : null;
    } catch (RuntimeException malformed) {
      return null;
    }
  }

  private List<Batch.Entry> read(DefaultRecordBatch batch, ByteBuffer bytes)
      throws IOException, Rejection {
    int count = batch.countOrNull();
    if (!batch.isValid()) {
      throw new Rejection(Errors.CORRUPT_MESSAGE, "the batch's checksum is wrong");
    } else if (batch.isTransactional() || batch.isControlBatch()) {
      throw Rejection.invalid(Refusals.NO_TRANSACTIONS);
    } else if (count < 1) {
      throw Rejection.invalid("a batch needs at least one record");
    }
    spend((long) count * RECORD_OVERHEAD_BYTES);
    ByteBuffer in = unpack(batch, bytes);
    List<Batch.Entry> entries = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      spend((long) countHeaders(in.duplicate()) * HEADER_OVERHEAD_BYTES);
      entries.add(Messages.entryOf(DefaultRecord.readFrom(in, 0, batch.baseTimestamp(), 0, null)));
    }
    if (in.hasRemaining()) {
      throw Rejection.invalid("the batch has more than its " + count + " records");
    }
    return entries;
  }

  /** The worst case is spent first, so that a failure half way is paid for too. */
  private ByteBuffer unpack(DefaultRecordBatch batch, ByteBuffer bytes)
      throws IOException, Rejection {
    ByteBuffer packed = bytes.position(bytes.position() + DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    int worstCase = batch.isCompressed() ? Decompressor.MAX_BYTES : 0;
    costBytes += worstCase;
    ByteBuffer unpacked = decompressor.decompress(batch.compressionType(), packed.slice());
    costBytes -= worstCase;
    spend(unpacked.remaining());
    return unpacked;
  }

  /** Looks ahead, because the library allocates for as many headers as a record declares. */
  private static int countHeaders(ByteBuffer record) throws Rejection {
    ByteUtils.readVarint(record); // Length.
    record.get(); // Attributes.
    ByteUtils.readVarlong(record); // Timestamp.
    ByteUtils.readVarint(record); // Offset.
    skipBytes(record); // Key.
    skipBytes(record); // Value.
    int headers = ByteUtils.readVarint(record);
    if (headers < 0 || headers > Limits.HEADERS) {
      throw Rejection.tooLarge("a record may have " + Limits.HEADERS + " headers");
    }
    return headers;
  }

  private static void skipBytes(ByteBuffer record) {
    int length = Math.max(0, ByteUtils.readVarint(record));
    record.position(record.position() + length);
  }

  private void spend(long bytes) throws Rejection {
    costBytes += bytes;
    if (costBytes > MAX_COST_BYTES) {
      costBytes = MAX_COST_BYTES;
      throw Rejection.tooLarge("the request has too many records, headers or bytes");
    }
  }
}
