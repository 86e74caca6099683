package dev.braid.api;

import java.util.concurrent.CompletableFuture;

/**
 * Sends messages to one topic, without waiting for each to be saved. Safe to use from any thread.
 *
 * <p>Messages with the same key and sub-key are stored in the order of the calls to {@link #send},
 * once each and with no gaps.
 *
 * <p>If a send fails, so do the later ones of its sub-key, and that sub-key is <b>paused</b>: it
 * admits nothing but its failed messages, in their original order, until each has been passed to
 * {@link #resend}, or {@link #resume} gives them up. Failures are reported in that order, so this
 * retries until the message is saved:
 *
 * <pre>{@code
 * CompletableFuture<MessageId> untilSaved(CompletableFuture<MessageId> attempt) {
 *   return attempt.exceptionallyCompose(e -> untilSaved(producer.resend((SendException) e)));
 * }
 * }</pre>
 */
public interface Producer extends AutoCloseable {
  /**
   * Counts since the producer started.
   *
   * @param mapFetches those after the first
   * @param redirects the seals that it has learned of from refusals
   */
  record Stats(long mapFetches, long redirects, long resends, int connections) {}

  /** The first half of the ID of each of its messages. The second half counts its sends from 0. */
  long id();

  /**
   * Completes once the producer has its map, or fails with a {@link BraidException}. Sends need not
   * wait for it.
   */
  CompletableFuture<Void> ready();

  /**
   * Completes once the message is synced on a majority of its lane's replicas, or fails with a
   * {@link SendException}. Callbacks run on a shared thread, and must not block. A send made in one
   * does not wait for room in the buffer, but a failed message keeps its room during its callback.
   * Cancelling the future does not withdraw the message.
   *
   * <p>While its key is split, a message may wait up to 20 ms to share a packet with others.
   *
   * @throws SendException if the buffer stayed full for {@link ProducerOptions#maxBlock}, the
   *     sub-key is paused, or the producer is closed. That is a failed send like any other.
   * @throws IllegalArgumentException if the message is over a limit
   */
  CompletableFuture<MessageId> send(Message message);

  /**
   * Sends a failed message again, in its original place in its sub-key's order. It gets a new ID,
   * so after an {@linkplain SendException.Outcome#UNKNOWN unknown} outcome it may be stored twice,
   * and every later failure of it is unknown too. In the callback that reports a failure, a {@link
   * #send} of the same message does the same.
   *
   * @throws SendException as {@link #send} does, or if an earlier failure must be resent first. The
   *     message keeps its place, and can be resent later.
   * @throws IllegalStateException if it has been resent or given up already, or is another
   *     producer's
   */
  CompletableFuture<MessageId> resend(SendException failure);

  /**
   * Gives up the failures of a sub-key that have been reported, and admits later messages after the
   * gap. A failure that has yet to be reported keeps the sub-key paused.
   */
  void resume(String key, String subKey);

  /** Waits until every earlier send has completed or failed. */
  void flush();

  Stats stats();

  /** Stops at once, as a crash would. Unanswered sends fail. */
  void abort();

  /** Flushes, then stops. */
  @Override
  void close();
}
