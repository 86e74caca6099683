package dev.braid.client;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.concurrent.CompletableFuture;

/**
 * Sends messages to one topic, without waiting for each to be saved. Safe to use from any thread.
 *
 * <p>Messages with the same key and sub-key are stored in the order of the calls to {@link #send},
 * once each and with no gaps.
 *
 * <p>If a send fails, so do the later ones of its sub-key, and that sub-key is <b>paused</b>: it
 * admits no new message until each failed one has been passed to {@link #resend}, in their original
 * order, or {@link #resume} has given them up. Failures are reported in that order, so this retry
 * is safe:
 *
 * <pre>{@code
 * CompletableFuture<MessageId> sendUntilSaved(Message message) {
 *   synchronized (producer) {
 *     return untilSaved(producer.send(message));
 *   }
 * }
 *
 * CompletableFuture<MessageId> untilSaved(CompletableFuture<MessageId> sent) {
 *   return sent.exceptionallyCompose(
 *       failure ->
 *           failure instanceof SendException it && it.isRetriable()
 *               ? untilSaved(producer.resend(it))
 *               : CompletableFuture.failedFuture(failure));
 * }
 * }</pre>
 *
 * <p>A send does not fail until its thread has left the producer's monitor, so it has its callback.
 * Without it, another thread's send of that sub-key could be refused. A send that waits for room
 * releases the monitor, as do {@link #flush} and {@link #close}. The client's thread needs it, so
 * while you hold it do nothing slow, and never wait for a future, a worker or an {@link Admin}.
 *
 * <p>A send that comes while its sub-key's failures are being reported is held until their
 * callbacks have run, so with that retry it is refused only for a full buffer, or behind a failure
 * that is final. What it then throws must be resent or given up too.
 *
 * <p>A send that waits for room keeps its place: its ID is given when it is called. If it stops
 * waiting, so do the others of its sub-key. Resend what they throw in the order of their IDs'
 * counters.
 *
 * <p>Never retry with {@link #send}. That makes a new message, whatever its contents, and the
 * paused sub-key refuses it.
 */
public interface Producer extends AutoCloseable {
  /**
   * Counts since the producer started.
   *
   * @param mapFetches the parts of a map that retired lanes have sent it
   * @param redirects the seals that it has learned of from refusals
   */
  record Stats(long mapFetches, long redirects, long resends, int connections) {}

  /** The first part of the ID of each of its messages. The second counts its sends from 0. */
  long id();

  /**
   * Completes once the producer has its map, or fails with a {@link BraidException}. Sends need not
   * wait for it. If it fails because no node answered within the deadline, the producer goes on
   * trying; after any other failure it has stopped. With TLS it also waits, for 10 seconds at most,
   * until half of its connections are open.
   */
  CompletableFuture<Void> ready();

  /**
   * Completes once the message is synced on a majority of its lane's replicas, or fails with a
   * {@link SendException}. Callbacks run on a shared thread, and must not block. A send made in one
   * does not wait for room in the buffer, but a failed message keeps its room during its callback.
   * Cancelling the future does not withdraw the message.
   *
   * <p>While its key is split, a message may wait up to 14 ms to share a packet with others. On a
   * producer that takes over 5,000 a second, it may wait 5 ms, unless its thread awaits each
   * answer. Other keys' messages may overtake those of a key that is surging.
   *
   * @throws SendException if the buffer stayed full for {@link ProducerOptions#maxBlock}, the
   *     sub-key is paused, or the producer is closed. That is a failed send like any other.
   * @throws IllegalArgumentException if the message is over a limit
   * @throws IllegalStateException once too many failed sends have been neither resent nor given up:
   *     262,144 with the default buffer. From then on this producer takes only resends.
   */
  CompletableFuture<MessageId> send(Message message);

  /**
   * The same, but its outcome goes to a listener, with a tag of your choice, such as a row's number
   * or an index into your own arrays. Use it where a sale may outrun the cluster: such a send waits
   * as bytes alone, where futures and their callbacks would lengthen every garbage collection.
   *
   * <p>The listener hears once of each attempt that does not throw: this one, and any {@link
   * #resend}. It is there from the start, so a retry needs no {@code synchronized}.
   *
   * <p>The default is for stand-ins in tests. It tells the listener only of the first attempt.
   *
   * @throws SendException as {@link #send(Message)} does, with its other exceptions
   */
  default void send(Message message, SendListener listener, long tag) {
    var unused =
        send(message)
            .whenComplete(
                (id, failure) -> {
                  if (failure == null) {
                    listener.onSaved(tag, id);
                  } else {
                    Throwable cause =
                        failure instanceof SendException ? failure : failure.getCause();
                    listener.onFailed(tag, message, (SendException) cause);
                  }
                });
  }

  /**
   * Tries a failed send again, with a new deadline. The message keeps its ID and is stored once,
   * even after an {@linkplain SendException.Outcome#UNKNOWN unknown} outcome. If its lane has been
   * out of reach for so long that it cannot tell whether it has the message, the resend fails as
   * unknown, and is not {@linkplain SendException#isRetriable retriable}.
   *
   * @throws SendException as {@link #send} does, or if an earlier failed message of its sub-key has
   *     yet to be resent
   * @throws IllegalStateException if the failure is not retriable, is another producer's, or has
   *     been resent or given up
   */
  CompletableFuture<MessageId> resend(SendException failure);

  /**
   * Gives up the failed messages of a sub-key, and admits later ones after the gap. A failure that
   * has yet to be reported is not given up, and keeps the sub-key paused. A send that came while it
   * was paused is not admitted after the gap: it fails, even if it was held for a callback. So does
   * one that is waiting for room.
   */
  void resume(String key, String subKey);

  /** Waits until every earlier send has completed or failed. */
  void flush();

  /** Never waits for the client's thread, so it may miss what that thread has yet to do. */
  Stats stats();

  /** Stops at once, as a crash would. Unanswered sends fail. */
  void abort();

  /** Flushes, then stops. */
  @Override
  void close();
}
