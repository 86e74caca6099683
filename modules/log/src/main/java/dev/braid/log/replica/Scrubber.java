package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.Ticks;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.SmallFileScrubber;
import dev.braid.log.store.Tail;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads a replica's files slowly, from the device. A segment that is damaged or missing is
 * fetched from peers, and a small file is saved again.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long REST_NANOS = 10 * Clock.SECOND;
  private static final long RETRY_NANOS = 200 * Clock.MILLISECOND;
  private static final int PASSES_IN_A_LIFETIME = 2;

  private final ReplicaContext context;
  private final Archive archive;

  private final StateMachine machine;
  private final Tail tail;
  private final IntConsumer onOpenSegmentMissing;
  private final SmallFileScrubber smallFiles;
  private long checkTailAt;

  /** The segments to replace, each with its damaged files. */
  private final Map<Segment, Set<Segment.Part>> toReplace = new LinkedHashMap<>();

  /** Those of them that have a file missing. A refill may have deferred it for lack of room. */
  private final Set<Segment> absent = new HashSet<>();

  private SegmentRepair repair;
  private long repairAt;
  private int attempts;
  private long askAt;

  /** What is left of the segment that is being reread. */
  private final ArrayDeque<Segment.Part> unscrubbed = new ArrayDeque<>();

  private int nextToScrub;
  private int endOfPass;
  private long scrubAt;
  private CRC32C scrubSum = new CRC32C();
  private long scrubbedBytes;

  /** The pace that the log's size calls for, whatever the settings say. */
  private long neededBytesPerSecond;

  Scrubber(
      ReplicaContext context,
      Tail tail,
      Archive archive,
      StateMachine machine,
      IntConsumer onOpenSegmentMissing) {
    this.machine = machine;
    this.context = context;
    this.archive = archive;
    this.tail = tail;
    this.onOpenSegmentMissing = onOpenSegmentMissing;
    this.scrubAt = context.nanos() + Clock.SECOND;
    this.checkTailAt = context.nanos() + REST_NANOS;
    this.smallFiles =
        new SmallFileScrubber(
            "log " + context.log(),
            archive.folder(),
            context.loop(),
            context.settings(),
            context.marks());
    smallFiles.watch(Checkpoint.FILE, () -> true, archive::saveAgain);
    smallFiles.watch(Recovery.TERM_FILE, tail::hasTermFile, tail::saveTermAgain);
  }

  void watch(EpochFile epochs) {
    smallFiles.watch(Recovery.SavedEpochs.FILE, epochs::isSaved, epochs::saveSoon);
  }

  /** Those that still change. */
  void checkOpenFiles(long appliedIndex) {
    smallFiles.tick();
    if (context.nanos() >= checkTailAt) {
      checkTailAt = Long.MAX_VALUE;
      tail.findMissing(
          archive.folder(),
          archive.durable().point().index() + 1,
          appliedIndex,
          missing -> {
            checkTailAt = context.nanos() + REST_NANOS;
            missing
                .filter(_ -> !archive.isStopped())
                .ifPresent(it -> onOpenSegmentMissing.accept(it.segment()));
          });
    }
  }

  void suspect(int number) {
    Segment.find(archive.latest().segments(), number)
        .ifPresent(segment -> segment.parts().forEach(this::suspect));
  }

  void suspect(Segment.Part part) {
    Segment segment = Segment.find(archive.latest().segments(), part.segment()).orElse(null);
    if (segment != null
        && segment.parts().contains(part)
        && toReplace.computeIfAbsent(segment, _ -> new HashSet<>()).add(part)) {
      context.marks().hit("log.file_damaged");
      LOG.warn(
          "log {}: {} is damaged or missing, and will be fetched from a peer",
          context.log(),
          part.name());
    }
  }

  void onAbsent(Segment.Part part) {
    suspect(part);
    Segment.find(archive.latest().segments(), part.segment()).ifPresent(absent::add);
  }

  boolean lacksFiles() {
    return !absent.isEmpty();
  }

  /**
   * A replica with a full disk may be sent no entries, and so not know what has been trimmed. So it
   * asks a peer what is retained, and compacts by that.
   */
  private void askWhatIsLeft(List<ReplicaId> peers) {
    askAt = context.nanos() + Clock.SECOND;
    ReplicaId peer = peers.get(context.host().random().nextInt(peers.size()));
    context.send(peer, new LogMessage.ListSegments(0, archive.durable().nextSegment()));
  }

  /** For an operator. Empty if nothing is amiss. */
  String describe() {
    int broken = toReplace.values().stream().mapToInt(Set::size).sum();
    if (!archive.holes().isEmpty()) {
      return "lacks retained messages of " + archive.holes().size() + " segments, to fetch";
    }
    return broken == 0 ? "" : broken + " damaged files to fetch";
  }

  void tick(List<ReplicaId> members, DiskSpace space, boolean leading) {
    toReplace.keySet().removeIf(segment -> !archive.holds(segment));
    absent.retainAll(toReplace.keySet());
    boolean hasPeers = !members.equals(List.of(context.self()));
    if (repair != null) {
      repair.tick();
    } else if (hasPeers && needsRepair() && context.nanos() >= repairAt) {
      repair(peersAmong(members), space, leading);
    }
    if (hasPeers && space.isFull() && context.nanos() >= askAt) {
      askWhatIsLeft(peersAmong(members));
    }
    if (context.nanos() >= scrubAt) {
      scrub();
    }
  }

  private List<ReplicaId> peersAmong(List<ReplicaId> members) {
    return members.stream().filter(member -> !member.equals(context.self())).toList();
  }

  private boolean needsRepair() {
    return !toReplace.isEmpty() || !archive.holes().isEmpty();
  }

  private void repair(List<ReplicaId> peers, DiskSpace space, boolean leading) {
    List<Integer> numbers = new ArrayList<>(archive.holes());
    toReplace.keySet().forEach(segment -> numbers.add(segment.number()));
    // At random, so that a file that nobody has does not hold up the rest.
    int number = numbers.get(context.host().random().nextInt(numbers.size()));
    Optional<Segment> segment = Segment.find(archive.latest().segments(), number);
    Set<Segment.Part> damaged = Set.copyOf(segment.map(toReplace::get).orElse(Set.of()));
    ReplicaId source = peers.get(attempts % peers.size());
    CopyWindow window = new CopyWindow(machine.bufferBytes(CopyWindow.MOST_BYTES));
    repair =
        new SegmentRepair(
            new Download.Flow(context, archive.folder(), new CopyPace(context), window),
            archive,
            source,
            // Once each peer has been tried alone.
            attempts % (peers.size() + 1) == peers.size() ? peers : List.of(),
            number,
            damaged,
            machine.rewrites(),
            (old, fresh) -> roomFor(old, fresh, space, leading),
            ok -> onRepairEnded(segment.filter(_ -> ok && !damaged.isEmpty()), damaged));
  }

  /**
   * How much may be fetched, to replace these segments with those. A repair may keep half of the
   * reserve, since a group that waits at a hole lets nothing be trimmed. No group waits for a
   * follower's deferred segments, and its node's other logs may need the reserve to catch up.
   */
  private long roomFor(List<Segment> old, List<Segment> fresh, DiskSpace space, boolean leading) {
    List<Segment> here = old.stream().filter(it -> !absent.contains(it)).toList();
    long mayKeep =
        leading || absent.isEmpty()
            ? Math.max(0, space.freeBytes() - space.reserveBytes() / 2)
            : space.availableBytes();
    long growth = Segment.bytesOf(fresh) - Segment.bytesOf(here);
    return growth > mayKeep ? 0 : machine.rewrites().availableBytes(space);
  }

  /**
   * Only the next audit can tell whether a hole was filled, so until then that counts as failed.
   */
  private void onRepairEnded(Optional<Segment> repaired, Set<Segment.Part> damaged) {
    repair = null;
    if (repaired.isEmpty()) {
      attempts++;
      repairAt = context.nanos() + RETRY_NANOS;
      return;
    }
    toReplace.remove(repaired.get(), damaged); // Unless more damage has been found meanwhile.
    context.marks().hit("log.file_repaired");
    LOG.info("log {}: repaired segment {}", context.log(), repaired.get().number());
  }

  private void scrub() {
    if (unscrubbed.isEmpty() && !beginSegment()) {
      return;
    }
    Segment.Part part = unscrubbed.element();
    long from = scrubbedBytes;
    CRC32C sum = scrubSum;
    // It gets a turn only at a tick, and may just miss the next.
    long to = from + 2 * neededBytesPerSecond / (Clock.SECOND / Ticks.NANOS);
    scrubAt = Long.MAX_VALUE;
    archive
        .folder()
        .read(
            files -> digest(files.uncached(), part, from, to, sum),
            next -> {
              scrubbedBytes = next;
              if (archive.isEvicted(part.segment())) {
                archive.folder().evict(part.name(), 0, Long.MAX_VALUE);
              }
              if (next < 0 || next == part.bytes()) {
                if (next < 0 || (int) sum.getValue() != part.checksum()) {
                  suspect(part);
                }
                unscrubbed.poll();
                scrubbedBytes = 0;
                scrubSum = new CRC32C();
              }
              long bytes = Math.max(0, next - from);
              long pace = Math.max(neededBytesPerSecond, context.settings().scrubBytesPerSecond());
              scrubAt = context.nanos() + bytes * Clock.SECOND / pace;
            });
  }

  /** Reads at least one stretch. Returns where the next starts, or -1. */
  private static long digest(Files files, Segment.Part part, long from, long to, CRC32C sum) {
    long next = from;
    do {
      next = part.digest(files, part.name(), next, sum);
    } while (next >= 0 && next < Math.min(to, part.bytes()));
    return next;
  }

  /** False at the end of a pass. */
  private boolean beginSegment() {
    endOfPass = nextToScrub == 0 ? archive.durable().nextSegment() : endOfPass;
    List<Segment> rest = Segment.overlapping(archive.durable().segments(), nextToScrub, endOfPass);
    if (rest.isEmpty()) {
      scrubAt = context.nanos() + (nextToScrub == 0 ? Clock.SECOND : REST_NANOS);
      nextToScrub = 0;
      return false;
    }
    neededBytesPerSecond = PASSES_IN_A_LIFETIME * archive.bytes() / machine.lifetimeSeconds();
    unscrubbed.addAll(rest.getFirst().parts());
    nextToScrub = rest.getFirst().end();
    return true;
  }

  void receive(ReplicaId from, LogMessage.Fetched answer) {
    if (answer instanceof LogMessage.Segments list) {
      machine.anticipate(list.retained());
      if (list.from() == 0 && context.nanos() < askAt) {
        archive.dropAbsentFrom(list.segments(), list.end(), () -> {});
      }
    }
    if (repair != null) {
      repair.receive(from, answer);
    }
  }

  void stop() {
    smallFiles.stop();
    if (repair != null) {
      repair.cancel();
    }
  }
}
