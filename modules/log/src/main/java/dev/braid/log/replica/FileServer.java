package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.store.Archive;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Serves a replica's durable checkpoint and segments to its peers, a chunk at a time. */
final class FileServer {
  private static final long URGENT_NANOS = 500 * Clock.MILLISECOND;

  /** Longer than a slow sync or an election takes. */
  private static final long STALLED_NANOS = 3 * Clock.SECOND;

  /** A checkpoint that a peer is part of the way through. A newer one may have replaced it. */
  private record Transfer(byte[] checkpoint, long askedAt) {}

  private final ReplicaContext context;
  private final Archive archive;
  private final StateMachine machine;
  private final Consumer<Segment.Part> onBadFile;
  private final Map<ReplicaId, Transfer> transfers = new TreeMap<>();
  private long awaitedIndex;
  private long awaitedSince;

  FileServer(
      ReplicaContext context,
      Archive archive,
      StateMachine machine,
      Consumer<Segment.Part> onBadFile) {
    this.onBadFile = onBadFile;
    this.machine = machine;
    this.context = context;
    this.archive = archive;
  }

  void serve(ReplicaId to, LogMessage.Fetch request) {
    switch (request) {
      case LogMessage.FetchCheckpoint fetch -> sendCheckpoint(to, fetch.at());
      case LogMessage.FetchChunk fetch -> sendChunk(to, fetch);
      case LogMessage.BadFile(Segment.Part part) -> onBadFile.accept(part);
      case LogMessage.ListSegments(int from, int end) -> {
        if (end <= archive.durable().nextSegment()) {
          List<Segment> segments = Segment.overlapping(archive.durable().segments(), from, end);
          context.send(to, new LogMessage.Segments(from, end, segments, machine.retained()));
        }
      }
    }
  }

  private void sendCheckpoint(ReplicaId to, int at) {
    Transfer earlier = transfers.remove(to);
    if (at != 0 && (earlier == null || at < 0 || at >= earlier.checkpoint.length)) {
      return;
    }
    byte[] whole = at == 0 ? archive.durable().encode(context.format().get()) : earlier.checkpoint;
    int end = at + Math.min(whole.length - at, Download.CHUNK_BYTES);
    boolean last = end == whole.length;
    if (!last) {
      transfers.put(to, new Transfer(whole, context.nanos()));
    }
    if (last && isStalled() && archive.holes().isEmpty()) {
      context.send(to, new LogMessage.Stalled());
    }
    byte[] bytes = Arrays.copyOfRange(whole, at, end);
    context.send(
        to,
        new LogMessage.CheckpointChunk(at, last, bytes, last ? machine.retained() : new byte[0]));
  }

  private void sendChunk(ReplicaId to, LogMessage.FetchChunk fetch) {
    long size =
        Segment.find(archive.durable().segments(), fetch.segment()).stream()
            .flatMap(segment -> segment.parts().stream())
            .filter(part -> part.name().equals(fetch.file()))
            .mapToLong(Segment.Part::bytes)
            .sum();

    archive
        .folder()
        .read(
            files -> readChunk(files, fetch, size),
            bytes ->
                context.send(
                    to, new LogMessage.Chunk(fetch.file(), fetch.at(), bytes, isUrgent())));
  }

  /** Of a file that should have that size. Empty if it cannot be read. */
  static byte[] readChunk(Files files, LogMessage.FetchChunk fetch, long size) {
    int length = fetch.at() < 0 ? 0 : Math.clamp(size - fetch.at(), 0, Download.CHUNK_BYTES);
    byte[] bytes = new byte[length];
    return length > 0 && files.read(fetch.file(), fetch.at(), bytes, 0, length)
        ? bytes
        : new byte[0];
  }

  private boolean isUrgent() {
    return awaitedIndex > 0 && context.nanos() - awaitedSince > URGENT_NANOS;
  }

  boolean isStalled() {
    return awaitedIndex > 0 && context.nanos() - awaitedSince > STALLED_NANOS;
  }

  /** Is told the first entry that this replica, as leader, is waiting to commit; or 0. */
  void tick(long uncommittedIndex) {
    awaitedSince = uncommittedIndex == awaitedIndex ? awaitedSince : context.nanos();
    awaitedIndex = uncommittedIndex;
    transfers.values().removeIf(it -> context.nanos() - it.askedAt > 2 * Download.PATIENCE_NANOS);
  }
}
