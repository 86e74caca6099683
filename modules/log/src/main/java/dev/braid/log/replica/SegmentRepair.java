package dev.braid.log.replica;

import static java.util.Objects.requireNonNull;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.store.Archive;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Files;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to replace a segment with what a peer has in its place. That may be the same files,
 * or others if either replica has compacted them, or nothing if the peer has dropped them.
 */
final class SegmentRepair {
  private final ReplicaContext context;
  private final Archive archive;
  private final ReplicaId source;
  private final Segment segment;
  private final Set<Segment.Part> damaged;
  private final Supplier<DiskSpace> space;
  private final Consumer<Boolean> done;
  private final long startedAt;
  private final ArrayDeque<Segment.Part> lacking = new ArrayDeque<>();

  /** Null until the peer has answered. */
  private @Nullable List<Segment> theirs;

  private List<Segment> ours = List.of();
  private Archive.@Nullable Replacement replacement;
  private @Nullable Download download;
  private boolean finished;

  SegmentRepair(
      ReplicaContext context,
      Archive archive,
      ReplicaId source,
      Segment segment,
      Set<Segment.Part> damaged,
      Supplier<DiskSpace> space,
      Consumer<Boolean> done) {
    this.context = context;
    this.archive = archive;
    this.source = source;
    this.segment = segment;
    this.damaged = Set.copyOf(damaged);
    this.space = space;
    this.done = done;
    this.startedAt = context.nanos();
    context.send(source, new LogMessage.ListSegments(segment.number(), segment.end()));
  }

  void receive(ReplicaId from, LogMessage.Fetched answer) {
    if (answer instanceof LogMessage.Chunk chunk && download != null) {
      download.onChunk(from, chunk);
    } else if (answer instanceof LogMessage.Segments list
        && theirs == null
        && from.equals(source)
        && list.from() == segment.number()
        && list.end() == segment.end()) {
      theirs = list.segments();
      plan(theirs);
    }
  }

  /** The peer's segment may span more numbers than ours, and then replaces our others too. */
  private void plan(List<Segment> theirs) {
    int from = theirs.stream().map(Segment::number).reduce(segment.number(), Math::min);
    int end = theirs.stream().map(Segment::end).reduce(segment.end(), Math::max);
    if (end > archive.durable().nextSegment()) {
      finish(false);
      return;
    }
    ours = Segment.overlapping(archive.latest().segments(), from, end);
    for (Segment it : theirs) {
      it.parts().stream()
          .filter(part -> damaged.contains(part) || !archive.holds(it))
          .forEach(lacking::add);
    }
    archive.folder().read(this::bytesOnDisk, this::fetchIfItFits);
  }

  /** Runs on an I/O thread. A file that is missing frees nothing when it is replaced. */
  private long bytesOnDisk(Files files) {
    return ours.stream()
        .flatMap(it -> it.parts().stream())
        .mapToLong(part -> Math.max(0, files.size(part.name())))
        .sum();
  }

  /** A repair may use the disk reserve only if the files that it replaces free as much. */
  private void fetchIfItFits(long replacedBytes) {
    long bytes = lacking.stream().mapToLong(Segment.Part::bytes).sum();
    boolean repaid = Segment.bytesOf(requireNonNull(theirs)) <= replacedBytes;
    if (finished) {
      return;
    } else if (bytes <= space.get().availableBytes()
        || (repaid && bytes <= context.diskBudget().scratchBytes())) {
      replacement = archive.beginReplacement(bytes);
      fetchNext();
    } else {
      finish(false);
    }
  }

  private void finish(boolean replaced) {
    finished = true;
    if (replacement != null) {
      replacement.end();
    }
    done.accept(replaced);
  }

  private void fetchNext() {
    Segment.Part part = lacking.poll();
    if (part == null) {
      finish(archive.replace(ours, requireNonNull(theirs)));
      return;
    }
    download =
        new Download(
            context,
            archive.folder(),
            source,
            part,
            part.name(),
            context.settings()::copyBytesPerSecond,
            copied -> {
              if (copied) {
                fetchNext();
              } else {
                archive.discard(requireNonNull(theirs));
                finish(false);
              }
            });
  }

  void tick() {
    if (download != null) {
      download.tick();
    } else if (context.nanos() - startedAt > Download.TIMEOUT_NANOS) {
      finish(false);
    }
  }

  void cancel() {
    finished = true;
    if (download != null) {
      download.cancel();
    }
  }
}
