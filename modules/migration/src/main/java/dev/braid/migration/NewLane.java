package dev.braid.migration;

import dev.braid.broker.lane.IndexFile;
import dev.braid.broker.lane.Run;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Builds one lane's new index, run by run: the tree that the node's {@code LaneIndex} describes.
 */
final class NewLane {
  final OldLane old;

  /** The time of day that counts as uptime 0. So each message keeps its age. */
  private final long originMillis;

  private final List<Run.Summary> roots = new ArrayList<>();
  private Optional<Run.Summary> oldest = Optional.empty();
  private int copiedRuns;
  private long totalBytes;

  NewLane(OldLane old, long originMillis) {
    this.old = old;
    this.originMillis = originMillis;
  }

  boolean isNextIn(int segment) {
    return copiedRuns < old.runs.size() && old.runs.get(copiedRuns).segment == segment;
  }

  /** Copies its next run's records from an old segment's files to the end of a new log file. */
  IndexFile.Content copyRun(byte[] oldLog, byte[] oldIndex, ByteWriter newLog) {
    OldRun run = old.runs.get(copiedRuns++);
    List<OldRun.Item> items = run.items(oldIndex);
    int start = newLog.size();
    List<byte[]> blocks = new ArrayList<>();
    for (int from = 0; from < items.size(); from += Run.BLOCK_ITEMS) {
      ByteWriter block = new ByteWriter().int32(0);
      for (OldRun.Item it : items.subList(from, Math.min(items.size(), from + Run.BLOCK_ITEMS))) {
        block.int64(Records.position(oldLog, it.at(), it.length()));
        block.int32(newLog.size()).int32(it.length());
        block.int32((int) Math.min(Integer.MAX_VALUE, it.timeMillis() - run.firstMillis()));
        block.int32(Records.checksum(oldLog, it.at()));
        newLog.raw(oldLog, it.at(), it.length());
      }
      blocks.add(block.finish());
    }
    var summary =
        new Run.Summary(
            run.segment,
            run.firstOffset,
            items.size(),
            run.firstMillis(),
            run.lastMillis(),
            run.firstMillis() - originMillis,
            run.lastMillis() - originMillis,
            totalBytes,
            newLog.size() - start);
    return new IndexFile.Content(old.info.id(), link(summary), blocks);
  }

  private IndexFile.Node link(Run.Summary run) {
    int adopted = Integer.numberOfTrailingZeros(copiedRuns);
    List<Run.Summary> children = roots.subList(roots.size() - adopted, roots.size());
    var node = new IndexFile.Node(run, List.copyOf(children));
    children.clear();
    roots.add(run);
    oldest = oldest.or(() -> Optional.of(run));
    totalBytes += run.bytes();
    return node;
  }

  /** Once every run has been copied. */
  Format2.Lane image(OldLanes log) {
    return new Format2.Lane(
        old.info,
        new Format2.Birth(old.birth, 0),
        old.seal.map(it -> it.timeMillis() - originMillis).orElse(0L),
        0,
        new Format2.Index(old.end, totalBytes, copiedRuns, roots, oldest),
        old.cursors.values().stream().map(it -> convert(it, log)).toList());
  }

  /**
   * 6f46935 skipped what was older than a group's start as it delivered. Now the cursor says so.
   */
  private static Format2.Cursor convert(OldCursor cursor, OldLanes log) {
    Old.Group group =
        log.catalog.groups().stream()
            .filter(it -> it.id() == cursor.group())
            .findAny()
            .orElseThrow();
    return new Format2.Cursor(
        cursor.group(),
        cursor.released(),
        Math.clamp(group.startMillis(), GroupSettings.BEGINNING, log.timeMillis + 1),
        cursor.slices().stream()
            .map(it -> new Old.Slice(it.grant(), it.range(), it.offset(), 0))
            .toList(),
        Format2.NONE,
        false);
  }
}
