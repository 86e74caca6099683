package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.disk.Files;
import dev.braid.log.disk.Folder;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.Segment;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Brings a replica that is empty, or too far behind, up to a peer's checkpoint. It fetches the
 * files that it lacks under other names, so that the old log is whole until the checkpoint replaces
 * it.
 */
final class Refill {
  private final ReplicaContext context;
  private final Folder folder;
  private final ReplicaId source;
  private final Set<Segment.Part> held;
  private final Predicate<Checkpoint> isWanted;
  private final Consumer<Optional<Checkpoint>> done;
  private final long startedAt;
  private final ArrayDeque<Segment.Part> lacking = new ArrayDeque<>();
  private Checkpoint checkpoint;
  private Download download;
  private boolean over;

  /**
   * Calls back with the checkpoint once all its files are durable here, or with nothing if it
   * failed.
   */
  Refill(
      ReplicaContext context,
      Folder folder,
      ReplicaId source,
      List<Segment.Part> held,
      Predicate<Checkpoint> isWanted,
      Consumer<Optional<Checkpoint>> done) {
    this.context = context;
    this.folder = folder;
    this.source = source;
    this.held = new HashSet<>(held);
    this.isWanted = isWanted;
    this.done = done;
    this.startedAt = context.nanos();
    context.send(source, new LogMessage.FetchCheckpoint());
  }

  void onCheckpoint(ReplicaId from, LogMessage.CheckpointCopy copy) {
    if (checkpoint == null && from.equals(source)) {
      checkpoint = Checkpoint.decode(copy.bytes()).filter(isWanted).orElse(null);
      if (checkpoint == null) {
        finish(Optional.empty());
      } else {
        checkpoint.parts().stream().filter(part -> !held.contains(part)).forEach(lacking::add);
        fetchNext();
      }
    }
  }

  void onChunk(ReplicaId from, LogMessage.Chunk chunk) {
    if (download != null) {
      download.onChunk(from, chunk);
    }
  }

  private void fetchNext() {
    Segment.Part part = lacking.poll();
    if (part == null) {
      finish(Optional.of(checkpoint).filter(isWanted));
      return;
    }
    String fetched = part.name() + Recovery.FETCHED;
    folder.read(
        files -> isHere(files, part, fetched),
        here -> {
          if (over) {
            return;
          } else if (here) {
            fetchNext();
          } else {
            download =
                new Download(
                    context,
                    folder,
                    source,
                    part,
                    fetched,
                    copied -> {
                      if (copied) {
                        fetchNext();
                      } else {
                        finish(Optional.empty());
                      }
                    });
          }
        });
  }

  /** An earlier attempt may have fetched it, or it may have outlived a damaged checkpoint. */
  private static boolean isHere(Files files, Segment.Part part, String fetched) {
    String name = files.size(fetched) >= 0 ? fetched : part.name();
    if (!part.isIn(files, name)) {
      return false;
    }
    files.settle(name);
    return true;
  }

  void tick() {
    if (download != null) {
      download.tick();
    } else if (checkpoint == null && context.nanos() - startedAt > Download.PATIENCE_NANOS) {
      finish(Optional.empty());
    }
  }

  void cancel() {
    over = true;
    if (download != null) {
      download.cancel();
    }
  }

  private void finish(Optional<Checkpoint> result) {
    if (!over) {
      cancel();
      done.accept(result);
    }
  }
}
