package dev.braid.client;

import dev.braid.protocol.model.Delivery;

/**
 * What a worker does with each message. Called on the worker's own thread, one message at a time.
 *
 * <p>A message is done with when the call returns. If it throws, the same message is offered again
 * after a pause that doubles up to 5 s, and its slice waits: nothing is ever skipped. After a
 * crash, messages are delivered again from the last committed progress, with the same IDs.
 */
@FunctionalInterface
public interface Handler {
  void handle(Delivery delivery) throws Exception;
}
