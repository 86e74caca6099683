package dev.braid.client;

import dev.braid.protocol.model.Delivery;
import java.util.List;

/**
 * A {@link ForwardingHandler} that takes many messages in one call, as a {@link BatchHandler} does.
 * Each message's outputs are committed with that message, and not with its batch. So an output
 * should depend on only one.
 */
@FunctionalInterface
public interface ForwardingBatchHandler {
  /** There is one {@link Outputs} for each message of the batch, in the same order. */
  void handle(List<Delivery> batch, List<Outputs> outputs) throws Exception;
}
