package dev.braid.client;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.PoisonMessageException;

/**
 * What a worker does with each message. By default it is called on the worker's own thread, one
 * message at a time. With {@link WorkerOptions#concurrency} it must be thread-safe: calls overlap,
 * but never two for one sub-key.
 *
 * <p>A message is done with when the call returns. If it throws anything, the same message is
 * offered again after a pause that doubles up to 5 s. Its sub-key waits, others go on, and nothing
 * is skipped, unless an operator or the group's dead-letter policy says so (see {@link Admin}).
 * That policy acts only on a {@link PoisonMessageException}. After a crash, messages are delivered
 * again from the last committed progress, with the same IDs.
 */
@FunctionalInterface
public interface Handler {
  void handle(Delivery delivery) throws Exception;
}
