package dev.braid.protocol.model;

import dev.braid.api.Message;

/** A key with one of its sub-keys: the unit of order. */
public record SubKey(String key, String subKey) {
  public static SubKey of(Message message) {
    return new SubKey(message.key(), message.subKey());
  }

  public long position() {
    return Position.of(key, subKey);
  }

  /**
   * False if the strings may come from invalid UTF-8, and so may not hash to the messages'
   * position.
   */
  public boolean isExact() {
    return key.indexOf('\uFFFD') < 0 && subKey.indexOf('\uFFFD') < 0;
  }
}
