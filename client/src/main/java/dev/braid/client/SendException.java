package dev.braid.client;

import dev.braid.protocol.model.MessageId;

/** A send that failed for good. It always says whether the message may have been stored. */
public final class SendException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Outcome {
    /** It is not stored, and never will be. */
    NOT_WRITTEN,
    /**
     * It may be stored, once, and never after a later message of the same sub-key from this
     * producer.
     */
    UNKNOWN
  }

  private final transient MessageId id;
  private final Outcome outcome;

  public SendException(MessageId id, Outcome outcome, String reason) {
    super(
        (outcome == Outcome.UNKNOWN ? "unknown: " : "not written: ") + reason, null, false, false);
    this.id = id;
    this.outcome = outcome;
  }

  public MessageId id() {
    return id;
  }

  public Outcome outcome() {
    return outcome;
  }
}
