package dev.braid.client;

import dev.braid.protocol.model.Message;

/** The unit of order: a key, and one of its sub-keys. */
record SubKey(String key, String subKey) {
  static SubKey of(Message message) {
    return new SubKey(message.key(), message.subKey());
  }
}
