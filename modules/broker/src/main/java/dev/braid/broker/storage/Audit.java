package dev.braid.broker.storage;

import dev.braid.broker.lane.Lanes;
import dev.braid.log.Marks;
import dev.braid.log.Segment;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a replica's holes: retained runs that no file of its own holds. It compares the bytes that
 * the lanes retain with those that the index files list, and reads more only if those differ.
 */
final class Audit {
  private static final Logger LOG = LoggerFactory.getLogger(Audit.class);

  /** After a restart, files may lack what a trim has dropped that is yet to be applied again. */
  private static final long PATIENCE_NANOS = 2 * Clock.SECOND;

  private static final long REST_NANOS = 10 * Clock.SECOND;

  private final Replica replica;
  private final Archive archive;
  private final Lanes lanes;
  private final Loop loop;
  private final Marks marks;
  private boolean balanced = true;
  private long searchAt;

  Audit(Replica replica, Lanes lanes, Loop loop, Marks marks) {
    this.replica = replica;
    this.archive = replica.archive();
    this.lanes = lanes;
    this.loop = loop;
    this.marks = marks;
  }

  /** The index files of all the closed segments list this many bytes that are retained. */
  void compare(long listedBytes, RetainedRuns ofPeer) {
    boolean wasBalanced = balanced;
    balanced = listedBytes == lanes.all().stream().mapToLong(it -> it.index().closedBytes()).sum();
    if (balanced) {
      archive.setHoles(Set.of());
    } else if (wasBalanced) {
      searchAt = loop.nanos() + PATIENCE_NANOS;
    } else if (loop.nanos() >= searchAt) {
      search(ofPeer);
    }
  }

  private void search(RetainedRuns ofPeer) {
    searchAt = Long.MAX_VALUE;
    Checkpoint searched = archive.latest();
    Inventory inventory = new Inventory(lanes, ofPeer, searched.nextSegment());
    replica.read(
        files -> inventory.holes(files, searched.segments(), (_, _) -> true),
        holes -> {
          searchAt = loop.nanos() + REST_NANOS;
          // A segment that was swapped meanwhile may have gone from under the search.
          holes.removeIf(it -> !isUnchanged(it, searched));
          if (!archive.isStopped() && !balanced) {
            holes.forEach(this::report);
            archive.setHoles(holes);
          }
        });
  }

  private boolean isUnchanged(int number, Checkpoint since) {
    return Segment.find(since.segments(), number)
        .equals(Segment.find(archive.latest().segments(), number));
  }

  private void report(int number) {
    if (!archive.holes().contains(number)) {
      Optional<Segment> segment = Segment.find(archive.latest().segments(), number);
      marks.hit(segment.isEmpty() ? "log.hole_found" : "log.run_not_found");
      LOG.error(
          "log {}: retained messages of segment {} are missing here, and will be fetched from a"
              + " peer",
          lanes.log(),
          number);
      // Its index may be another file's, with checksums that are sound in themselves.
      segment.ifPresent(it -> replica.reportDamage(number, it.indexFile()));
    }
  }
}
