package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.api.Message;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Identities;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;

/** Turns Kafka's records into messages. What a message has no place for is kept in headers. */
final class Messages {
  static final String SUB_KEY_HEADER = "braid-sub-key";
  static final String ORIGINAL_KEY_HEADER = "kafka.key";
  static final String NULL_VALUE_HEADER = "kafka.null-value";

  private static final byte[] EMPTY = new byte[0];

  private Messages() {}

  static Batch.Entry entryOf(Record record) throws Rejection {
    Map<String, byte[]> headers = new LinkedHashMap<>();
    byte[] subKeyBytes = null;
    for (Header header : record.headers()) {
      byte[] value = header.value() == null ? EMPTY : header.value();
      if (header.key().equals(SUB_KEY_HEADER)) {
        subKeyBytes = value; // The last one counts, as for Kafka's lastHeader.
      } else {
        add(headers, header.key(), value);
      }
    }
    String key =
        record.hasKey() ? text(Utils.toArray(record.key()), ORIGINAL_KEY_HEADER, headers) : "";
    if (!record.hasValue()) {
      add(headers, NULL_VALUE_HEADER, EMPTY);
    }
    byte[] value = record.hasValue() ? Utils.toArray(record.value()) : EMPTY;
    String subKey = subKeyBytes == null ? "" : text(subKeyBytes, SUB_KEY_HEADER, headers);
    Message message = new Message(key, subKey, headers.isEmpty() ? Map.of() : headers, value);
    int checksum = checksum(message, record.timestamp());
    if (!record.hasKey() && subKeyBytes == null) {
      // Kafka keeps no order without a key. A random sub-key would send a retry to another lane.
      message = new Message(key, HexFormat.of().toHexDigits(checksum), message.headers(), value);
    }
    checkLimits(message);
    return new Batch.Entry(message, checksum);
  }

  /** Kafka lets a name repeat. A repeat that is the fourth header becomes {@code name#4}. */
  private static void add(Map<String, byte[]> headers, String name, byte[] value) {
    String free = name;
    for (int n = headers.size() + 1; headers.containsKey(free); n++) {
      free = name + "#" + n;
    }
    headers.put(free, value);
  }

  /** Bytes that are too long for a key, or are not UTF-8, are hashed, and kept in a header. */
  private static String text(byte[] bytes, String header, Map<String, byte[]> headers) {
    if (bytes.length <= Limits.KEY_BYTES) {
      String text = new String(bytes, UTF_8);
      if (Arrays.equals(text.getBytes(UTF_8), bytes)) {
        return text;
      }
    }
    add(headers, header, bytes);
    return "sha256:" + HexFormat.of().formatHex(Identities.sha256().digest(bytes));
  }

  private static int checksum(Message message, long timestamp) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, timestamp));
    update(crc, message.key().getBytes(UTF_8));
    update(crc, message.subKey().getBytes(UTF_8));
    for (Map.Entry<String, byte[]> header : message.headers().entrySet()) {
      update(crc, header.getKey().getBytes(UTF_8));
      update(crc, header.getValue());
    }
    update(crc, message.value());
    return (int) crc.getValue();
  }

  private static void update(CRC32C crc, byte[] field) {
    crc.update(field.length);
    crc.update(field);
  }

  private static void checkLimits(Message message) throws Rejection {
    long bytes = message.value().length;
    bytes += Utils.utf8Length(message.key()) + Utils.utf8Length(message.subKey());
    for (Map.Entry<String, byte[]> header : message.headers().entrySet()) {
      bytes += Utils.utf8Length(header.getKey()) + header.getValue().length;
    }
    if (bytes > Limits.MESSAGE_BYTES || message.headers().size() > Limits.HEADERS) {
      throw Rejection.tooLarge(
          "a record may have "
              + Limits.MESSAGE_BYTES
              + " bytes and "
              + Limits.HEADERS
              + " headers");
    }
  }
}
