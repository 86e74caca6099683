package dev.braid.cli.command;

import dev.braid.protocol.model.Delivery;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Standard output. A line may be committed once it is written, and has left any pipe. */
final class OutputSink implements Sink {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final CompletableFuture<Void> WRITTEN = CompletableFuture.completedFuture(null);

  /** Not a PrintStream, which would hide a failure. */
  private final OutputStream out =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);

  private final Optional<OutputPipe> pipe;
  private final boolean json;
  private volatile IOException broken;
  private volatile long earliestMillis = Long.MAX_VALUE;

  OutputSink(Optional<OutputPipe> pipe, boolean json) {
    this.pipe = pipe;
    this.json = json;
  }

  /** Each call waits for a pipe's reader, so many lines share the wait. */
  @Override
  public int maxBatch() {
    return pipe.isPresent() ? MOST_UNCOMMITTED : 1;
  }

  @Override
  public CompletableFuture<Void> take(List<Delivery> messages) throws IOException {
    if (broken != null) {
      throw broken;
    }
    try {
      for (Delivery delivery : messages) {
        if (delivery.timeMillis() < earliestMillis) {
          earliestMillis = delivery.timeMillis();
        }
        out.write(Lines.ended(json ? JsonMessages.write(delivery) : delivery.message().value()));
      }
      out.flush();
      if (pipe.isPresent()) {
        pipe.get().awaitEmpty();
      }
      return WRITTEN;
    } catch (IOException e) {
      broken = e;
      throw e;
    }
  }

  @Override
  public Optional<String> failure() {
    return pipe.filter(OutputPipe::hasLostReader)
        .map(_ -> readerHasGone())
        .or(() -> Optional.ofNullable(broken).map(IOException::getMessage))
        .map(why -> "cannot write to standard output: " + why);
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
