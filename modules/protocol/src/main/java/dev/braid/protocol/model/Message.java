package dev.braid.protocol.model;

import java.util.Map;
import java.util.Objects;

/**
 * What a producer sends. Messages with the same key and sub-key stay in order; those that share
 * only a key may be spread over several lanes.
 */
public record Message(String key, String subKey, Map<String, byte[]> headers, byte[] value) {
  public Message {
    Objects.requireNonNull(key, "key");
    Objects.requireNonNull(subKey, "subKey");
    Objects.requireNonNull(headers, "headers");
    Objects.requireNonNull(value, "value");
  }

  public static Message of(String key, String subKey, byte[] value) {
    return new Message(key, subKey, Map.of(), value);
  }
}
