package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;

/**
 * Turns messages into Kafka's records, with the keys and values that {@link MessageBuilder} got.
 */
final class RecordEncoder {
  static final String ID_HEADER = "braid-id";

  /** About what its two headers add to a record. */
  private static final int ADDED_BYTES = 80;

  private RecordEncoder() {}

  /**
   * As one batch.
   *
   * @param base is added to each offset
   * @param bytes their size as they are stored
   */
  static MemoryRecords encode(List<Delivery> messages, long base, int bytes) {
    if (messages.isEmpty()) {
      return MemoryRecords.EMPTY;
    }
    try (MemoryRecordsBuilder batch =
        MemoryRecords.builder(
            ByteBuffer.allocate(bytes + ADDED_BYTES * (messages.size() + 1)),
            Compression.NONE,
            TimestampType.CREATE_TIME,
            base + messages.getFirst().offset())) {
      messages.forEach(it -> add(batch, it, base));
      return batch.build();
    }
  }

  private static void add(MemoryRecordsBuilder batch, Delivery delivery, long base) {
    Message message = delivery.message();
    byte[] key = message.key().isEmpty() ? null : message.key().getBytes(UTF_8);
    byte[] subKey = message.subKey().getBytes(UTF_8);
    byte[] value = message.value();
    List<Header> headers = new ArrayList<>(message.headers().size() + 2);
    for (Map.Entry<String, byte[]> header : message.headers().entrySet()) {
      String name = header.getKey();
      byte[] content = header.getValue();
      if (name.equals(MessageBuilder.ORIGINAL_KEY_HEADER) && isHashOf(message.key(), content)) {
        key = content;
      } else if (name.equals(MessageBuilder.SUB_KEY_HEADER)
          && isHashOf(message.subKey(), content)) {
        subKey = content;
      } else if (name.equals(MessageBuilder.NULL_VALUE_HEADER) && message.value().length == 0) {
        value = null;
      } else {
        headers.add(new RecordHeader(name, content));
      }
    }
    headers.add(new RecordHeader(MessageBuilder.SUB_KEY_HEADER, subKey));
    headers.add(new RecordHeader(ID_HEADER, delivery.id().toString().getBytes(UTF_8)));
    batch.appendWithOffset(
        base + delivery.offset(),
        delivery.timeMillis(),
        key,
        value,
        headers.toArray(Header[]::new));
  }

  private static boolean isHashOf(String text, byte[] content) {
    return text.equals(MessageBuilder.hashed(content));
  }
}
