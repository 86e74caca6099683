package dev.braid.migration;

import dev.braid.log.Segment;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.ReplicaId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The replicas of one log. The one with the latest entry could win the next election, so it has all
 * that was committed, and the rest of what it has may be committed too.
 */
record OldLog(OldReplica latest, List<OldReplica> all) {
  static final String REMEDY =
      ". Give the folder of every node. If one is lost or damaged, start release 0.0.1, and stop"
          + " it once it is healthy";

  static OldLog of(int log, List<OldReplica> all) {
    OldReplica latest =
        all.stream()
            .max(
                Comparator.<OldReplica>comparingInt(it -> it.last.term())
                    .thenComparingLong(it -> it.last.index()))
            .orElseThrow(() -> new IllegalStateException("no folder has log " + log + REMEDY));
    List<ReplicaId> voters = latest.members.voters();
    if (2 * all.stream().filter(it -> it.isWhole && voters.contains(it.id)).count()
        <= voters.size()) {
      List<Integer> nodes = voters.stream().map(ReplicaId::node).sorted().toList();
      throw new IllegalStateException(
          "log " + log + " is not whole on most of nodes " + nodes + REMEDY);
    }
    return new OldLog(latest, all);
  }

  byte[] readLogFile(int segment) throws IOException {
    Optional<Old.ClosedSegment> closed = closed(segment);
    return closed.isPresent()
        ? readSound(Segment.logFile(segment), closed.get().logChecksum())
        : Files.readAllBytes(latest.logFile(segment));
  }

  /** Empty for a segment after the checkpoint. */
  byte[] readIndexFile(int segment) throws IOException {
    Optional<Old.ClosedSegment> closed = closed(segment);
    return closed.isPresent()
        ? readSound(Segment.indexFile(segment), closed.get().indexChecksum())
        : new byte[0];
  }

  private Optional<Old.ClosedSegment> closed(int segment) {
    return latest.checkpoint.segments().stream().filter(it -> it.number() == segment).findAny();
  }

  /** A closed segment is the same on every replica. */
  private byte[] readSound(String name, int checksum) throws IOException {
    for (OldReplica replica : all) {
      Path file = replica.folder.resolve(name);
      if (Files.exists(file)) {
        byte[] bytes = Files.readAllBytes(file);
        if (Checksum.of(bytes, 0, bytes.length) == checksum) {
          return bytes;
        }
      }
    }
    throw new IllegalStateException(
        "no replica of log " + latest.log + " has a sound copy of " + name);
  }
}
