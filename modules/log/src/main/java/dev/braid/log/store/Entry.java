package dev.braid.log.store;

import static java.util.Objects.requireNonNull;

import dev.braid.log.EntryId;
import dev.braid.log.Members;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Files;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A small handle on one entry of the log, whose bytes may be in memory or only on disk.
 *
 * <pre>
 * checksum:4  length:4  log:4  index:8  term:4  uncommitted:4  timeMillis:8  kind:1  closes:1
 * (node:4  unsynced:4) x 3  body
 * </pre>
 */
public final class Entry {
  private static final int SLOTS_AT = 38;
  public static final int HEADER_BYTES = SLOTS_AT + Commit.SLOTS_BYTES;
  static final int MAX_BYTES = 16 << 20;

  public enum Kind {
    /** Its body is the state machine's. */
    DATA,
    /** A new leader's first entry. */
    TERM,
    /** Its body is a {@link MemberChange}. */
    MEMBERS
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  private final EntryId point;
  private final long commitIndex;
  private final long timeMillis;
  private final Kind kind;
  private final boolean closes;
  private final int length;
  private final @Nullable MemberChange change;

  int segment;
  int at;
  byte @Nullable [] frame;

  private Entry(int log, byte[] frame) {
    ByteReader in = new ByteReader(frame);
    in.skip(4);
    length = in.int32();
    int owner = in.int32();
    long index = in.int64();
    point = new EntryId(in.int32(), index);
    commitIndex = index - in.int32();
    timeMillis = in.int64();
    int kindNumber = in.int8();
    closes = in.int8() != 0;
    in.skip(Commit.SLOTS_BYTES);
    if (length != frame.length
        || owner != log
        || commitIndex >= index
        || kindNumber >= KINDS.size()
        || !Checksum.isStamped(frame, 0, length)) {
      throw new MalformedException("not a frame of log " + log);
    }
    kind = KINDS.get(kindNumber);
    change = kind == Kind.MEMBERS ? MemberChange.CODEC.read(in) : null;
    this.frame = frame;
  }

  /** Throws {@link MalformedException} unless the frame is whole, and of this log. */
  public static Entry parse(int log, byte[] frame) {
    return new Entry(log, frame);
  }

  static Entry create(
      int log,
      EntryId point,
      Commit commit,
      long timeMillis,
      Kind kind,
      boolean closes,
      byte[] body) {
    ByteWriter out = new ByteWriter(HEADER_BYTES + body.length);
    out.int32(0)
        .int32(HEADER_BYTES + body.length)
        .int32(log)
        .int64(point.index())
        .int32(point.term());
    out.int32((int) (point.index() - commit.index()))
        .int64(timeMillis)
        .int8(KINDS.indexOf(kind))
        .int8(closes ? 1 : 0);
    commit.writeSlots(out, point.index());
    return new Entry(log, Checksum.stamp(out.raw(body, 0, body.length).finish()));
  }

  /** Reads this entry's frame back, on an I/O thread. Empty if something else is there. */
  Optional<byte[]> read(int log, Files files) {
    byte[] bytes = new byte[length];
    try {
      boolean same =
          files.read(Segment.logFile(segment), at, bytes, 0, length)
              && parse(log, bytes).point.equals(point);
      return same ? Optional.of(bytes) : Optional.empty();
    } catch (MalformedException damaged) {
      return Optional.empty();
    }
  }

  public EntryId point() {
    return point;
  }

  public long index() {
    return point.index();
  }

  /** The leader's commit index when it wrote this entry. */
  public long commitIndex() {
    return commitIndex;
  }

  /**
   * The last index that the leader knew a node to have fsynced. Call only while the frame is in
   * memory.
   */
  long syncedOn(int node) {
    return Commit.readSynced(
        new ByteReader(requireNonNull(frame), SLOTS_AT, Commit.SLOTS_BYTES), index(), node);
  }

  /** The entry's timestamp, from the leader's wall clock. */
  public long timeMillis() {
    return timeMillis;
  }

  public Kind kind() {
    return kind;
  }

  /** Whether this entry is the last of its segment. The leader decides, so all replicas agree. */
  public boolean closes() {
    return closes;
  }

  public int length() {
    return length;
  }

  /** Null unless this is a {@link Kind#MEMBERS} entry. */
  public @Nullable MemberChange change() {
    return change;
  }

  public Members members() {
    return new Members(index(), requireNonNull(change).voters(), change.learners());
  }

  public int segment() {
    return segment;
  }

  /** The frame's byte offset in its segment. */
  public int at() {
    return at;
  }

  /** The entry's bytes, or null once they have left the cache. */
  public byte @Nullable [] frame() {
    return frame;
  }
}
