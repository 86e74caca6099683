package dev.braid.protocol.model;

/** A key with one of its sub-keys: the unit of order. */
public record SubKey(String key, String subKey) {
  public SubKey {
    Unicode.require(key, "key");
    Unicode.require(subKey, "sub-key");
  }

  public static SubKey of(Message message) {
    return new SubKey(message.key(), message.subKey());
  }

  public long position() {
    return Position.of(key, subKey);
  }

  /**
   * False if it may have been decoded from invalid UTF-8, and so not give its messages' position.
   */
  public boolean isExact() {
    return key.indexOf('\uFFFD') < 0 && subKey.indexOf('\uFFFD') < 0;
  }
}
