package dev.braid.api;

/**
 * A send that failed for good. It says whether the message may have been stored, and can be passed
 * to {@link Producer#resend}.
 */
public final class SendException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Outcome {
    /** It is not stored, and never will be. */
    NOT_WRITTEN,
    /**
     * It may be stored, once, and never after a later message of the same sub-key from this
     * producer.
     */
    UNKNOWN,
    /**
     * It was refused, because its {@link NamedProducer} has used its number for another message or
     * has skipped it. A replay will fail again.
     */
    CONFLICT
  }

  private final transient MessageId id;
  private final transient MessageId firstId;
  private final transient Message message;
  private final Outcome outcome;

  public SendException(
      MessageId id, MessageId firstId, Message message, Outcome outcome, String reason) {
    super(
        (outcome == Outcome.UNKNOWN ? "unknown: " : "not written: ") + reason, null, false, false);
    this.id = id;
    this.firstId = firstId;
    this.message = message;
    this.outcome = outcome;
  }

  public MessageId id() {
    return id;
  }

  /** The ID of the message's first attempt. It differs from {@link #id} after a resend. */
  public MessageId firstId() {
    return firstId;
  }

  /** The message that failed. */
  public Message message() {
    return message;
  }

  public Outcome outcome() {
    return outcome;
  }
}
