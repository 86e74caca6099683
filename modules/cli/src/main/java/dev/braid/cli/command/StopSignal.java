package dev.braid.cli.command;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Gives a command time to end by itself when the process is told to stop. */
final class StopSignal implements AutoCloseable {
  private static final long PATIENCE_SECONDS = 10;

  private final CompletableFuture<Void> received = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  StopSignal() {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  received.complete(null);
                  ended.completeOnTimeout(null, PATIENCE_SECONDS, TimeUnit.SECONDS).join();
                }));
  }

  CompletableFuture<Void> received() {
    return received;
  }

  @Override
  public void close() {
    ended.complete(null);
  }
}
