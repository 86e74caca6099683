package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Message;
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

  private static final byte[] EMPTY = new byte[0];
  private static final char NOT_UTF_8 = 0xFFFD;

  // Each is null if the record has none.
  private final byte[] key;
  private final byte[] value;
  private byte[] subKey;

  private Map<String, byte[]> headers = Map.of();
  private long bytes;

  MessageBuilder(byte[] key, byte[] value) {
    this.key = key;
    this.value = value;
  }

  static Rejection tooLarge() {
    return Rejection.tooLarge(
        "a record may have " + Limits.MESSAGE_BYTES + " bytes and " + Limits.HEADERS + " headers");
  }

  /** The content may be null. Of two sub-keys the last counts, as for Kafka's lastHeader. */
  void addHeader(String name, byte[] content) {
    if (name.equals(SUB_KEY_HEADER)) {
      subKey = content == null ? EMPTY : content;
    } else {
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
    Message message = new Message(keyText, subKeyText, headers, value == null ? EMPTY : value);
    bytes += Utils.utf8Length(keyText) + Utils.utf8Length(subKeyText) + message.value().length;
    if (bytes > Limits.MESSAGE_BYTES || headers.size() > Limits.HEADERS) {
      throw tooLarge();
    }
    return message;
  }

  /** Kafka lets a name repeat. A repeat that is the fourth header becomes {@code name#4}. */
  private void keep(String name, byte[] content) {
    headers = headers.isEmpty() ? new LinkedHashMap<>() : headers;
    String free = name;
    for (int n = headers.size() + 1; headers.containsKey(free); n++) {
      free = name + "#" + n;
    }
    headers.put(free, content);
    bytes += Utils.utf8Length(free) + content.length;
  }

  /** Bytes that are too long for a key, or are not UTF-8, are hashed, and kept in a header. */
  private String text(byte[] content, String header) {
    if (content.length <= Limits.KEY_BYTES) {
      String text = new String(content, UTF_8);
      if (text.indexOf(NOT_UTF_8) < 0 || Arrays.equals(text.getBytes(UTF_8), content)) {
        return text;
      }
    }
    keep(header, content);
    return "sha256:" + HexFormat.of().formatHex(Identities.sha256().digest(content));
  }
}
