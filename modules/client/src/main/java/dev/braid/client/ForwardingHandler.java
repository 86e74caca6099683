package dev.braid.client;

import dev.braid.protocol.model.Delivery;

/**
 * A {@link Handler} that writes to other topics. It may be called again for a message, but only one
 * call's outputs are stored: all of them, once, and in the order of their inputs' sub-key. A call
 * that throws has none.
 */
@FunctionalInterface
public interface ForwardingHandler {
  void handle(Delivery delivery, Outputs outputs) throws Exception;
}
