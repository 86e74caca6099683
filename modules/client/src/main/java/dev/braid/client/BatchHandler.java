package dev.braid.client;

import dev.braid.protocol.model.Delivery;
import java.util.List;

/**
 * A {@link Handler} that takes many messages in one call, as for one database transaction.
 *
 * <p>A batch holds what is waiting in any of the worker's slices, and the worker never waits to
 * fill one. It may hold several messages of a sub-key, in their order. All are done with when the
 * call returns. If it throws, none is: the batch is offered again in halves, until the message at
 * fault fails alone. So a call that throws must leave no effects, or only idempotent ones.
 */
@FunctionalInterface
public interface BatchHandler {
  void handle(List<Delivery> batch) throws Exception;
}
