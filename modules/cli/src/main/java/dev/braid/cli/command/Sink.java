package dev.braid.cli.command;

import dev.braid.protocol.model.Delivery;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Where {@code consume} puts messages. It decides when one may be committed. */
interface Sink extends AutoCloseable {
  /** The most messages that a sink holds uncommitted. See journal/command-line-defaults.md. */
  int MOST_UNCOMMITTED = 128;

  /** The most messages that it should be given in one call. */
  default int maxBatch() {
    return 1;
  }

  /** The most calls that may be incomplete at once. */
  default int concurrency() {
    return 1;
  }

  /** Completes once the messages may be committed. One thread calls it, and it may block that. */
  CompletableFuture<Void> take(List<Delivery> messages) throws IOException, InterruptedException;

  /** Why it can take no more, if that is so. */
  Optional<String> failure();

  /** Sees that nothing which it has taken is handled from now on, if it can. */
  default void abort() {}

  /** Throws {@link IllegalStateException} if it fails only now. */
  @Override
  default void close() {}
}
