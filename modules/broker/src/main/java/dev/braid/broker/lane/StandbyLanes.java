package dev.braid.broker.lane;

import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.LogState;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * Applies a mirror's writes to a standby. Each lane of the source counts as a named producer, whose
 * numbers are its offsets. So its {@link Watermarks} follow the standby's own splits and merges,
 * and each message is saved once, whichever copiers send it. {@code mirror.pml} is the model.
 *
 * <p>A partitioned copy is written in the same way, but see {@link PartitionLanes}.
 */
public final class StandbyLanes {
  /** What became of a command: it stops at the first write that fails. */
  public enum Outcome {
    DONE,
    /** A lane is sealed or frozen, or awaits its parents' watermarks. */
    NOT_WRITABLE,
    /** The messages before a copy are missing. */
    GAP,
    /** The source has gone back, and used offsets again. */
    OTHER_HISTORY,
    NO_SUCH_STANDBY,
    /** A record's partition is in another log. */
    MISPLACED;

    @SuppressWarnings("EnumOrdinal") // It never leaves the process.
    long code() {
      return ordinal();
    }
  }

  /** Marks a mirror's rows. They count for their topic's owner, apart from its producers'. */
  static final int OWNER = 0;

  private static final int MAX_SLICES = 1_024;

  private final Lanes lanes;
  private final int topic;
  private final WatermarkTable table;

  /** Null in a standby. */
  private final PartitionLanes partitions;

  private StandbyLanes(Lanes lanes, TopicInfo topic) {
    this.lanes = lanes;
    this.topic = topic.id();
    this.partitions = PartitionLanes.of(lanes, topic);
    this.table = lanes.namedProducers().table();
  }

  /** The standby or partitioned copy of that name, in the log's catalog. */
  public static Optional<TopicInfo> find(Lanes lanes, String name) {
    return lanes.catalog().topics().stream()
        .filter(it -> it.name().equals(name) && it.role().takesCopies())
        .findAny();
  }

  /** The records must be slices of the entry's frame. */
  static Outcome apply(Lanes lanes, Command.WriteStandby command, Entry entry, byte[] frame) {
    Optional<TopicInfo> topic = find(lanes, command.topic());
    if (topic.isEmpty()) {
      return Outcome.NO_SUCH_STANDBY;
    }
    StandbyLanes standby = new StandbyLanes(lanes, topic.get());
    for (StandbyWrite write : command.writes()) {
      switch (write) {
        case StandbyWrite.Copy copy -> {
          Outcome outcome = standby.copy(copy, entry, frame);
          if (outcome != Outcome.DONE) {
            return outcome;
          }
        }
        case StandbyWrite.Handled handled -> standby.raise(handled);
        case StandbyWrite.Followed followed -> standby.raise(followed);
        case StandbyWrite.Numbers it ->
            standby.table.merge(standby.topic, it.rows(), lanes.clock().uptimeMillis());
        case StandbyWrite.Retired retired -> standby.table.remove(standby.topic, retired.source());
      }
    }
    return Outcome.DONE;
  }

  /** Not if its parent's log had a later catalog, by which producers may have written. */
  private static boolean isStandby(Lanes lanes, Lane lane) {
    return lane.role().takesCopies() && lane.birth().knownVersion() <= lanes.catalog().version();
  }

  /** Null unless it is one of the standby's. */
  private Lane laneOf(long id) {
    Lane lane = lanes.get(id);
    return lane != null && lane.info().topic() == topic && isStandby(lanes, lane) ? lane : null;
  }

  private Outcome copy(StandbyWrite.Copy copy, Entry entry, byte[] frame) {
    Lane lane = laneOf(copy.lane());
    long start = copy.range().start();
    long end = copy.range().end();
    Watermarks known = table.get(topic, copy.source());
    if (!LaneSeals.isWritable(lane) || lanes.namedProducers().isAwaited(topic, OWNER, start, end)) {
      return Outcome.NOT_WRITABLE;
    } else if (copy.from() > 0 && (known == null || !known.covers(copy.from(), start, end))) {
      return Outcome.GAP;
    } else if (known != null && known.marks().stream().anyMatch(it -> contradicts(copy, it))) {
      return Outcome.OTHER_HISTORY;
    }
    boolean mayRepeat = known != null && known.highestIn(copy.range()) > copy.from();
    List<ByteSlice> fresh = mayRepeat ? withoutRepeats(copy, known, frame) : copy.records();
    if (partitions == null) {
      CopiedLanes.add(fresh, lanes, lane, entry, frame);
    } else if (!addToPartitions(fresh, entry, frame)) {
      return Outcome.MISPLACED;
    }
    table.merge(topic, copy.source(), rowOf(copy));
    if (partitions == null && entry.format() >= SpareNames.FORMAT) {
      SpareNames.infer(lanes, topic, copy.range(), fresh, frame);
    }
    return Outcome.DONE;
  }

  private List<ByteSlice> withoutRepeats(StandbyWrite.Copy copy, Watermarks known, byte[] frame) {
    List<ByteSlice> fresh = new ArrayList<>(copy.records().size());
    for (int i = 0; i < copy.records().size(); i++) {
      ByteSlice record = copy.records().get(i);
      long position = Records.position(frame, record.from(), record.length());
      if (known.covers(copy.offsets().get(i) + 1, position, position + 1)) {
        lanes.openSegment().onRefused(copy.lane(), record.length());
      } else {
        fresh.add(record);
      }
    }
    return fresh;
  }

  /** All of them, or none. */
  private boolean addToPartitions(List<ByteSlice> records, Entry entry, byte[] frame) {
    Lane[] targets = new Lane[records.size()];
    for (int i = 0; i < targets.length; i++) {
      targets[i] = partitions.laneOf(records.get(i));
      if (targets[i] == null) {
        return false;
      }
    }
    for (int i = 0; i < targets.length; i++) {
      CopiedLanes.add(records.get(i), lanes, targets[i], entry, frame);
    }
    return true;
  }

  /** Only a copy that reaches a mark can replace it, so no other history passes one unnoticed. */
  private static boolean contradicts(StandbyWrite.Copy copy, Watermarks.Mark mark) {
    boolean reaches = copy.from() <= mark.last() && mark.last() <= copy.to();
    int digest = reaches ? digestBefore(copy, mark.last()) : 0;
    return digest != 0 && mark.digest() != 0 && digest != mark.digest();
  }

  /** What a mark keeps of a history stamp; or 0. */
  private static int digestBefore(StandbyWrite.Copy copy, long offset) {
    return Long.hashCode(HistoryStamps.at(copy.history(), offset - 1));
  }

  private static Watermarks rowOf(StandbyWrite.Copy copy) {
    Range range = copy.range();
    var marks =
        List.of(
            new Watermarks.Mark(
                range.start(), range.end(), copy.to(), digestBefore(copy, copy.to())));
    return new Watermarks(OWNER, 0, 0, 0, range.start(), range.end(), 0, false, marks);
  }

  /** How much more heap a sound copy would leave taken, if it were applied now. */
  public static int growthBy(Lanes lanes, int topic, StandbyWrite.Copy copy) {
    Watermarks known = lanes.namedProducers().table().get(topic, copy.source());
    return known == null
        ? rowOf(copy).heapBytes()
        : Math.max(0, known.merge(rowOf(copy)).heapBytes() - known.heapBytes());
  }

  private void raise(StandbyWrite.Followed followed) {
    Lane lane = laneOf(followed.lane());
    if (lane != null) {
      lane.followed = Math.max(lane.followed, Math.min(followed.offset(), lane.end()));
      lane.followedUptimeMillis = lanes.clock().uptimeMillis();
    }
  }

  /** No worker has been sent anything, so the slices can be replaced with no recall. */
  private void raise(StandbyWrite.Handled handled) {
    Lane lane = laneOf(handled.lane());
    Cursor cursor = lane == null ? null : lane.cursor(handled.group());
    if (cursor == null) {
      return;
    }
    List<Slice> raised = new ArrayList<>();
    for (Slice old : cursor.slices()) {
      for (StandbyWrite.Reached reached : handled.slices()) {
        if (reached.range().overlaps(old.range())) {
          Range range = reached.range().intersect(old.range());
          long offset = Math.max(old.offset(), Math.min(reached.offset(), lane.end()));
          boolean joins = !raised.isEmpty() && raised.getLast().offset() == offset;
          long start = joins ? raised.removeLast().range().start() : range.start();
          raised.add(new Slice(0, new Range(start, range.end()), offset, 0));
        }
      }
    }
    if (raised.size() <= MAX_SLICES) {
      List<Long> grants = cursor.slices().stream().map(Slice::grant).toList();
      lanes.reslice(new Command.Reslice(lane.id(), handled.group(), grants, raised));
    }
  }

  /**
   * Without a mirror's rows, since another site's lanes have the same IDs. A standby's log passes
   * on only what a switch has brought, or its inferences would overrule those of the other logs.
   */
  public static byte[] ofNamedProducers(WatermarkTable.Page page, boolean isStandby) {
    return rewrite(
        page.rows(),
        it -> it.owner() != OWNER && !it.isLapse() && !(isStandby && it.areInferred()),
        Watermarks::abroad);
  }

  /** What a standby in this format keeps of another site's names. Its leader proposes that. */
  public static StandbyWrite keptIn(int format, StandbyWrite write) {
    if (write instanceof StandbyWrite.Numbers(long lane, byte[] rows)) {
      return new StandbyWrite.Numbers(
          lane,
          format >= SpareNames.FORMAT
              ? rewrite(rows, _ -> true, it -> it.abroad().asLasting())
              : rewrite(rows, it -> !it.isLasting(), Watermarks::abroad));
    }
    return write;
  }

  private static byte[] rewrite(
      byte[] rows, Predicate<Watermarks> isKept, UnaryOperator<Watermarks> change) {
    ByteWriter out = new ByteWriter();
    for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
      long producer = in.int64();
      Watermarks row = Watermarks.read(in, 0);
      if (isKept.test(row)) {
        change.apply(row).write(out.int64(producer), Range.ALL, 0);
      }
    }
    return out.finish();
  }

  /**
   * Of any topic. A group is reported no earlier than its start, since it skips all before that.
   */
  public static LogState stateOf(Lanes lanes, int topic, ToLongBiFunction<Lane, Cursor> starts) {
    List<LogState.Copied> copied = new ArrayList<>();
    if (lanes.catalog().takesCopies(topic)) {
      for (var source : lanes.namedProducers().table().of(topic).entrySet()) {
        for (Watermarks.Mark it : source.getValue().marks()) {
          if (source.getValue().owner() == OWNER) {
            copied.add(
                new LogState.Copied(source.getKey(), new Range(it.start(), it.end()), it.last()));
          }
        }
      }
    }
    return new LogState(
        lanes.all().stream()
            .filter(it -> it.info().topic() == topic)
            .map(it -> stateOf(lanes, it, starts))
            .toList(),
        copied);
  }

  private static LaneState stateOf(Lanes lanes, Lane lane, ToLongBiFunction<Lane, Cursor> starts) {
    return new LaneState(
        lane.id(),
        lane.info().range(),
        lane.index().start(),
        lane.end(),
        isStandby(lanes, lane),
        lane.followed,
        lane.cursors().stream()
            .map(it -> stateOf(lanes, lane, it, starts.applyAsLong(lane, it)))
            .toList());
  }

  /** A message whose outputs are still queued must be handled again at the other site. */
  private static LaneState.OfGroup stateOf(Lanes lanes, Lane lane, Cursor cursor, long start) {
    Parking parking = cursor.parking();
    int group = lanes.catalog().group(cursor.group()).orElseThrow().firstId();
    ToLongFunction<Slice> reached =
        slice ->
            lanes
                .outputs()
                .of(lane.id(), group, slice.range())
                .mapToLong(OutputQueues.Parcel::offset)
                .reduce(slice.offset(), Math::min);
    return new LaneState.OfGroup(
        cursor.group(),
        cursor.slices().stream()
            .map(
                it ->
                    new StandbyWrite.Reached(it.range(), Math.max(start, reached.applyAsLong(it))))
            .toList(),
        parking.subKeys().stream()
            .filter(_ -> !parking.inherited())
            .map(it -> it.subKey().position())
            .toList(),
        parking.inherited());
  }
}
