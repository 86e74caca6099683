package dev.braid.client.core.producer;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.NumberOutcome;

/** A send of a {@link NamedProducerCore}. Exactly one of its two callbacks is called, once. */
public abstract class NumberedSend extends Send {
  private final long number;
  NamedProducerCore producer;

  /** Null until it is acknowledged. */
  NumberOutcome outcome;

  /** Throws {@link IllegalArgumentException} if the message is over a limit. */
  protected NumberedSend(long producer, long number, Message message, long deadlineNanos) {
    super(Records.encodeNumbered(producer, number, message), deadlineNanos);
    this.number = number;
  }

  public final long number() {
    return number;
  }

  public final int recordBytes() {
    return record.length;
  }

  /**
   * It is synced on a majority, by this send or by an earlier one with its number. But {@link
   * NumberOutcome#UNPROVED} confirms nothing.
   */
  protected abstract void onSaved(NumberOutcome outcome);

  /** Whether it may be told that it is unproved. If not, that stops the producer. */
  protected boolean takesUnproved() {
    return false;
  }

  /** In place of either callback: see {@link NamedProducerCore#setAside}. It may yet be stored. */
  protected void onSetAside() {}

  protected final String whyUnproved() {
    return "the name has passed number "
        + number
        + ", and the cluster cannot prove that this message is stored, as when retention has"
        + " dropped it. Check it against your ledger. With the option 'replaying', a producer"
        + " reports such a message and goes on";
  }

  /**
   * The producer has stopped, and fails its unanswered sends in order. Another copy may store any
   * of them, but for one whose number is in conflict.
   */
  protected abstract void onFailed(boolean isConflict, String reason);

  @Override
  protected final void saved() {
    producer.onSaved(this);
  }

  @Override
  protected final void failed(String reason) {
    producer.stop(reason);
  }
}
