package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Segment;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Files;
import java.util.List;
import java.util.function.Consumer;

/** Fetches a refill's files, one at a time. A refill has one of these for each peer. */
final class RefillStream {
  private final Download.Flow flow;

  /** The first is asked for each file, and the next only if that one's copy is bad. */
  private final List<ReplicaId> sources;

  /** Null while it is idle. */
  private Segment.Part part;

  private Download download;
  private boolean over;

  RefillStream(Download.Flow flow, List<ReplicaId> sources) {
    this.flow = flow;
    this.sources = sources;
  }

  /** Calls back with true once the file is durable here. */
  void fetch(Segment.Part next, Consumer<Boolean> done) {
    part = next;
    Consumer<Boolean> end =
        fetched -> {
          part = null;
          download = null;
          done.accept(fetched);
        };
    flow.folder()
        .read(
            files -> isHere(files, next),
            here -> {
              if (here && !over) {
                end.accept(true);
              } else if (!over) {
                downloadFrom(0, end);
              }
            });
  }

  /** It may be in this replica's tail, or have outlived a damaged checkpoint. */
  private static boolean isHere(Files files, Segment.Part part) {
    files.settle(part.name());
    return files.size(part.name() + Recovery.FETCHED) < 0 && part.isIn(files, part.name());
  }

  private void downloadFrom(int source, Consumer<Boolean> end) {
    download =
        new Download(
            flow,
            sources.get(source),
            part,
            part.name() + Recovery.FETCHED,
            outcome -> {
              if (outcome == Download.Outcome.BAD && source + 1 < sources.size()) {
                downloadFrom(source + 1, end);
              } else {
                end.accept(outcome == Download.Outcome.COPIED);
              }
            });
  }

  boolean isBusy() {
    return part != null;
  }

  /** The disk space that its file may yet take. */
  long unwrittenBytes() {
    return download != null ? download.unwrittenBytes() : isBusy() ? part.bytes() : 0;
  }

  void onChunk(ReplicaId from, LogMessage.Chunk chunk) {
    if (download != null) {
      download.onChunk(from, chunk);
    }
  }

  void tick() {
    if (download != null) {
      download.tick();
    }
  }

  /** Ends it, by {@link Download#cancel} or {@link Download#abandon}. */
  void stop(Consumer<Download> how) {
    over = true;
    if (download != null) {
      how.accept(download);
    }
  }
}
