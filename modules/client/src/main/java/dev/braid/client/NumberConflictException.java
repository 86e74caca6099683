package dev.braid.client;

import dev.braid.protocol.model.MessageId;

/**
 * A {@link NamedProducer} has passed this message's number before, with another message or with
 * none. The message is not stored, and a replay will not store it: it needs a new, higher number.
 */
public final class NumberConflictException extends SendException {
  private static final long serialVersionUID = 1;

  public NumberConflictException(MessageId id, String reason) {
    super(id, Outcome.NOT_WRITTEN, reason);
  }
}
