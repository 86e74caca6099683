package dev.braid.protocol.model;

/**
 * What a handler throws to say that the message itself is at fault, as when it cannot be parsed.
 * Only such a failure counts towards a {@link DeadLetterPolicy}, since nothing but the handler can
 * tell a bad message from an outage that spares others. So never throw it for a failure that may
 * pass.
 *
 * <p>It may be the cause of what is thrown, as it is when a stage fails. A batch handler need not
 * say which message it means: the batch is bisected, as after any failure.
 */
public final class PoisonMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public PoisonMessageException(String reason) {
    super(reason);
  }

  public PoisonMessageException(Throwable cause) {
    super(cause);
  }
}
