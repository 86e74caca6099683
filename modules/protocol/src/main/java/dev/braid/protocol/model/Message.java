package dev.braid.protocol.model;

import java.util.Map;
import java.util.Objects;

/**
 * What a producer sends. Messages with the same key and sub-key stay in order; those that share
 * only a key may be spread over several lanes.
 *
 * <p>A key, a sub-key or a header's name that has half of a surrogate pair, as {@code substring}
 * may leave, is refused with an {@link IllegalArgumentException}.
 */
public record Message(String key, String subKey, Map<String, byte[]> headers, byte[] value) {
  public Message {
    Unicode.require(Objects.requireNonNull(key, "key"), "key");
    Unicode.require(Objects.requireNonNull(subKey, "subKey"), "sub-key");
    Objects.requireNonNull(headers, "headers");
    Objects.requireNonNull(value, "value");
    if (!headers.isEmpty()) {
      headers.forEach((name, unused) -> Unicode.require(name, "name of a header"));
    }
  }

  public static Message of(String key, String subKey, byte[] value) {
    return new Message(key, subKey, Map.of(), value);
  }
}
