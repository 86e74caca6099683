package dev.braid.client;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.concurrent.CompletableFuture;

/**
 * Sends messages to one topic, without waiting for each to be saved. Safe to use from any thread.
 *
 * <p>Messages with the same key and sub-key are stored in the order of the calls to {@link #send},
 * once each. If one fails, so do those queued behind it.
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
   * does not wait for room in the buffer.
   *
   * <p>While its key is split, a message may wait up to 20 ms to share a packet with others.
   *
   * @throws SendException if the buffer stayed full for {@link ProducerOptions#maxBlock}, the
   *     producer is closed, or an earlier send of the same sub-key is just then failing
   * @throws IllegalArgumentException if the message is over a limit
   */
  CompletableFuture<MessageId> send(Message message);

  /** Waits until every earlier send has completed or failed. */
  void flush();

  Stats stats();

  /** Stops at once, as a crash would. Unanswered sends fail. */
  void abort();

  /** Flushes, then stops. */
  @Override
  void close();
}
