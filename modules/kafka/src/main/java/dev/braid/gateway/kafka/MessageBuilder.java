package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Message;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;

/** Turns one Kafka record into a message. What a message has no place for is kept in headers. */
final class MessageBuilder {
  static final String SUB_KEY_HEADER = "braid-sub-key";
  static final String ORIGINAL_KEY_HEADER = "kafka.key";
  static final String NULL_VALUE_HEADER = "kafka.null-value";
  static final String MORE_HEADERS_HEADER = "kafka.more-headers";

  private static final byte[] EMPTY = new byte[0];
  private static final char NOT_UTF_8 = 0xFFFD;

  private final String subKeyHeader;

  // Each is null if the record has none.
  private final byte[] key;
  private final byte[] value;
  private byte[] subKey;

  private Map<String, byte[]> headers = Map.of();
  private String lastName;
  private long bytes;

  /** The headers that a message has no room for. Null while it has room. */
  private ByteArrayOutputStream more;

  /**
   * @param subKeyHeader as in the topic's settings
   */
  MessageBuilder(byte[] key, byte[] value, String subKeyHeader) {
    this.subKeyHeader = subKeyHeader.isEmpty() ? SUB_KEY_HEADER : subKeyHeader;
    this.key = key;
    this.value = value;
  }

  /** The content may be null. Of two sub-keys the last counts, as for Kafka's lastHeader. */
  void addHeader(byte[] nameBytes, byte[] content) {
    String text = new String(nameBytes, UTF_8);
    String name = isExact(text, nameBytes) ? text : "hex:" + HexFormat.of().formatHex(nameBytes);
    boolean isSubKey = name.equals(subKeyHeader);
    if (isSubKey) {
      subKey = content == null ? EMPTY : content;
    }
    if (!isSubKey
        || !name.equals(SUB_KEY_HEADER)) { // Readers may need a header of the topic's own.
      keep(name, content == null ? EMPTY : content);
    }
  }

  /**
   * @param spread the sub-key of a record that has neither that nor a key, and so has no order
   */
  Message build(long spread) throws Rejection {
    String keyText = key == null ? "" : text(key, ORIGINAL_KEY_HEADER);
    String subKeyText =
        subKey != null ? text(subKey, SUB_KEY_HEADER) : key != null ? "" : Long.toHexString(spread);
    if (value == null) {
      keep(NULL_VALUE_HEADER, EMPTY);
    }
    if (more != null) {
      put(MORE_HEADERS_HEADER, more.toByteArray());
    }
    Message message = new Message(keyText, subKeyText, headers, value == null ? EMPTY : value);
    bytes += Utils.utf8Length(keyText) + Utils.utf8Length(subKeyText) + message.value().length;
    if (bytes > Limits.MESSAGE_BYTES) {
      throw Rejection.tooLarge("a record may have " + Limits.MESSAGE_BYTES + " bytes");
    }
    return message;
  }

  /** A rejection would fail the record's whole batch, in a client that cannot split it. */
  private void keep(String name, byte[] content) {
    if (headers.size() == Limits.HEADERS) {
      byte[] last = headers.remove(lastName);
      bytes -= Utils.utf8Length(lastName) + last.length;
      more = new ByteArrayOutputStream();
      keep(lastName, last);
    }
    if (more == null) {
      put(name, content);
    } else if (more.size() <= Limits.MESSAGE_BYTES) { // Beyond that it will be rejected.
      pack(name.getBytes(UTF_8));
      pack(content);
    }
  }

  private void pack(byte[] part) {
    more.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(part.length).array());
    more.writeBytes(part);
  }

  /** Kafka lets a name repeat. A repeat that is the fourth header becomes {@code name#4}. */
  private void put(String name, byte[] content) {
    headers = headers.isEmpty() ? new LinkedHashMap<>() : headers;
    String free = name;
    for (int n = headers.size() + 1; headers.containsKey(free); n++) {
      free = name + "#" + n;
    }
    headers.put(free, content);
    lastName = free;
    bytes += Utils.utf8Length(free) + content.length;
  }

  /** Bytes that are too long for a key, or are not UTF-8, are hashed, and kept in a header. */
  private String text(byte[] content, String header) {
    if (content.length <= Limits.KEY_BYTES) {
      String text = new String(content, UTF_8);
      if (isExact(text, content)) {
        return text;
      }
    }
    keep(header, content);
    return hashed(content);
  }

  static String hashed(byte[] content) {
    return "sha256:" + HexFormat.of().formatHex(Identities.sha256().digest(content));
  }

  private static boolean isExact(String decoded, byte[] bytes) {
    return decoded.indexOf(NOT_UTF_8) < 0 || Arrays.equals(decoded.getBytes(UTF_8), bytes);
  }
}
