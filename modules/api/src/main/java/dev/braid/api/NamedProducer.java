package dev.braid.api;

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
 * <p>The application must keep two rules, or messages are dropped as duplicates:
 *
 * <ul>
 *   <li><b>A number always means the same message</b>, in every copy and for the life of the name.
 *       Where the cluster can tell that it does not, the send fails as a {@linkplain
 *       SendException.Outcome#CONFLICT conflict}.
 *   <li><b>Skip no row that is unconfirmed.</b> Numbers may have gaps, but a gap is never filled
 *       later. Auto-increment IDs can commit out of order, so number rows after they are committed.
 * </ul>
 *
 * <p>The first send that fails stops the producer: start another, and replay. A message is
 * recognised for 7 days. Confirmations arrive in order only for each sub-key.
 */
public interface NamedProducer extends AutoCloseable {
  /**
   * Confirms that a number is stored.
   *
   * @param id the same in every copy and replay. Its counter is the number
   * @param duplicate whether it was stored before: by another copy, or by a retry of this one's
   */
  record Receipt(MessageId id, boolean duplicate) {}

  /**
   * Completes once the message is synced on a majority of its lane's replicas, or fails with a
   * {@link SendException}. Callbacks run on a shared thread, and must not block.
   *
   * @param number 0 or more, and higher than that of any earlier call
   * @throws SendException if the producer has stopped, or its buffer stayed full for {@link
   *     ProducerOptions#maxBlock}, which stops it
   * @throws IllegalArgumentException if the number does not rise, or the message is over a limit.
   *     Either stops the producer
   */
  CompletableFuture<Receipt> send(long number, Message message);

  /**
   * Waits until every earlier send is confirmed.
   *
   * @throws SendException if any send has failed
   */
  void flush();

  /** Stops at once, as a crash would. Unanswered sends fail. */
  void abort();

  /** Waits until every send is answered, then stops. It does not throw if some have failed. */
  @Override
  void close();
}
