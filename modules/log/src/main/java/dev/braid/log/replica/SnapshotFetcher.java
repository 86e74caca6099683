package dev.braid.log.replica;

import static java.util.Objects.requireNonNull;

import dev.braid.log.DiskBudget;
import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to bring a replica that is empty, or too far behind, up to a peer's checkpoint. This
 * takes the place of Raft's InstallSnapshot.
 *
 * <ol>
 *   <li>Fetch the checkpoint, and delete what it no longer needs.
 *   <li>Fetch the segments that follow this replica's own, while all of them fit outside the disk's
 *       reserve. They get temporary names, so the old log is intact until the checkpoint replaces
 *       it.
 * </ol>
 *
 * <p>If they do not fit and the log cannot commit without this replica, it defers the segments that
 * it never had, and fetches the rest into the reserve. The log can then commit the deletes that
 * make room, and the {@link Scrubber} fetches what is left of them.
 *
 * <p>If the peer drops or compacts a segment meanwhile, the next attempt keeps what this one
 * fetched.
 */
final class SnapshotFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetcher.class);

  /** A file to fetch or verify, and the disk space that this will take. */
  private record MissingFile(Segment.Part part, long bytes) {}

  private final ReplicaContext context;
  private final ReplicaFolder folder;
  private final ReplicaId source;
  private final Optional<OpenLog> open;

  private final Consumer<Optional<Checkpoint>> done;
  private final DiskBudget.Charge charge;
  private final ArrayDeque<MissingFile> lacking = new ArrayDeque<>();

  /** Null once the whole checkpoint is here. */
  private @Nullable ByteWriter received = new ByteWriter();

  private @Nullable Checkpoint checkpoint;

  /** The segments below this number come from this replica's own archive. */
  private int ownBelow;

  private @Nullable Download download;
  private long plannedBytes;
  private long lackingBytes;
  private boolean outOfSpace;
  private boolean deferring;
  private long giveUpAt;
  private boolean finished;

  /** Calls back with a checkpoint once all its files are durable here, or with nothing. */
  SnapshotFetcher(
      ReplicaContext context,
      ReplicaFolder folder,
      ReplicaId source,
      Optional<OpenLog> open,
      Consumer<Optional<Checkpoint>> done) {
    this.context = context;
    this.folder = folder;
    this.source = source;
    this.open = open;

    this.done = done;
    this.charge = context.diskBudget().newCharge();
    askForCheckpoint();
  }

  private void askForCheckpoint() {
    giveUpAt = context.nanos() + Download.TIMEOUT_NANOS;
    context.send(source, new LogMessage.FetchCheckpoint(requireNonNull(received).size()));
  }

  void receive(ReplicaId from, LogMessage.Fetched answer) {
    if (answer instanceof LogMessage.Chunk chunk && download != null) {
      download.onChunk(from, chunk);
    } else if (answer instanceof LogMessage.CheckpointChunk chunk
        && from.equals(source)
        && received != null
        && chunk.at() == received.size()) {
      received.raw(chunk.bytes(), 0, chunk.bytes().length);
      if (chunk.last()) {
        onCheckpoint();
      } else {
        askForCheckpoint();
      }
    }
  }

  private void onCheckpoint() {
    checkpoint =
        Checkpoint.decode(requireNonNull(received).finish()).filter(this::isWanted).orElse(null);
    received = null;
    if (checkpoint == null) {
      finish(Optional.empty());
      return;
    }
    giveUpAt = Long.MAX_VALUE;
    open.ifPresent(it -> it.archive.retainOnly(fetched().segments(), fetched().nextSegment()));
    int closedBelow = open.map(it -> it.archive.latest().nextSegment()).orElse(0);
    ownBelow =
        Segment.covering(checkpoint.segments(), closedBelow).stream()
            .map(Segment::number)
            .findAny()
            .orElse(closedBelow);
    folder.bulk.read(SnapshotFetcher::sizes, this::plan);
  }

  private Checkpoint fetched() {
    return requireNonNull(checkpoint);
  }

  private boolean isWanted(Checkpoint theirs) {
    return open.map(it -> it.lacks(theirs)).orElse(true);
  }

  private List<Segment> theirs() {
    return Segment.overlapping(fetched().segments(), ownBelow, Integer.MAX_VALUE);
  }

  private static Map<String, Long> sizes(Files files) {
    Map<String, Long> sizes = new TreeMap<>();
    files.list().forEach(name -> sizes.put(name, files.size(name)));
    return sizes;
  }

  private void plan(Map<String, Long> sizes) {
    if (finished) {
      return;
    }
    Set<String> wanted = new HashSet<>();
    for (Segment.Part part : theirs().stream().flatMap(it -> it.parts().stream()).toList()) {
      wanted.add(part.name());
      // A fetched file was verified as it arrived. One under its own name has yet to be.
      if (sizes.getOrDefault(part.name() + Recovery.FETCHED, -1L) != part.bytes()) {
        boolean mayBeHere = sizes.getOrDefault(part.name(), -1L) == part.bytes();
        lacking.add(new MissingFile(part, mayBeHere ? 0 : part.bytes()));
        lackingBytes += lacking.getLast().bytes;
      }
    }
    plannedBytes = lackingBytes;
    // Earlier attempts fetched for earlier checkpoints; with no log, nothing else is of use either.
    sizes.keySet().stream()
        .filter(name -> name.contains(Recovery.FETCHED) || (open.isEmpty() && Segment.isPart(name)))
        .filter(name -> !wanted.contains(name.replace(Recovery.FETCHED, "")))
        .forEach(folder.bulk::delete);
    folder.bulk.sync(this::fetchNext);
  }

  private void fetchNext() {
    charge.set(0);
    if (finished) {
      return;
    } else if (lacking.isEmpty()) {
      finish(combined().filter(this::isWanted));
    } else if (fits()) {
      MissingFile next = lacking.remove();
      lackingBytes -= next.bytes;
      charge.set(next.bytes);
      download = null;
      folder.bulk.read(files -> isHere(files, next.part), here -> fetchUnless(here, next.part));
    } else if (!deferring && open.filter(OpenLog::mayDeferSegments).isPresent()) {
      deferSegmentsFrom(open.get().tail.firstUnwrittenSegment());
      fetchNext();
    } else {
      context.counters().hit("log.refill_out_of_space");
      open.ifPresent(it -> it.makeRoomFor(fetched()));
      outOfSpace = true;
      download = null;
      giveUpAt = context.nanos() + Download.TIMEOUT_NANOS;
    }
  }

  /**
   * Defers segments, but still fetches the last index file. A peer that holds every entry, but does
   * not know that the last one is committed, needs that file to catch up from this replica.
   */
  private void deferSegmentsFrom(int number) {
    context.counters().hit("log.segments_deferred");
    deferring = true;
    String lastIndex = Segment.indexFile(fetched().nextSegment() - 1);
    lacking.removeIf(it -> it.part.segment() >= number && !it.part.name().equals(lastIndex));
    lackingBytes = lacking.stream().mapToLong(MissingFile::bytes).sum();
  }

  /** The fetch may also use the disk reserve if replacing the open segment frees as much. */
  private boolean fits() {
    DiskSpace space = folder.space();
    long repaid = open.map(it -> it.tail.openBytes()).orElse(0);
    return lackingBytes <= (deferring ? space.borrowableBytes() : space.availableBytes())
        || (plannedBytes <= repaid && lackingBytes <= context.diskBudget().scratchBytes());
  }

  /** The file may already be here: in this replica's tail, or left by a damaged checkpoint. */
  private static boolean isHere(Files files, Segment.Part part) {
    files.settle(part.name());
    return files.size(part.name() + Recovery.FETCHED) < 0 && part.isIn(files, part.name());
  }

  private void fetchUnless(boolean here, Segment.Part part) {
    if (finished || here) {
      fetchNext();
      return;
    }
    Consumer<Boolean> onEnded =
        copied -> {
          if (copied) {
            fetchNext();
          } else {
            finish(Optional.empty());
          }
        };
    String name = part.name() + Recovery.FETCHED;
    download =
        new Download(context, folder.bulk, source, part, name, this::bytesPerSecond, onEnded);
  }

  /** The throttle protects live writes, so it is lifted while they are waiting for this copy. */
  private long bytesPerSecond() {
    return open.filter(OpenLog::isNeededToCommit).isPresent()
        ? Long.MAX_VALUE
        : context.settings().copyBytesPerSecond();
  }

  /** The peer's state, with this replica's own segments as far as they go. */
  private Optional<Checkpoint> combined() {
    List<Segment> segments = new ArrayList<>();
    open.ifPresent(
        it -> segments.addAll(Segment.overlapping(it.archive.latest().segments(), 0, ownBelow)));
    // A local segment since compacted with later ones would overlap the peer's.
    if (!segments.isEmpty() && segments.getLast().end() > ownBelow) {
      return Optional.empty();
    }
    segments.addAll(theirs());
    return Optional.of(fetched().withSegments(segments));
  }

  /** Describes the fetch's progress, for an operator. */
  String describe() {
    return outOfSpace
        ? "needs " + lackingBytes + " bytes of disk, beyond the reserve, to copy segments"
        : "copying segments from a peer";
  }

  void tick() {
    if (download != null) {
      download.tick();
    } else if (context.nanos() > giveUpAt) {
      finish(Optional.empty());
    }
  }

  void cancel() {
    finished = true;
    charge.set(0);
    if (download != null) {
      download.cancel();
    }
  }

  private void finish(Optional<Checkpoint> result) {
    if (!finished) {
      cancel();
      result.ifPresent(it -> logSuccess(it.point().index()));
      done.accept(result);
    }
  }

  private void logSuccess(long index) {
    context.counters().hit("log.refilled");
    if (index > 0) {
      LOG.info("log {}: refilled from a peer, up to entry {}", context.log(), index);
    }
  }
}
