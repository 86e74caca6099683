package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.store.Archive;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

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
  private final DiskSpace space;
  private final Consumer<Boolean> done;
  private final long startedAt;
  private final ArrayDeque<Segment.Part> lacking = new ArrayDeque<>();

  /** Null until the peer has answered. */
  private List<Segment> theirs;

  private List<Segment> ours;
  private Download download;

  SegmentRepair(
      ReplicaContext context,
      Archive archive,
      ReplicaId source,
      Segment segment,
      Set<Segment.Part> damaged,
      DiskSpace space,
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
      plan();
    }
  }

  /** The peer's segment may span more numbers than ours, and then replaces our others too. */
  private void plan() {
    int from = theirs.stream().map(Segment::number).reduce(segment.number(), Math::min);
    int end = theirs.stream().map(Segment::end).reduce(segment.end(), Math::max);
    if (end > archive.durable().nextSegment()) {
      done.accept(false);
      return;
    }
    ours = Segment.overlapping(archive.latest().segments(), from, end);
    for (Segment it : theirs) {
      it.parts().stream()
          .filter(part -> damaged.contains(part) || !archive.holds(it))
          .forEach(lacking::add);
    }
    if (fits(lacking.stream().mapToLong(Segment.Part::bytes).sum())) {
      fetchNext();
    } else {
      done.accept(false);
    }
  }

  /** A write to a full disk would block the queue, and with it every delete that could help. */
  private boolean fits(long bytes) {
    return bytes
        <= Math.max(space.availableBytes(), Math.min(space.freeBytes(), space.reserveBytes()) / 2);
  }

  private void fetchNext() {
    Segment.Part part = lacking.poll();
    if (part == null) {
      done.accept(archive.replace(ours, theirs));
      return;
    }
    download =
        new Download(
            context,
            archive.folder(),
            source,
            part,
            part.name(),
            copied -> {
              if (copied) {
                fetchNext();
              } else {
                archive.discard(theirs);
                done.accept(false);
              }
            });
  }

  void tick() {
    if (download != null) {
      download.tick();
    } else if (context.nanos() - startedAt > Download.PATIENCE_NANOS) {
      done.accept(false);
    }
  }

  void cancel() {
    if (download != null) {
      download.cancel();
    }
  }
}
