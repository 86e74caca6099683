package dev.braid.migration;

import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What 6f46935 stored, where that differs from {@link Format2}. */
final class Old {
  record Saved(int node, Directory directory) {}

  record Checkpoint(
      Point point, int nextSegment, Members members, List<ClosedSegment> segments, byte[] state) {}

  record ClosedSegment(
      int number, long logBytes, int logChecksum, long indexBytes, int indexChecksum) {}

  record Topic(
      int id,
      String name,
      int startingLanes,
      long retentionMillis,
      long retentionBytes,
      boolean splitting,
      long createdMillis) {}

  record Group(int id, int topic, String name, long startMillis, boolean strict) {}

  record Log(int id, List<ReplicaId> wanted, List<ReplicaId> voters, int leader, int term) {}

  /** The controller's state. */
  record Directory(
      Change.Founded founding,
      long catalogVersion,
      int lastId,
      long lastLaneNumber,
      List<Change.LogLed> reports,
      List<Change.LeasesEnded> departures,
      long clusterId,
      long version,
      List<NodeStatus> nodes,
      List<Log> logs,
      List<Topic> topics,
      List<Group> groups,
      List<LaneInfo> lanes,
      List<Seal> seals) {}

  record Changes(List<Change> list) {}

  sealed interface Change {
    @Tag(1)
    record Founded(long clusterId, int replicas, int nodes) implements Change {}

    @Tag(2)
    record NodeChanged(NodeStatus node) implements Change {}

    @Tag(3)
    record NodeRemoved(int node) implements Change {}

    @Tag(4)
    record LogPlaced(int log, List<ReplicaId> wanted) implements Change {}

    @Tag(5)
    record LogLed(int log, int leader, int term, long since, List<ReplicaId> voters)
        implements Change {}

    @Tag(6)
    record TopicChanged(Topic topic, List<LaneInfo> lanes) implements Change {}

    @Tag(7)
    record TopicDeleted(int topic) implements Change {}

    @Tag(8)
    record GroupCreated(Group group) implements Change {}

    @Tag(9)
    record GroupDeleted(int group) implements Change {}

    @Tag(10)
    record LanesSealed(Seal seal) implements Change {}

    @Tag(11)
    record LaneRetired(long lane) implements Change {}

    @Tag(12)
    record LeasesEnded(int topic, String group, long version) implements Change {}
  }

  /** The state of any other log. */
  record Lanes(
      long timeMillis,
      long forgottenBeforeMillis,
      long lastNumber,
      long lastStartingNumber,
      long lastGrant,
      Command.Adopt catalog,
      List<Lane> lanes,
      List<Reservation> reservations,
      List<Command.Open> openings) {}

  record Lane(
      LaneInfo info,
      Birth birth,
      Optional<Seal> seal,
      long end,
      List<ClosedRun> runs,
      List<OldCursor> cursors,
      byte[] sequences) {}

  record Birth(Optional<Seal.Kind> cause, long timeMillis, int knownId) {}

  record ClosedRun(
      int segment,
      long firstOffset,
      int count,
      long indexAt,
      long firstMillis,
      long lastMillis,
      long bytes) {}

  record Slice(long grant, Range range, long offset, long worker) {}

  record Claim(int log, int term, long attempt) {}

  record Reservation(long id, int count, Claim claim) {}

  record Child(LaneInfo lane, List<Reader> readers) {}

  record Reader(int group, long worker) {}

  sealed interface Command {
    @Tag(1)
    record Adopt(
        long version, int lastId, List<Integer> topics, List<Group> groups, List<LaneInfo> starting)
        implements Command {}

    @Tag(2)
    record Reserve(Claim claim, int count) implements Command {}

    @Tag(3)
    record Open(
        long reservation, Seal.Kind kind, List<Child> children, long timeMillis, int knownId)
        implements Command {}

    @Tag(4)
    record SealLanes(
        Seal.Kind kind,
        List<Long> parents,
        List<Child> children,
        List<Long> reservations,
        String reason)
        implements Command {}

    @Tag(5)
    record Opened(long reservation) implements Command {}

    @Tag(6)
    record Release(long lane, int group) implements Command {}

    @Tag(7)
    record Advance(long lane, int group, long grant, long offset) implements Command {}

    @Tag(8)
    record Reslice(long lane, int group, List<Long> grants, List<Slice> slices)
        implements Command {}

    @Tag(9)
    record Trim(long lane, long offset) implements Command {}

    @Tag(10)
    record Retire(long lane) implements Command {}

    @Tag(11)
    record Forget(long beforeMillis) implements Command {}
  }

  private Old() {}

  /** The glossary's records that are used here were then as they are in format 2. */
  static <T> Codec<T> codecOf(Class<T> type) {
    return Codec.of(type).in(Format2.NUMBER);
  }

  /** Of a small file. Empty if it is missing, damaged, or of another release. */
  static <T> Optional<T> read(Path file, Codec<T> codec) throws IOException {
    byte[] bytes = Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
    try {
      ByteReader in = new ByteReader(bytes);
      in.skip(Integer.BYTES);
      boolean sound = Checksum.isStamped(bytes, 0, bytes.length) && in.int8() == Format2.NUMBER;
      return sound ? Optional.of(codec.readToEnd(in)) : Optional.empty();
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }
}
