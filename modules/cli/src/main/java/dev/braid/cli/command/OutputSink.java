package dev.braid.cli.command;

import dev.braid.protocol.model.Delivery;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Standard output. A line may be committed once it is synced to its file, or has left its pipe. */
final class OutputSink implements Sink {
  private static final CompletableFuture<Void> WRITTEN = CompletableFuture.completedFuture(null);

  private final StandardOutput out;
  private final boolean json;
  private volatile long earliestMillis = Long.MAX_VALUE;

  OutputSink(StandardOutput out, boolean json) {
    this.out = out;
    this.json = json;
  }

  /** Each call waits for a disk or a pipe's reader, so many lines share the wait. */
  @Override
  public int maxBatch() {
    return out.isPipe() || out.isFile() ? MOST_UNCOMMITTED : 1;
  }

  @Override
  public CompletableFuture<Void> take(List<Delivery> messages) throws IOException {
    for (Delivery delivery : messages) {
      if (delivery.timeMillis() < earliestMillis) {
        earliestMillis = delivery.timeMillis();
      }
      out.writeLine(json ? JsonMessages.write(delivery) : delivery.message().value());
    }
    out.handOver();
    return WRITTEN;
  }

  @Override
  public Optional<String> failure() {
    Optional<String> why =
        out.hasLostReader()
            ? Optional.of(readerHasGone())
            : out.failure().map(IOException::getMessage);
    return why.map(it -> "cannot write to standard output: " + it);
  }

  /** A seek moves the whole group, so one to the oldest line here could skip another lane's. */
  private String readerHasGone() {
    return earliestMillis == Long.MAX_VALUE
        ? "its reader has gone"
        : "its reader has gone. What was left in the pipe will be delivered again, but not what the"
            + " reader had buffered: 'group seek' --to beginning brings that back, and --exec"
            + " avoids it. Its oldest line was saved at "
            + Instant.ofEpochMilli(earliestMillis)
            + ", but a seek to then skips any older message that is unread or parked";
  }
}
