package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.store.Archive;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rereads closed segments slowly, and replaces damaged ones from peers. */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long PASS_INTERVAL_NANOS = 10 * Clock.SECOND;
  private static final long RETRY_NANOS = 200 * Clock.MILLISECOND;

  private final ReplicaContext context;
  private final Archive archive;
  private final Supplier<DiskSpace> space;

  /** The segments whose files were not all here when the log was opened, until they are. */
  private final Set<Segment> incomplete = new HashSet<>();

  /** The segments to replace, each with its damaged files, if that is the reason. */
  private final Map<Segment, Set<Segment.Part>> toReplace = new LinkedHashMap<>();

  private @Nullable SegmentRepair repair;
  private long repairAt;
  private int attempts;
  private long askAt;

  /** The files still to be read in the segment that is being scrubbed. */
  private final ArrayDeque<Segment.Part> unscrubbed = new ArrayDeque<>();

  private int nextToScrub;
  private int endOfPass;
  private long scrubAt;
  private CRC32C scrubSum = new CRC32C();
  private long scrubbedBytes;

  Scrubber(ReplicaContext context, Archive archive, Supplier<DiskSpace> space) {
    this.space = space;
    this.context = context;
    this.archive = archive;
    this.scrubAt = context.nanos() + Clock.SECOND;
  }

  void suspect(int number) {
    Segment.covering(archive.latest().segments(), number)
        .forEach(segment -> segment.parts().forEach(this::suspect));
  }

  void onMissing(Segment.Part part) {
    suspect(part);
    segmentOf(part).ifPresent(incomplete::add);
  }

  private Optional<Segment> segmentOf(Segment.Part part) {
    return Segment.covering(archive.latest().segments(), part.segment()).stream()
        .filter(it -> it.parts().contains(part))
        .findAny();
  }

  boolean lacksFiles() {
    return !incomplete.isEmpty();
  }

  private void suspect(Segment.Part part) {
    Segment segment = segmentOf(part).orElse(null);
    if (segment != null && toReplace.computeIfAbsent(segment, _ -> new HashSet<>()).add(part)) {
      context.counters().hit("log.file_damaged");
      LOG.warn(
          "log {}: {} is damaged or missing, and will be fetched from a peer",
          context.log(),
          part.name());
    }
  }

  /**
   * A replica with a full disk may be sent no entries, and so not know what has been trimmed. It
   * asks a peer, deletes the segments that the peer has deleted, and fetches those that the peer
   * has compacted to much less.
   */
  private void requestSegmentList(List<ReplicaId> peers) {
    askAt = context.nanos() + Clock.SECOND;
    ReplicaId peer = peers.get(context.host().random().nextInt(peers.size()));
    context.send(peer, new LogMessage.ListSegments(0, archive.durable().nextSegment()));
  }

  void shrinkTo(LogMessage.Segments peers) {
    archive.retainOnly(peers.segments(), peers.end());
    for (Segment ours : archive.latest().segments()) {
      List<Segment> theirs = Segment.overlapping(peers.segments(), ours.number(), ours.end());
      long ourBytes = Segment.bytesOf(Segment.covering(archive.latest().segments(), ours.number()));
      if (ours.end() <= peers.end()
          && Segment.bytesOf(theirs) < ourBytes * 3 / 4
          && theirs.stream().allMatch(it -> it.end() <= peers.end())) {
        toReplace.putIfAbsent(ours, new HashSet<>());
      }
    }
  }

  int brokenCount() {
    return toReplace.values().stream().mapToInt(Set::size).sum();
  }

  void tick(List<ReplicaId> members) {
    toReplace.keySet().removeIf(segment -> !archive.holds(segment));
    incomplete.retainAll(toReplace.keySet());
    boolean hasPeers = !members.equals(List.of(context.self()));
    if (repair != null) {
      repair.tick();
    } else if (hasPeers && !toReplace.isEmpty() && context.nanos() >= repairAt) {
      repair(peersAmong(members));
    }
    if (hasPeers && space.get().isFull() && context.nanos() >= askAt) {
      requestSegmentList(peersAmong(members));
    }
    if (context.nanos() >= scrubAt) {
      scrub();
    }
  }

  private List<ReplicaId> peersAmong(List<ReplicaId> members) {
    return members.stream().filter(member -> !member.equals(context.self())).toList();
  }

  private void repair(List<ReplicaId> peers) {
    // Choose at random, so that a file that no peer has does not block the rest.
    Segment segment =
        List.copyOf(toReplace.keySet()).get(context.host().random().nextInt(toReplace.size()));
    Set<Segment.Part> damaged = Set.copyOf(toReplace.get(segment));
    ReplicaId source = peers.get(attempts % peers.size());
    repair =
        new SegmentRepair(
            context,
            archive,
            source,
            segment,
            damaged,
            space,
            ok -> onRepairEnded(segment, damaged, ok));
  }

  private void onRepairEnded(Segment segment, Set<Segment.Part> damaged, boolean replaced) {
    repair = null;
    if (!replaced) {
      attempts++;
      repairAt = context.nanos() + RETRY_NANOS;
      return;
    }
    toReplace.remove(segment, damaged); // Unless more damage has been found meanwhile.
    context.counters().hit(damaged.isEmpty() ? "log.compacted_by_peer" : "log.file_repaired");
    if (!damaged.isEmpty()) {
      LOG.info("log {}: repaired segment {}", context.log(), segment.number());
    }
  }

  private void scrub() {
    if (unscrubbed.isEmpty() && !beginSegment()) {
      return;
    }
    Segment.Part part = unscrubbed.element();
    long from = scrubbedBytes;
    CRC32C sum = scrubSum;
    scrubAt = Long.MAX_VALUE;
    archive
        .folder()
        .read(
            files -> part.digest(files, part.name(), from, sum),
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
              scrubAt =
                  context.nanos() + bytes * Clock.SECOND / context.settings().scrubBytesPerSecond();
            });
  }

  /** Selects the next segment to scrub. Returns false at the end of a pass. */
  private boolean beginSegment() {
    endOfPass = nextToScrub == 0 ? archive.durable().nextSegment() : endOfPass;
    List<Segment> rest = Segment.overlapping(archive.durable().segments(), nextToScrub, endOfPass);
    if (rest.isEmpty()) {
      scrubAt = context.nanos() + (nextToScrub == 0 ? Clock.SECOND : PASS_INTERVAL_NANOS);
      nextToScrub = 0;
      return false;
    }
    Segment.covering(rest, rest.getFirst().number()).forEach(it -> unscrubbed.addAll(it.parts()));
    nextToScrub = rest.getFirst().end();
    return true;
  }

  void receive(ReplicaId from, LogMessage.Fetched answer) {
    if (repair != null) {
      repair.receive(from, answer);
    }
    if (answer instanceof LogMessage.Segments list && list.from() == 0 && context.nanos() < askAt) {
      shrinkTo(list);
    }
  }

  void stop() {
    if (repair != null) {
      repair.cancel();
    }
  }
}
