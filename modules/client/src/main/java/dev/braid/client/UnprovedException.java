package dev.braid.client;

import dev.braid.protocol.model.MessageId;

/**
 * A {@link NamedProducer} has passed this message's number before, and the cluster cannot prove
 * that the message is stored. No replay will store it: set it aside, and check it against your
 * ledger. It is given only with {@link ProducerOptions#replaying}, and the producer goes on.
 */
public final class UnprovedException extends SendException {
  private static final long serialVersionUID = 1;

  public UnprovedException(MessageId id, String reason) {
    super(id, Outcome.UNKNOWN, reason);
  }
}
