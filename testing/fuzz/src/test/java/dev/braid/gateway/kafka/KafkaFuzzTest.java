package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.api.MessageId;
import dev.braid.fuzz.Corpus;
import dev.braid.fuzz.Decoders;
import dev.braid.protocol.model.Records;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.params.provider.ArgumentsSource;

class KafkaFuzzTest {
  private static final Decompressor DECOMPRESSOR = new Decompressor();
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  private static final int ATTRIBUTES_AT = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;

  /** Whatever is parsed can be answered. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void kafkaRequest(byte[] frame) {
    KafkaRequest.parse(ByteBuffer.wrap(frame))
        .ifPresent(request -> assertThat(request.header().toResponseHeader()).isNotNull());
  }

  /**
   * A batch is rejected, or every record of it is a message that the nodes will take. The input is
   * a codec, a count and the records, so that the fuzzer need not find a checksum.
   */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void kafkaBatch(byte[] input) {
    if (input.length < 2) {
      return;
    }
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + input.length - 2);
    bytes.put(HEADER_BYTES, input, 2, input.length - 2);
    bytes.putInt(Long.BYTES, bytes.limit() - Long.BYTES - Integer.BYTES);
    bytes.put(DefaultRecordBatch.CRC_OFFSET - 1, RecordBatch.MAGIC_VALUE_V2);
    bytes.putShort(ATTRIBUTES_AT, input[0]);
    bytes.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, input[1]);
    long crc = Crc32C.compute(bytes, ATTRIBUTES_AT, bytes.limit() - ATTRIBUTES_AT);
    bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc);

    Batch batch = new BatchDecoder(DECOMPRESSOR).decode(MemoryRecords.readableRecords(bytes));
    assertThat(batch.records()).hasSize(batch.rejection() == null ? input[1] : 0);
    for (Batch.Entry entry : batch.records()) {
      Records.validate(Records.encode(new MessageId(1, 0), entry.message()));
    }
  }
}
