package dev.braid.client.core.producer;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.SendException;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Reply;
import java.util.TreeMap;

/** A send of a {@link NamedProducerCore}. Exactly one of its two callbacks is called, once. */
public abstract class NumberedSend extends Send {
  final MessageId id;
  NamedProducerCore producer;

  /** The number of the send ahead of it in its outbox, if there was one. */
  long after = Numbering.NONE;

  /** Null until it is acknowledged. */
  Reply.NamedSaved acknowledgement;

  /**
   * Throws {@link IllegalArgumentException} if the message is over a limit.
   *
   * @param id the producer's ID, and the message's number
   */
  protected NumberedSend(MessageId id, Message message, long deadlineNanos) {
    super(Records.encode(id, withSortedHeaders(message)), deadlineNanos);
    this.id = id;
  }

  /** A replay must encode to the same bytes, and a map's order may differ between processes. */
  private static Message withSortedHeaders(Message message) {
    return message.headers().size() < 2
        ? message
        : new Message(
            message.key(), message.subKey(), new TreeMap<>(message.headers()), message.value());
  }

  public final MessageId id() {
    return id;
  }

  public final int recordBytes() {
    return record.length;
  }

  /** It is synced on a majority, by this send or by an earlier one with its number. */
  protected abstract void onSaved(Reply.NamedSaved acknowledgement);

  /** The producer has stopped. Its unanswered sends are failed in order. */
  protected abstract void onFailed(SendException failure);

  final void fail(SendException.Outcome outcome, String reason) {
    onFailed(new SendException(id, id, message(), outcome, reason));
  }

  @Override
  protected final void saved() {
    producer.onSaved(this);
  }

  @Override
  protected final void failed(String reason) {
    producer.stop(reason);
  }
}
