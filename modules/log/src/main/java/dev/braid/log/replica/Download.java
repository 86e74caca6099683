package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Folder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/**
 * Copies one file from a peer, in rate-limited chunks, and keeps it only if its checksum is right.
 */
final class Download {
  static final int CHUNK_BYTES = 256 << 10;
  static final long TIMEOUT_NANOS = Clock.SECOND;

  private final ReplicaContext context;
  private final Folder folder;
  private final ReplicaId source;
  private final Segment.Part part;
  private final String name;
  private final String draft;
  private final LongSupplier bytesPerSecond;
  private final Consumer<Boolean> done;
  private final CRC32C checksum = new CRC32C();
  private long at;

  /** When the outstanding request was sent, or 0 if there is none. */
  private long askedAt;

  private boolean finished;

  /** Calls back with true once the file is durable under {@code name}. */
  Download(
      ReplicaContext context,
      Folder folder,
      ReplicaId source,
      Segment.Part part,
      String name,
      LongSupplier bytesPerSecond,
      Consumer<Boolean> done) {
    this.context = context;
    this.folder = folder;
    this.source = source;
    this.part = part;
    this.name = name;
    this.draft = name + ".draft";
    this.bytesPerSecond = bytesPerSecond;
    this.done = done;
    ask();
  }

  private void ask() {
    if (!finished) {
      askedAt = context.nanos();
      context.send(source, new LogMessage.FetchChunk(part.segment(), part.name(), at));
    }
  }

  void onChunk(ReplicaId from, LogMessage.Chunk chunk) {
    if (finished
        || askedAt == 0
        || !from.equals(source)
        || !chunk.file().equals(part.name())
        || chunk.at() != at) {
      return;
    }
    byte[] bytes = chunk.bytes();
    long nextAt = askedAt + bytes.length * Clock.SECOND / bytesPerSecond.getAsLong();
    askedAt = 0;
    folder.write(draft, at, bytes);
    checksum.update(bytes);
    at += bytes.length;
    if (bytes.length > 0 && at < part.bytes()) {
      // Fsync each chunk, so that the log's own fsyncs never queue behind a large one.
      syncAndThen(nextAt, this::ask);
    } else if (at == part.bytes() && (int) checksum.getValue() == part.checksum()) {
      folder.rename(draft, name);
      syncAndThen(nextAt, () -> finish(true));
    } else {
      finish(false);
    }
  }

  /** The last chunk is throttled too, or many small files would be copied at any speed. */
  private void syncAndThen(long notBefore, Runnable next) {
    folder.sync(() -> context.loop().schedule(Math.max(0, notBefore - context.nanos()), next));
  }

  void tick() {
    if (askedAt != 0 && context.nanos() - askedAt > TIMEOUT_NANOS) {
      finish(false);
    }
  }

  void cancel() {
    finished = true;
  }

  private void finish(boolean copied) {
    if (!finished) {
      finished = true;
      if (!copied) {
        folder.delete(draft);
      }
      done.accept(copied);
    }
  }
}
