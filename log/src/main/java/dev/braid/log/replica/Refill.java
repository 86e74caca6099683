package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.disk.Files;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.Segment;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a replica that is empty, or too far behind, up to a peer's checkpoint. It fetches the
 * files that it lacks under other names, so that the old log is whole until the checkpoint replaces
 * it. It first deletes what that checkpoint no longer needs, and fetches only while all the rest
 * fits outside the disk's reserve.
 */
final class Refill {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);

  /** A file to fetch or verify, and the disk space that this will take. */
  private record Lack(Segment.Part part, long bytes) {}

  private final ReplicaContext context;
  private final ReplicaFolder folder;
  private final ReplicaId source;
  private final Optional<Archive> archive;
  private final Predicate<Checkpoint> isWanted;
  private final Consumer<Optional<Checkpoint>> done;
  private final ArrayDeque<Lack> lacking = new ArrayDeque<>();
  private Checkpoint checkpoint;
  private Download download;
  private long lackingBytes;
  private boolean outOfSpace;
  private long giveUpAt;
  private boolean over;

  /**
   * Calls back with the checkpoint once all its files are durable here, or with nothing if it
   * failed.
   */
  Refill(
      ReplicaContext context,
      ReplicaFolder folder,
      ReplicaId source,
      Optional<Archive> archive,
      Predicate<Checkpoint> isWanted,
      Consumer<Optional<Checkpoint>> done) {
    this.context = context;
    this.folder = folder;
    this.source = source;
    this.archive = archive;
    this.isWanted = isWanted;
    this.done = done;
    this.giveUpAt = context.nanos() + Download.PATIENCE_NANOS;
    context.send(source, new LogMessage.FetchCheckpoint());
  }

  void onCheckpoint(ReplicaId from, LogMessage.CheckpointCopy copy) {
    if (checkpoint == null && from.equals(source)) {
      checkpoint = Checkpoint.decode(copy.bytes()).filter(isWanted).orElse(null);
      if (checkpoint == null) {
        finish(Optional.empty());
      } else {
        giveUpAt = Long.MAX_VALUE;
        archive.ifPresent(it -> it.retainOnly(checkpoint));
        folder.bulk.read(Refill::sizes, this::plan);
      }
    }
  }

  private static Map<String, Long> sizes(Files files) {
    Map<String, Long> sizes = new TreeMap<>();
    files.list().forEach(name -> sizes.put(name, files.size(name)));
    return sizes;
  }

  private void plan(Map<String, Long> sizes) {
    if (over) {
      return;
    }
    Set<Segment.Part> held = new HashSet<>();
    archive.ifPresent(it -> held.addAll(it.latest().parts()));
    Set<String> wanted = new HashSet<>();
    for (Segment.Part part : checkpoint.parts()) {
      wanted.add(part.name());
      if (!held.contains(part)) {
        String name = part.name() + Recovery.FETCHED;
        long here = sizes.getOrDefault(name, sizes.getOrDefault(part.name(), 0L));
        lacking.add(new Lack(part, here == part.bytes() ? 0 : part.bytes()));
        lackingBytes += lacking.getLast().bytes;
      }
    }
    // Earlier attempts fetched for earlier checkpoints; with no log, nothing else is of use either.
    sizes.keySet().stream()
        .filter(
            name -> name.contains(Recovery.FETCHED) || (archive.isEmpty() && Segment.isPart(name)))
        .filter(name -> !wanted.contains(name.replace(Recovery.FETCHED, "")))
        .forEach(folder.bulk::delete);
    folder.bulk.sync(this::fetchNext);
  }

  /** For an operator. */
  String describe() {
    return outOfSpace
        ? "needs " + lackingBytes + " bytes of disk, beyond the reserve, to copy segments"
        : "copying segments from a peer";
  }

  void onChunk(ReplicaId from, LogMessage.Chunk chunk) {
    if (download != null) {
      download.onChunk(from, chunk);
    }
  }

  private void fetchNext() {
    if (over) {
      return;
    } else if (lacking.isEmpty()) {
      finish(Optional.of(checkpoint).filter(isWanted));
      return;
    } else if (!fits()) {
      context.marks().hit("log.refill_out_of_space");
      outOfSpace = true;
      download = null;
      giveUpAt = context.nanos() + Download.PATIENCE_NANOS;
      return;
    }
    Segment.Part part = lacking.peek().part;
    lackingBytes -= lacking.remove().bytes;
    String fetched = part.name() + Recovery.FETCHED;
    folder.bulk.read(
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
                    folder.bulk,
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

  private boolean fits() {
    return lackingBytes <= folder.space().availableBytes();
  }

  /** An earlier attempt may have fetched it, or it may have outlived a damaged checkpoint. */
  private static boolean isHere(Files files, Segment.Part part, String fetched) {
    String name = files.size(fetched) >= 0 ? fetched : part.name();
    files.settle(name);
    return part.isIn(files, name);
  }

  void tick() {
    if (download != null) {
      download.tick();
    } else if (context.nanos() > giveUpAt) {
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
      result.ifPresent(it -> logSuccess(it.point().index()));
      done.accept(result);
    }
  }

  private void logSuccess(long index) {
    context.marks().hit("log.refilled");
    if (index > 0) {
      LOG.info("log {}: refilled from a peer, up to entry {}", context.log(), index);
    }
  }
}
