package dev.braid.migration;

import dev.braid.broker.lane.Run;
import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;
import java.util.Optional;

/**
 * What the migration writes: the layout of c79de7e. Every later release opens that, so these
 * records need not follow the node's.
 */
final class Format2 {
  static final int NUMBER = 2;

  /** That of a node's first disk. */
  static final long INCARNATION = 1L << 32;

  /** A list, or an optional value, that is always empty here. */
  static final List<Integer> NONE = List.of();

  record Saved(int node, long incarnation, List<Integer> promises, Directory directory) {}

  record Checkpoint(
      Point point, int nextSegment, Members members, List<Segment> segments, byte[] state) {}

  record Controller(Directory directory, List<Integer> receipts) {}

  record Directory(
      Old.Change.Founded founding,
      long catalogVersion,
      int lastId,
      long lastLaneNumber,
      long fenceVersion,
      List<Admission> admissions,
      List<Integer> departures,
      List<Integer> unconfirmed,
      long clusterId,
      long version,
      List<NodeStatus> nodes,
      List<LogInfo> logs,
      List<Topic> topics,
      List<Group> groups,
      List<LaneInfo> lanes,
      List<Seal> seals) {}

  record Admission(int node, long incarnation, long version) {}

  record Topic(
      int id,
      String name,
      int startingLanes,
      long retentionMillis,
      long retentionBytes,
      boolean splitting,
      long quotaBytes,
      long deduplicationBytes,
      long createdMillis) {
    static Topic of(Old.Topic it) {
      return new Topic(
          it.id(),
          it.name(),
          it.startingLanes(),
          it.retentionMillis(),
          it.retentionBytes(),
          it.splitting(),
          TopicSettings.DEFAULT.quotaBytes(),
          TopicSettings.DEFAULT.deduplicationBytes(),
          it.createdMillis());
    }
  }

  record Group(Old.Group old, List<Integer> deadLetters, RetentionHold hold) {
    static Group of(Old.Group it) {
      return new Group(it, NONE, RetentionHold.UNLIMITED);
    }
  }

  /** It remembers no producer: none outlives a change of protocol. */
  record Lanes(
      long timeMillis,
      long uptimeMillis,
      long forgottenBeforeMillis,
      List<Integer> windowSteps,
      long lastNumber,
      long lastStartingNumber,
      long lastGrant,
      Catalog catalog,
      List<Lane> lanes,
      List<Seal> seals,
      List<Integer> sequences,
      List<Reservation> reservations,
      List<Open> openings) {}

  record Catalog(
      long version, int lastId, List<Topic> topics, List<Group> groups, List<Integer> starting) {}

  record Lane(
      LaneInfo info,
      Birth birth,
      long sealedUptimeMillis,
      long lastStampMillis,
      Index index,
      List<Cursor> cursors) {}

  record Birth(Old.Birth old, long knownVersion) {}

  record Index(
      long end,
      long totalBytes,
      long closedRuns,
      List<Run.Summary> roots,
      Optional<Run.Summary> oldest) {}

  record Cursor(
      int group,
      boolean released,
      long sinceMillis,
      List<Old.Slice> slices,
      List<Integer> parked,
      boolean parkedInherited) {}

  record Reservation(Old.Reservation old, List<Integer> frozen) {}

  record Open(long reservation, List<Child> children, Birth birth, List<Integer> seal) {
    static Open of(Old.Command.Open it) {
      var birth = new Old.Birth(Optional.of(it.kind()), it.timeMillis(), it.knownId());
      List<Child> children =
          it.children().stream().map(child -> new Child(child.lane(), NONE)).toList();
      return new Open(it.reservation(), children, new Birth(birth, 0), NONE);
    }
  }

  record Child(LaneInfo lane, List<Integer> readers) {}

  private Format2() {}

  static <T> byte[] smallFile(Class<T> type, T value) {
    ByteWriter out = new ByteWriter().int32(0).int8(NUMBER);
    Old.codecOf(type).write(out, value);
    return Checksum.stamp(out.finish());
  }
}
