package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.RewriteBudget;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to bring a replica that is empty, or too far behind, up to a peer's checkpoint.
 *
 * <ol>
 *   <li>Fetch the checkpoint, and delete what it no longer needs.
 *   <li>Fetch the segments that follow this replica's own, while all of them fit outside the disk's
 *       reserve. They get other names, so the old log is whole until the checkpoint replaces it.
 *       Each other voter that has the same files sends some of them.
 *   <li>Check that those hold all that is retained of what they replace here.
 * </ol>
 *
 * If the peer drops or compacts a segment meanwhile, the next attempt keeps what this one fetched.
 *
 * <p>If they do not fit, and the log has stalled, a voter defers the segments of which it never had
 * an entry: its checkpoint names them, and its {@link Scrubber} fetches them when there is room.
 * The log can then commit the trim, delete or replacement that ends the shortage.
 */
final class SnapshotFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetcher.class);

  private final ReplicaContext context;
  private final ReplicaFolder folder;
  private final ReplicaId source;
  private final Optional<OpenLog> open;
  private final Predicate<Checkpoint> isWanted;
  private final Consumer<Optional<Checkpoint>> done;
  private final long windowBytes;

  /** The files that nobody is fetching yet, each with the disk space that it will take. */
  private final SequencedMap<Segment.Part, Long> lacking = new LinkedHashMap<>();

  private final List<SecondSource> seconds = new ArrayList<>();

  /** The source's, and then the others'. None until it knows what is lacking. */
  private final List<RefillStream> streams = new ArrayList<>();

  /** Null once the whole checkpoint is here. */
  private ByteWriter received = new ByteWriter();

  private Checkpoint checkpoint;

  /** The segments below this number come from this replica's own archive. */
  private int ownBelow;

  /** The segments from this number on are not fetched. */
  private int deferredFrom = Integer.MAX_VALUE;

  private boolean stalled;

  /** Null unless it has deferred segments, and may use the reserve for the rest. */
  private RewriteBudget.Loan loan;

  private long plannedBytes;
  private long lackingBytes;
  private boolean outOfSpace;
  private boolean verifying;
  private long giveUpAt;
  private boolean over;

  /** Calls back with a checkpoint once all its files are durable here, or with nothing. */
  SnapshotFetcher(
      ReplicaContext context,
      ReplicaFolder folder,
      ReplicaId source,
      Optional<OpenLog> open,
      long windowBytes,
      Predicate<Checkpoint> isWanted,
      Consumer<Optional<Checkpoint>> done) {
    this.context = context;
    this.folder = folder;
    this.source = source;
    this.open = open;
    this.windowBytes = windowBytes;
    this.isWanted = isWanted;
    this.done = done;
    askForCheckpoint();
  }

  private void askForCheckpoint() {
    giveUpAt = context.nanos() + Download.PATIENCE_NANOS;
    context.send(source, new LogMessage.FetchCheckpoint(received.size()));
  }

  void receive(ReplicaId from, LogMessage.Fetched answer) {
    if (answer instanceof LogMessage.Chunk chunk) {
      streams.forEach(it -> it.onChunk(from, chunk));
    } else if (answer instanceof LogMessage.Segments list) {
      if (seconds.stream().anyMatch(it -> it.hear(from, list))) {
        fetchMore();
      }
    } else if (answer instanceof LogMessage.Stalled && from.equals(source)) {
      stalled = true;
    } else if (answer instanceof LogMessage.CheckpointChunk chunk
        && from.equals(source)
        && received != null
        && chunk.at() == received.size()) {
      received.raw(chunk.bytes(), 0, chunk.bytes().length);
      if (chunk.last()) {
        onCheckpoint(chunk.retained());
      } else {
        askForCheckpoint();
      }
    }
  }

  private void onCheckpoint(byte[] retained) {
    checkpoint = Checkpoint.decode(received.finish()).filter(isWanted).orElse(null);
    received = null;
    if (checkpoint == null) {
      finish(Optional.empty());
      return;
    }
    giveUpAt = Long.MAX_VALUE;
    int closedBelow = open.map(it -> it.archive.latest().nextSegment()).orElse(0);
    ownBelow =
        Segment.find(checkpoint.segments(), closedBelow).map(Segment::number).orElse(closedBelow);
    Runnable survey = () -> folder.bulk.read(SnapshotFetcher::sizes, this::plan);
    open.ifPresentOrElse(
        it -> {
          it.archive.claim(theirs());
          it.machine.anticipate(retained);
          it.archive.dropAbsentFrom(checkpoint.segments(), checkpoint.nextSegment(), survey);
        },
        survey);
  }

  private List<Segment> theirs() {
    return Segment.overlapping(checkpoint.segments(), ownBelow, Integer.MAX_VALUE);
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
    Set<String> wanted = new HashSet<>();
    for (Segment.Part part : theirs().stream().flatMap(it -> it.parts().stream()).toList()) {
      wanted.add(part.name());
      // A fetched file was verified as it arrived. One under its own name has yet to be.
      if (sizes.getOrDefault(part.name() + Recovery.FETCHED, -1L) != part.bytes()) {
        boolean mayBeHere = sizes.getOrDefault(part.name(), -1L) == part.bytes();
        addLack(part, mayBeHere ? 0 : part.bytes());
      }
    }
    plannedBytes = lackingBytes;
    // Earlier attempts fetched for earlier checkpoints; with no log, nothing else is of use either.
    sizes.keySet().stream()
        .filter(name -> name.contains(Recovery.FETCHED) || (open.isEmpty() && Segment.isPart(name)))
        .filter(name -> !wanted.contains(name.replace(Recovery.FETCHED, "")))
        .forEach(folder.bulk::delete);
    folder.bulk.sync(this::begin);
  }

  private void addLack(Segment.Part part, long bytes) {
    lacking.put(part, bytes);
    lackingBytes += bytes;
  }

  private long takeLack(Segment.Part part) {
    long bytes = lacking.remove(part);
    lackingBytes -= bytes;
    return bytes;
  }

  private void begin() {
    if (over) {
      return;
    }
    CopyPace pace = new CopyPace(context);
    Supplier<Download.Flow> flows =
        () -> new Download.Flow(context, folder.bulk, pace, new CopyWindow(windowBytes));
    List<ReplicaId> sources = sources();
    streams.add(new RefillStream(flows.get(), sources));
    sources.stream().skip(1).forEach(it -> seconds.add(new SecondSource(flows.get(), it)));
    seconds.forEach(it -> streams.add(it.stream));
    fetchMore();
  }

  /** Gives a file to each stream that is idle. */
  private void fetchMore() {
    if (over || outOfSpace || verifying) {
      return;
    }
    if (!streams.getFirst().isBusy()) {
      fetchNext();
    }
    for (SecondSource second : seconds) {
      if (!second.stream.isBusy() && loan == null && !outOfSpace && fits()) {
        second.nextOf(lacking.keySet()).ifPresent(part -> fetchFrom(second, part));
      }
    }
  }

  private void fetchNext() {
    if (!lacking.isEmpty() && (loan != null || fits())) {
      Segment.Part part = lacking.firstEntry().getKey();
      var _ = takeLack(part);
      streams.getFirst().fetch(part, this::onFetched);
    } else if (streams.stream().anyMatch(RefillStream::isBusy)) {
      return; // What follows is decided once that file has ended.
    } else if (lacking.isEmpty()) {
      verifying = true;
      verify();
    } else if (stalled && open.filter(OpenLog::mayDeferSegments).isPresent() && defer(open.get())) {
      fetchNext();
    } else {
      context.marks().hit("log.refill_out_of_space");
      outOfSpace = true;
      giveUpAt = context.nanos() + Download.PATIENCE_NANOS;
    }
  }

  private void onFetched(boolean fetched) {
    if (fetched) {
      fetchMore();
    } else {
      finish(Optional.empty());
    }
  }

  /** A file that it fails to send is the source's next. */
  private void fetchFrom(SecondSource second, Segment.Part part) {
    long bytes = takeLack(part);
    second.stream.fetch(
        part,
        fetched -> {
          if (!fetched) {
            second.onFailed(part);
            addLack(part, bytes);
            lacking.putFirst(part, bytes);
          }
          fetchMore();
        });
  }

  /** Says whether the rest fits. It may have acknowledged part of the segment that it has open. */
  private boolean defer(OpenLog log) {
    int from = log.tail.openSegment() + (log.tail.openBytes() > 0 ? 1 : 0);
    long bytes =
        lacking.keySet().stream().filter(it -> it.segment() < from).mapToLong(lacking::get).sum();
    DiskSpace space = folder.space();
    RewriteBudget budget = log.machine.rewrites();
    boolean fits =
        bytes == 0 || bytes <= Math.min(space.borrowableBytes(), budget.availableBytes(space));
    loan = fits ? budget.borrow(log.archive, bytes).orElse(null) : null;
    if (loan == null) {
      return false;
    }
    context.marks().hit("log.segments_deferred");
    LOG.warn("log {}: catching up without the segments that do not fit here", context.log());

    deferredFrom = from;
    lacking.keySet().removeIf(it -> it.segment() >= from);
    return true;
  }

  /** A peer with a hole must not cost this replica its own copy. */
  private void verify() {
    Predicate<Files> isWhole =
        open.map(
                it ->
                    it.machine.isWhole(
                        checkpoint, ownBelow, it.tail.openSegment() + 1, deferredFrom))
            .orElse(_ -> true);
    folder.bulk.read(
        files -> isWhole.test(new FetchedFiles(files)),
        whole -> finish(combined().filter(isWanted).filter(_ -> whole)));
  }

  /** It may borrow from the reserve if the open segment, which it replaces, repays that. */
  private boolean fits() {
    DiskSpace space = folder.space();
    long repaid = open.map(it -> it.tail.openBytes()).orElse(0);
    long bytes = lackingBytes + streams.stream().mapToLong(RefillStream::unwrittenBytes).sum();
    return bytes <= space.availableBytes()
        || (plannedBytes <= repaid && bytes <= space.freeBytes() / 4);
  }

  /** Unless they have compacted it otherwise, the other voters have the same file. */
  private List<ReplicaId> sources() {
    return Stream.concat(Stream.of(source), checkpoint.members().voters().stream())
        .filter(it -> !it.equals(context.self()))
        .distinct()
        .toList();
  }

  /** The peer's state, with this replica's own segments as far as they go. */
  private Optional<Checkpoint> combined() {
    List<Segment> segments = new ArrayList<>();
    open.ifPresent(
        it -> segments.addAll(Segment.overlapping(it.archive.latest().segments(), 0, ownBelow)));
    // One that has since been compacted with later ones would overlap the peer's.
    if (!segments.isEmpty() && segments.getLast().end() > ownBelow) {
      return Optional.empty();
    }
    segments.addAll(theirs());
    return Optional.of(checkpoint.withSegments(segments));
  }

  /** For an operator. */
  String describe() {
    return outOfSpace
        ? "needs " + lackingBytes + " bytes of disk, beyond the reserve, to copy segments"
        : "copying segments from a peer";
  }

  void tick() {
    streams.forEach(RefillStream::tick);
    if (!over) {
      seconds.forEach(it -> it.askIfDue(lacking));
    }
    if (context.nanos() > giveUpAt) {
      finish(Optional.empty());
    }
  }

  void cancel() {
    over = true;
    streams.forEach(it -> it.stop(Download::cancel));
  }

  private void finish(Optional<Checkpoint> result) {
    if (!over) {
      over = true;
      streams.forEach(it -> it.stop(Download::abandon));
      result.ifPresent(it -> logSuccess(it.point().index()));
      if (loan != null) {
        loan.repay();
      }
      if (result.isEmpty() && checkpoint != null) {
        open.ifPresent(it -> it.archive.release(theirs()));
      }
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
