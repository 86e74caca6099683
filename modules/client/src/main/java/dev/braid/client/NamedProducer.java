package dev.braid.client;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.concurrent.CompletableFuture;

/**
 * A producer that survives its own crash. The application names it and numbers its messages, as
 * with the rows of an outbox table. After a crash, start one with the same name, and send again
 * from the oldest row that was not confirmed: nothing is stored twice or out of order. Two copies
 * may run at once. It is thread-safe, but numbers must rise, so one thread usually sends.
 *
 * <pre>{@code
 * try (NamedProducer producer = braid.namedProducer("payments", "outbox")) {
 *   List<Row> rows = outbox.oldestFirst();
 *   rows.forEach(row -> producer.send(row.number(), row.message()));
 *   producer.flush();
 *   outbox.delete(rows);
 * }
 * }</pre>
 *
 * <p>The application must keep two rules:
 *
 * <ul>
 *   <li><b>A number always means the same message</b>, in every copy and for the life of the name.
 *   <li><b>Skip no row that is unconfirmed.</b> Numbers may have gaps, but a gap is never filled
 *       later. Auto-increment IDs can commit out of order, so number rows after they are committed.
 * </ul>
 *
 * <p>A message under a number that its log has passed is confirmed only if it is found to be
 * stored. Otherwise it fails with a {@link NumberConflictException}; or as unknown, if retention
 * has dropped the place where it would be.
 *
 * <p>The first send that fails stops the producer: start another, and replay. The one exception is
 * an {@link UnprovedException}. A message is recognised for 7 days. Confirmations arrive in order
 * only for each sub-key.
 */
public interface NamedProducer extends AutoCloseable {
  /** How a number came to be confirmed. */
  enum Status {
    /** This send stored the message. */
    STORED,
    /** The same message was stored before: by another copy, or by a retry of this one's. */
    DUPLICATE
  }

  /**
   * Confirms a number.
   *
   * @param id the same in every copy, replay and cluster. Its counter is the number
   */
  record Receipt(MessageId id, Status status) {
    public boolean isDuplicate() {
      return status != Status.STORED;
    }
  }

  /**
   * Completes once the message is synced on a majority of its lane's replicas, or fails with a
   * {@link SendException}. Callbacks run on a shared thread, and must not block.
   *
   * <p>While the buffer is full it waits, and releases the producer's monitor. Its message keeps
   * its place. Whatever it throws stops the producer, though earlier sends go on.
   *
   * @param number 0 or more, and higher than that of any earlier call
   * @throws SendException if the producer has stopped, or its buffer stayed full for {@link
   *     ProducerOptions#maxBlock}
   * @throws IllegalArgumentException if the number does not rise, or the message is over a limit
   */
  CompletableFuture<Receipt> send(long number, Message message);

  /**
   * Waits until every earlier send is confirmed.
   *
   * @throws UnprovedException if any send has ever failed with one, and none has failed otherwise
   * @throws SendException if any send has failed or thrown
   */
  void flush();

  /** Stops at once, as a crash would. Unanswered sends fail. */
  void abort();

  /** Waits until every send is answered, then stops. It does not throw if some have failed. */
  @Override
  void close();
}
