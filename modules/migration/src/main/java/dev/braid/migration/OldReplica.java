package dev.braid.migration;

import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.Segment;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.BigEndian;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.ReplicaId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/** One replica's folder of 6f46935: a checkpoint, and the unbroken run of entries after it. */
final class OldReplica {
  private static final int LENGTH_AT = 4;
  private static final int TIME_AT = 28;

  /** An entry for the state machine. Its body is a slice of its segment's whole file. */
  record Data(int segment, long timeMillis, ByteSlice body) {}

  final int log;
  final ReplicaId id;
  final Path folder;
  final Old.Checkpoint checkpoint;
  Point last;
  Members members;

  /** The last that has an entry. */
  int lastSegment;

  /** If not, bytes follow its last entry, and may have been committed ones. */
  boolean isWhole;

  OldReplica(int log, ReplicaId id, Path folder, Old.Checkpoint checkpoint) throws IOException {
    this.log = log;
    this.id = id;
    this.folder = folder;
    this.checkpoint = checkpoint;
    replay(_ -> {});
  }

  void replay(Consumer<Data> machine) throws IOException {
    last = checkpoint.point();
    members = checkpoint.members();
    lastSegment = checkpoint.nextSegment() - 1;
    isWhole = true;
    for (int segment = checkpoint.nextSegment();
        isWhole && Files.exists(logFile(segment));
        segment++) {
      try {
        replaySegment(segment, machine);
      } catch (MalformedException damaged) {
        isWhole = false;
      }
    }
  }

  private void replaySegment(int segment, Consumer<Data> machine) throws IOException {
    byte[] file = Files.readAllBytes(logFile(segment));
    for (ByteReader in = new ByteReader(file); in.remaining() > 0; ) {
      int length =
          in.remaining() < Entry.HEADER_BYTES ? -1 : BigEndian.int32(file, in.at() + LENGTH_AT);
      int at = in.skip(length);
      Entry entry = Entry.parse(log, Arrays.copyOfRange(file, at, at + length));
      if (entry.index() != last.index() + 1 || entry.point().term() < last.term()) {
        throw new MalformedException("an entry is out of place");
      }
      last = entry.point();
      lastSegment = segment;
      members = entry.kind() == Entry.Kind.MEMBERS ? entry.members() : members;
      if (entry.kind() == Entry.Kind.DATA) {
        var body = new ByteSlice(file, at + Entry.HEADER_BYTES, length - Entry.HEADER_BYTES);
        apply(new Data(segment, BigEndian.int64(file, at + TIME_AT), body), machine);
      }
    }
  }

  /** Its checksum is sound, so if it cannot be read, that is not the end of the log. */
  private void apply(Data entry, Consumer<Data> machine) {
    try {
      machine.accept(entry);
    } catch (MalformedException e) {
      throw new IllegalStateException(
          logFile(entry.segment) + " has an entry that release 0.0.1 did not write", e);
    }
  }

  Path logFile(int segment) {
    return folder.resolve(Segment.logFile(segment));
  }
}
