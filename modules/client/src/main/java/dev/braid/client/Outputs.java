package dev.braid.client;

import dev.braid.protocol.model.Message;

/** Takes what a handler forwards for one message. It is valid until that call ends. */
@FunctionalInterface
public interface Outputs {
  /**
   * Adds an output, which is copied at once. It never waits, and nothing is sent unless the call
   * returns.
   *
   * @param topic one of those that the worker was started with
   * @throws IllegalArgumentException for any other topic, for a message that is over a limit, or if
   *     this input would have over 1,024 outputs, or over 1 MiB of them
   * @throws IllegalStateException if the call has ended
   */
  void forward(String topic, Message message);
}
