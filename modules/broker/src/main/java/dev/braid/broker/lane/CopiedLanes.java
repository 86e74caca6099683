package dev.braid.broker.lane;

import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The lanes into which a log copies the messages of its other history. Each replica of that history
 * may send them, and again after a restart, so the log remembers how far it has got.
 */
final class CopiedLanes {
  /** The lane has the source's messages below that offset, or has ancestors that do. */
  record Progress(Command.Source source, long lane, long next) {}

  record LastCopy(long lane, long millis) {}

  /** What may end a checkpoint. */
  sealed interface Ending {}

  @Tag(1)
  @Since(TIMES_FORMAT)
  record Times(List<LastCopy> lanes) implements Ending {}

  private static final int TIMES_FORMAT = 5;
  private static final Codec<Ending> ENDING = Codec.of(Ending.class);

  private final Lanes lanes;
  private final Map<Command.Source, Progress> copies = new LinkedHashMap<>();

  CopiedLanes(Lanes lanes, List<Progress> image, ByteReader rest, int format) {
    this.lanes = lanes;
    image.forEach(it -> copies.put(it.source, it));
    if (format >= TIMES_FORMAT
        && rest.remaining() > 0
        && ENDING.in(format).read(rest) instanceof Times times) {
      times.lanes.forEach(it -> lanes.get(it.lane).copiedMillis = it.millis);
    }
  }

  /** They end a checkpoint, and are left out if no lane has a copy. */
  void writeTimes(ByteWriter out, int format) {
    List<LastCopy> times =
        lanes.all().stream()
            .filter(it -> it.copiedMillis > 0)
            .map(it -> new LastCopy(it.id(), it.copiedMillis))
            .toList();
    if (format >= TIMES_FORMAT && !times.isEmpty()) {
      ENDING.in(format).write(out, new Times(times));
    }
  }

  /** It forgets those that have been retired. Every replica does so at the same entry. */
  List<Progress> image() {
    copies.values().removeIf(it -> lanes.get(it.lane) == null);
    return List.copyOf(copies.values());
  }

  /** The records must be slices of the entry's frame. */
  long apply(Command.Copy copy, Entry entry, byte[] frame) {
    Command.Source source = copy.source();
    Progress before = copies.getOrDefault(source, new Progress(source, 0, source.offset()));
    long end = copy.offset() + copy.records().size();
    if (isUnwanted(source.lane().topic())) {
      return Long.MAX_VALUE;
    } else if (before.next < copy.offset() || before.next >= end) {
      return before.next;
    }
    Lane lane =
        lanes.find(before.lane).filter(LaneSeals::isWritable).orElseGet(() -> open(source.lane()));
    Stream<ByteSlice> news = copy.records().stream().skip(before.next - copy.offset());
    add(news.filter(it -> it.length() > 0).toList(), lanes, lane, entry, frame);
    copies.put(source, new Progress(source, lane.id(), end));
    return end;
  }

  void apply(Command.CopyWatermarks copy) {
    if (!isUnwanted(copy.topic())) {
      lanes.namedProducers().onCopying(copy.topic(), lanes.clock().uptimeMillis());
      lanes.namedProducers().table().merge(copy.topic(), copy.rows(), lanes.clock().uptimeMillis());
    }
  }

  /**
   * Dates every lane of a standby or a restore when that topic changes, as it does last when it
   * begins to take writes. Until then its source may have saved what no lane here ever got.
   */
  void adopt(Catalog before, Catalog after, int format) {
    for (TopicInfo topic : before.topics()) {
      boolean isCopy = topic.role() == TopicRole.STANDBY || topic.isBeingRestored();
      if (isCopy && format >= TIMES_FORMAT && !after.topics().contains(topic)) {
        lanes.all().stream()
            .filter(it -> it.info().topic() == topic.id())
            .forEach(it -> date(it, lanes));
      }
    }
  }

  /**
   * Dates every lane as the log leaves format 4, which had no stamps. Any of them may have been
   * part of a standby or a restore until then, and that format kept no trace of it.
   */
  void beginHistory(Command.BeginHistory begin, int format) {
    begin.undated().forEach(id -> lanes.find(id).ifPresent(it -> date(it, lanes)));
    if (format >= Lane.DATED_FORMAT && lanes.historyStamp == HistoryStamp.UNKNOWN) {
      lanes.all().forEach(it -> date(it, lanes));
    }
  }

  private static void date(Lane lane, Lanes lanes) {
    lane.copiedMillis = Math.max(lane.copiedMillis, Era.timeOfDay(lanes.clock().timeMillis()));
  }

  /** Saves records that no producer's sequence has to admit. */
  static void add(List<ByteSlice> records, Lanes lanes, Lane lane, Entry entry, byte[] frame) {
    for (ByteSlice record : records) {
      add(record, lanes, lane, entry, frame);
    }
  }

  static void add(ByteSlice record, Lanes lanes, Lane lane, Entry entry, byte[] frame) {
    if (entry.format() >= TIMES_FORMAT) {
      date(lane, lanes);
    }
    long position = Records.position(frame, record.from(), record.length());
    lane.add(
        entry, frame, record.from(), record.length(), position, lanes.clock(), lanes.historyStamp);
    lanes.openSegment().onSaved(lanes.clock());
    lanes.onCopied.accept(record.length());
  }

  /** A partition's offsets are for good, so it takes nothing from another history. */
  private boolean isUnwanted(int topic) {
    return lanes.isDeleted(topic)
        || lanes.catalog().topic(topic).flatMap(TopicInfo::partitioning).isPresent();
  }

  /** It follows the earlier copies of its positions, so that those keep their order. */
  private Lane open(LaneInfo source) {
    List<LaneInfo> parents =
        copies.values().stream()
            .flatMap(it -> lanes.find(it.lane).stream())
            .map(Lane::info)
            .filter(it -> it.topic() == source.topic() && it.range().overlaps(source.range()))
            .toList();
    var info =
        new LaneInfo(
            lanes.ids().next(),
            source.topic(),
            source.range(),
            parents.stream().mapToInt(it -> it.epoch() + 1).max().orElse(0),
            parents.stream().map(LaneInfo::id).toList(),
            new LaneInfo.Origin(source.origin().root(), lanes.log(), 0, 0));
    lanes.openLane(new Command.Child(info, List.of()), Lane.Birth.afterRollback(lanes));
    return lanes.get(info.id());
  }
}
