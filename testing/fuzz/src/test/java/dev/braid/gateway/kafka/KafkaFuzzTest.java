package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.fuzz.Corpus;
import dev.braid.fuzz.Decoders;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.RequestHeader;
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
    List.of(Side.values()).forEach(side -> parse(side, frame));
  }

  private static void parse(Side side, byte[] frame) {
    for (boolean isWhole : List.of(true, false)) {
      try {
        KafkaRequest request = KafkaRequest.parse(side, ByteBuffer.wrap(frame.clone()), isWhole);
        RequestHeader header = request.header();
        ByteBuffer answer =
            switch (request.body()) {
              case FetchRequestData it -> KafkaRequest.encode(header, Refusals.of(it));
              case FindCoordinatorRequestData it ->
                  KafkaRequest.encode(header, Refusals.of(it, header.apiVersion()));
              default -> request.versionsResponse(side, true);
            };
        assertThat(answer.getInt()).isEqualTo(header.correlationId());
      } catch (ProtocolException refused) {
        assertThat(refused.getMessage()).isNotBlank();
      }
    }
  }

  /** The requests do not depend on where the reads end. The first byte is the size of a read. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void kafkaStream(byte[] input) {
    if (input.length > 0) {
      assertThat(requestsIn(input, 1 + (input[0] & 15))).isEqualTo(requestsIn(input, input.length));
    }
  }

  private static List<ByteBuffer> requestsIn(byte[] input, int readBytes) {
    RequestReader reader = new RequestReader();
    List<ByteBuffer> requests = new ArrayList<>();
    for (int at = 1; at < input.length; at += readBytes) {
      reader.add(Unpooled.wrappedBuffer(input, at, Math.min(readBytes, input.length - at)));
      for (boolean goesOn = true; goesOn; ) {
        switch (reader.read()) {
          case NEEDS_ADMISSION -> reader.admit();
          case HAS_REQUEST -> {
            requests.add(reader.request());
            reader.next();
          }
          case NEEDS_BYTES, NOT_KAFKA -> goesOn = false;
        }
      }
    }
    reader.close();
    return requests;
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

    try {
      KafkaBatch batch = KafkaBatch.of(MemoryRecords.readableRecords(bytes), true);
      List<Message> messages = new BatchDecoder(DECOMPRESSOR).decode(batch, "", it -> it);
      assertThat(messages).hasSize(input[1]);
      messages.forEach(message -> Records.validate(Records.encodeNumbered(1, 0, message)));
    } catch (Rejection rejection) {
      assertThat(rejection.getMessage()).isNotBlank();
    }
  }
}
