package dev.braid.migration;

import dev.braid.broker.lane.IndexFile;
import dev.braid.log.Members;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.ReplicaId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes one log, alike for each of its voters: compacted segments and a checkpoint, with no entry.
 */
final class NewLog {
  private final OldLog old;
  private final Members members;
  private final NewFolders folders;
  private final List<Segment> segments = new ArrayList<>();

  NewLog(OldLog old, Members members, NewFolders folders) {
    this.members = members;
    this.old = old;
    this.folders = folders;
  }

  void writeController(Format2.Directory directory) throws IOException {
    finish(
        Old.codecOf(Format2.Controller.class)
            .encode(new Format2.Controller(directory, Format2.NONE)));
  }

  /**
   * Returns how many messages it has written. The log may have yet to hear that a topic is deleted.
   *
   * @param topics the controller's
   */
  long writeLanes(Map<Integer, Old.Topic> topics) throws IOException {
    OldLanes state = new OldLanes(old.latest());
    state.lanes.values().removeIf(lane -> !topics.containsKey(lane.info.topic()));
    long originMillis =
        state.lanes.values().stream()
            .mapToLong(it -> it.birth.timeMillis())
            .reduce(state.timeMillis, Math::min);
    List<NewLane> lanes =
        state.lanes.values().stream().map(it -> new NewLane(it, originMillis)).toList();
    List<OldRun> runs = lanes.stream().flatMap(it -> it.old.runs.stream()).toList();
    for (int segment : runs.stream().map(it -> it.segment).distinct().sorted().toList()) {
      writeSegment(segment, lanes);
    }
    Old.Command.Adopt adopted = state.catalog;
    var catalog =
        new Format2.Catalog(
            adopted.version(),
            adopted.lastId(),
            topics.values().stream()
                .filter(it -> adopted.topics().contains(it.id()))
                .map(Format2.Topic::of)
                .toList(),
            adopted.groups().stream()
                .filter(it -> topics.containsKey(it.topic()))
                .map(Format2.Group::of)
                .toList(),
            Format2.NONE);
    var image =
        new Format2.Lanes(
            state.timeMillis + 1, // Later than every message, so that no cursor skips a new one.
            state.timeMillis - originMillis,
            0,
            Format2.NONE,
            state.lastNumber,
            state.lastStartingNumber,
            state.lastGrant,
            catalog,
            lanes.stream().map(it -> it.image(state)).toList(),
            lanes.stream().flatMap(it -> it.old.seal.stream()).distinct().toList(),
            Format2.NONE,
            state.reservations.values().stream()
                .map(it -> new Format2.Reservation(it, Format2.NONE))
                .toList(),
            state.openings.values().stream().map(Format2.Open::of).toList());
    finish(Old.codecOf(Format2.Lanes.class).encode(image));
    return runs.stream().mapToLong(it -> it.endOffset() - it.firstOffset).sum();
  }

  private void writeSegment(int number, List<NewLane> lanes) throws IOException {
    byte[] oldLog = old.readLogFile(number);
    byte[] oldIndex = old.readIndexFile(number);
    ByteWriter records = new ByteWriter(oldLog.length);
    List<IndexFile.Content> runs = new ArrayList<>();
    for (NewLane lane : lanes) {
      if (lane.isNextIn(number)) {
        runs.add(lane.copyRun(oldLog, oldIndex, records));
      }
    }
    ByteWriter chunks = new ByteWriter();
    IndexFile.encode(number, runs).forEach(it -> chunks.raw(it, 0, it.length));
    byte[] log = records.finish();
    byte[] index = chunks.finish();
    var segment =
        new Segment(
            number,
            1,
            true,
            log.length,
            Checksum.of(log, 0, log.length),
            index.length,
            Checksum.of(index, 0, index.length));
    write(segment.logFile(), log);
    write(segment.indexFile(), index);
    segments.add(segment);
  }

  private void finish(byte[] state) throws IOException {
    OldReplica latest = old.latest();
    var checkpoint =
        new Format2.Checkpoint(latest.last, latest.lastSegment + 1, members, segments, state);
    write("checkpoint", Format2.smallFile(Format2.Checkpoint.class, checkpoint));
    write("term", Format2.smallFile(Integer.class, latest.last.term()));
  }

  private void write(String file, byte[] bytes) throws IOException {
    for (ReplicaId voter : members.voters()) {
      folders.write(
          voter.node(), Path.of("log-" + old.latest().log + "-" + voter.generation(), file), bytes);
    }
  }
}
