package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Folder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Streams one file from a peer, as opaque bytes, and keeps it only if its checksum is right. A peer
 * whose copy is bad is told so.
 */
final class Download {
  static final int CHUNK_BYTES = 256 << 10;
  static final long PATIENCE_NANOS = Clock.SECOND;

  enum Outcome {
    /** The file is durable under its name. */
    COPIED,
    BAD,
    UNANSWERED
  }

  /** What one file's download hands on to the next. */
  record Flow(ReplicaContext context, Folder folder, CopyPace pace, CopyWindow window) {}

  private final ReplicaContext context;
  private final Folder folder;
  private final CopyPace pace;
  private final CopyWindow window;
  private final List<ReplicaId> sources;
  private final Segment.Part part;
  private final String name;
  private final String draft;
  private final Consumer<Outcome> done;
  private final CRC32C checksum = new CRC32C();

  /** Null unless each chunk is pieced together from all the copies. */
  private final ChunkVote vote;

  /** When each chunk was asked for, of those that are not yet synced. */
  private final ArrayDeque<Long> askedAt = new ArrayDeque<>();

  /** The chunks that have overtaken another, by number. */
  private final Map<Long, byte[]> early = new HashMap<>();

  /** Counts of chunks, as are the next three. An empty file has one. */
  private final long chunks;

  private long asked;
  private long written;
  private long synced;

  /** The last chunk that was asked for while another was unanswered; or -1. */
  private long pipelined = -1;

  private long silentSince;
  private long mayAskAt;
  private boolean urgent;
  private boolean pausing;
  private boolean syncing;
  private boolean over;

  Download(Flow flow, ReplicaId source, Segment.Part part, String name, Consumer<Outcome> done) {
    this(flow, List.of(source), part, name, null, done);
  }

  /** Mends a file of which every copy is damaged, this replica's too, but each in other places. */
  static Download byMajority(
      Flow flow, List<ReplicaId> peers, Segment.Part part, Consumer<Outcome> done) {
    var vote = new ChunkVote(peers.size() + 1, flow.context.host().random());
    return new Download(flow, peers, part, part.name(), vote, done);
  }

  private Download(
      Flow flow,
      List<ReplicaId> sources,
      Segment.Part part,
      String name,
      ChunkVote vote,
      Consumer<Outcome> done) {
    this.context = flow.context;
    this.folder = flow.folder;
    this.pace = flow.pace;
    this.window = flow.window;
    this.sources = sources;
    this.part = part;
    this.name = name;
    this.draft = name + ".draft";
    this.vote = vote;
    this.done = done;
    this.chunks = Math.max(1, Math.ceilDiv(part.bytes(), CHUNK_BYTES));
    this.mayAskAt = context.nanos();
    askForMore();
  }

  long unwrittenBytes() {
    return Math.max(0, part.bytes() - written * CHUNK_BYTES);
  }

  private int lengthOf(long chunk) {
    return (int) Math.min(CHUNK_BYTES, part.bytes() - chunk * CHUNK_BYTES);
  }

  private void askForMore() {
    int mostUnanswered = vote == null ? window.mostUnanswered() : 1;
    while (!over
        && asked < chunks
        && asked - synced < window.chunks()
        && asked - written < mostUnanswered) {
      if (context.nanos() < mayAskAt) {
        pause();
        return;
      }
      silentSince = asked == written ? context.nanos() : silentSince;
      ask();
    }
  }

  private void pause() {
    if (!pausing) {
      pausing = true;
      context.loop().schedule(mayAskAt - context.nanos(), this::resume);
    }
  }

  private void resume() {
    pausing = false;
    askForMore();
  }

  private void ask() {
    pipelined = asked > written ? asked : pipelined;
    askedAt.add(context.nanos());
    mayAskAt = urgent ? context.nanos() : pace.charge(lengthOf(asked));
    var fetch = new LogMessage.FetchChunk(part.segment(), part.name(), asked++ * CHUNK_BYTES);
    sources.forEach(source -> context.send(source, fetch));
    if (vote != null) {
      folder.read(
          files -> FileServer.readChunk(files, fetch, part.bytes()),
          own ->
              onChunk(context.self(), new LogMessage.Chunk(fetch.file(), fetch.at(), own, false)));
    }
  }

  void onChunk(ReplicaId from, LogMessage.Chunk chunk) {
    long number = chunk.at() / CHUNK_BYTES;
    if (over
        || (vote == null && !sources.contains(from))
        || !chunk.file().equals(part.name())
        || chunk.at() != number * CHUNK_BYTES
        || number < written
        || number >= asked) {
      return;
    } else if (vote != null) {
      vote.add(from, chunk.bytes()).ifPresent(bytes -> take(number, bytes));
      return;
    }
    urgent = chunk.urgent();
    if (urgent) {
      pace.lift();
      mayAskAt = context.nanos();
    }
    take(number, chunk.bytes());
  }

  private void take(long number, byte[] bytes) {
    if (bytes.length != lengthOf(number)) {
      onBadCopy();
      return;
    }
    silentSince = context.nanos();
    early.put(number, bytes);
    while (early.containsKey(written)) {
      byte[] next = early.remove(written);
      folder.write(draft, written++ * CHUNK_BYTES, next);
      checksum.update(next);
    }
    if (written < chunks) {
      syncIfIdle();
      askForMore();
    } else if ((int) checksum.getValue() == part.checksum()) {
      folder.rename(draft, name);
      folder.sync(this::onDurable);
    } else {
      onBadCopy();
    }
  }

  /** All that arrives during one sync shares the next. */
  private void syncIfIdle() {
    if (!over && !syncing && synced < written && written < chunks) {
      syncing = true;
      long upTo = written;
      long began = context.nanos();
      folder.sync(() -> onSynced(upTo, began));
    }
  }

  private void onSynced(long upTo, long began) {
    syncing = false;
    window.onSynced(context.nanos() - began, context.nanos() - askedAt.element());
    for (; synced < upTo; synced++) {
      askedAt.remove();
    }
    syncIfIdle();
    askForMore();
  }

  private void onDurable() {
    if (!over) {
      // Or else a copy would push all that is in use out of the page cache.
      folder.evict(name, 0, Long.MAX_VALUE);
      // The next file keeps the pace too.
      long pause = Math.max(0, mayAskAt - context.nanos());
      context.loop().schedule(pause, () -> finish(Outcome.COPIED));
    }
  }

  private void onBadCopy() {
    if (vote == null) {
      context.send(sources.getFirst(), new LogMessage.BadFile(part));
    }
    finish(Outcome.BAD);
  }

  void tick() {
    long silence = written < asked ? context.nanos() - silentSince : 0;
    if (silence > PATIENCE_NANOS) {
      finish(Outcome.UNANSWERED);
    } else if (!over && written <= pipelined && silence > PATIENCE_NANOS / 2) {
      askAgain();
    }
  }

  /** Starting the file again would lose the same chunk, if the others had left no room for it. */
  private void askAgain() {
    context.marks().hit("log.chunk_lost");
    window.onLost();
    early.clear();
    pipelined = -1;
    for (; asked > written; asked--) {
      askedAt.removeLast();
    }
    ask();
  }

  /** Its folder may be closing, so the draft is left to the next recovery. */
  void cancel() {
    over = true;
  }

  /** Ends it, and calls nobody back. */
  void abandon() {
    if (!over) {
      over = true;
      folder.delete(draft);
    }
  }

  private void finish(Outcome outcome) {
    if (!over) {
      if (outcome != Outcome.COPIED) {
        abandon();
      }
      over = true;
      done.accept(outcome);
    }
  }
}
