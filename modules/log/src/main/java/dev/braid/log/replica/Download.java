package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Folder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Copies one file from a peer, a chunk at a time and at a pace, and keeps it only if its checksum
 * is right. A peer whose copy is bad is told so, and the next one is asked.
 */
final class Download {
  static final int CHUNK_BYTES = 256 << 10;
  static final long PATIENCE_NANOS = Clock.SECOND;

  private final ReplicaContext context;
  private final Folder folder;
  private final ArrayDeque<ReplicaId> sources;
  private final Segment.Part part;
  private final String name;
  private final String draft;
  private final Consumer<Boolean> done;
  private final CRC32C checksum = new CRC32C();

  /** Null unless each chunk is pieced together from all the copies. */
  private final ChunkVote vote;

  private long at;

  /** 0 while no answer is due. */
  private long askedAt;

  private boolean over;

  /** Calls back with true once the file is durable under {@code name}. */
  Download(
      ReplicaContext context,
      Folder folder,
      List<ReplicaId> sources,
      Segment.Part part,
      String name,
      Consumer<Boolean> done) {
    this(context, folder, sources, part, name, null, done);
  }

  /** Mends a file of which every copy is damaged, this replica's too, but each in other places. */
  static Download byMajority(
      ReplicaContext context,
      Folder folder,
      List<ReplicaId> peers,
      Segment.Part part,
      Consumer<Boolean> done) {
    return new Download(
        context,
        folder,
        peers,
        part,
        part.name(),
        new ChunkVote(peers.size() + 1, context.host().random()),
        done);
  }

  private Download(
      ReplicaContext context,
      Folder folder,
      List<ReplicaId> sources,
      Segment.Part part,
      String name,
      ChunkVote vote,
      Consumer<Boolean> done) {
    this.vote = vote;
    this.context = context;
    this.folder = folder;
    this.sources = new ArrayDeque<>(sources);
    this.part = part;
    this.name = name;
    this.draft = name + ".draft";
    this.done = done;
    ask();
  }

  private void ask() {
    if (over) {
      return;
    }
    askedAt = context.nanos();
    var fetch = new LogMessage.FetchChunk(part.segment(), part.name(), at);
    if (vote == null) {
      context.send(sources.element(), fetch);
    } else {
      sources.forEach(source -> context.send(source, fetch));
      folder.read(
          files -> FileServer.readChunk(files, fetch, part.bytes()),
          own ->
              onChunk(context.self(), new LogMessage.Chunk(fetch.file(), fetch.at(), own, false)));
    }
  }

  void onChunk(ReplicaId from, LogMessage.Chunk chunk) {
    if (over
        || askedAt == 0
        || (vote == null && !from.equals(sources.element()))
        || !chunk.file().equals(part.name())
        || chunk.at() != at) {
      return;
    }
    if (vote == null) {
      write(chunk.bytes(), chunk.urgent());
    } else {
      vote.add(from, chunk.bytes()).ifPresent(bytes -> write(bytes, false));
    }
  }

  private void write(byte[] bytes, boolean urgent) {
    long paceNanos = bytes.length * Clock.SECOND / context.settings().copyBytesPerSecond();
    long nextAt = askedAt + (urgent ? 0 : paceNanos);
    askedAt = 0;
    folder.write(draft, at, bytes);
    checksum.update(bytes);
    at += bytes.length;
    if (bytes.length > 0 && at < part.bytes()) {
      // A sync for each chunk, so that the log's own syncs never queue behind a large one.
      onceSynced(nextAt, this::ask);
    } else if (at == part.bytes() && (int) checksum.getValue() == part.checksum()) {
      folder.rename(draft, name);
      onceSynced(nextAt, () -> finish(true)); // The next file keeps the pace too.
    } else if (vote == null) {
      onBadCopy();
    } else {
      finish(false);
    }
  }

  private void onceSynced(long notBefore, Runnable next) {
    folder.sync(() -> context.loop().schedule(Math.max(0, notBefore - context.nanos()), next));
  }

  private void onBadCopy() {
    context.send(sources.remove(), new LogMessage.BadFile(part));
    if (sources.isEmpty()) {
      finish(false);
    } else {
      folder.delete(draft);
      checksum.reset();
      at = 0;
      ask();
    }
  }

  void tick() {
    if (askedAt != 0 && context.nanos() - askedAt > PATIENCE_NANOS) {
      finish(false);
    }
  }

  void cancel() {
    over = true;
  }

  private void finish(boolean copied) {
    if (!over) {
      over = true;
      if (!copied) {
        folder.delete(draft);
      }
      done.accept(copied);
    }
  }
}
