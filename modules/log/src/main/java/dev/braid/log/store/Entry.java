package dev.braid.log.store;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A small handle on one entry of the log, whose bytes may be in memory or only on disk.
 *
 * <pre>
 * checksum:4  length:4  log:4  index:8  term:4  uncommitted:4  secret:8  kind:1  flags:1
 * (node:4  unsynced:4) x 3  body
 * </pre>
 *
 * <p>The lowest bit of the flags says whether it closes its segment. The others are the {@link
 * Format} of its kind and body, or 0 for format 2.
 */
public final class Entry {
  private static final int LOG_AT = 8;
  static final int SECRET_AT = 28;
  private static final int SLOTS_AT = 38;
  public static final int HEADER_BYTES = SLOTS_AT + Commit.SLOTS_BYTES;

  /** No larger entry is written: with those beside it, it must fit in a frame to a follower. */
  static final int MAX_BYTES = 16 << 20;

  public static final int MAX_BODY_BYTES = MAX_BYTES - HEADER_BYTES;

  static final long NO_SECRET = 0;

  public enum Kind {
    /** Its body is the state machine's. */
    DATA,
    /** It has no body: a new leader's first entry, or one that only closes a segment. */
    TERM,
    /** Its body is a {@link MemberChange}. */
    MEMBERS
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  private final Point point;
  private final long commitIndex;
  private final long secret;
  private final Kind kind;
  private final boolean closes;
  private final int format;
  private final int length;
  private final MemberChange change;

  int segment;
  int at;
  byte[] frame;

  /** Its checksum must be known to be sound. */
  private Entry(int log, byte[] frame) {
    ByteReader in = new ByteReader(frame);
    in.skip(4);
    length = in.int32();
    int owner = in.int32();
    long index = in.int64();
    point = new Point(in.int32(), index);
    commitIndex = index - in.int32();
    secret = Math.min(in.int64(), NO_SECRET); // An earlier version had the time of day here.
    int kindNumber = in.int8();
    int flags = in.int8();
    closes = (flags & 1) != 0;
    format = flags >> 1 == 0 ? Format.OLDEST : flags >> 1;
    in.skip(Commit.SLOTS_BYTES);
    if (length != frame.length || owner != log || commitIndex >= index) {
      throw notOf(log);
    }
    if (!Format.isKnown(format) || kindNumber >= KINDS.size()) {
      throw unreadable(frame, "no kind of entry is numbered " + kindNumber);
    }
    kind = KINDS.get(kindNumber);
    try {
      change = kind == Kind.MEMBERS ? MemberChange.CODEC.in(format).readToEnd(in) : null;
    } catch (MalformedException unknown) {
      throw unreadable(frame, unknown.getMessage());
    }
    this.frame = frame;
  }

  /** The refusal of this entry, whose checksum is sound. */
  public OtherFormatException unreadable(byte[] bytes, String detail) {
    int log = new ByteReader(bytes, LOG_AT, Integer.BYTES).int32();
    return new OtherFormatException("entry " + index() + " of log " + log, format, detail);
  }

  /**
   * Throws {@link MalformedException} unless the frame is whole, and of this log; and {@link
   * OtherFormatException} if it is, and is not understood.
   */
  public static Entry parse(int log, byte[] frame) {
    if (!Checksum.isStamped(frame, 0, frame.length)) {
      throw notOf(log);
    }
    return new Entry(log, frame);
  }

  private static MalformedException notOf(int log) {
    return new MalformedException("not a frame of log " + log);
  }

  static Entry create(
      int log,
      Point point,
      Commit commit,
      long secret,
      Kind kind,
      boolean closes,
      int format,
      ByteWriter body) {
    check(body.size() <= MAX_BODY_BYTES, "an entry can be replicated", body.size(), MAX_BODY_BYTES);
    ByteWriter out = new ByteWriter(HEADER_BYTES);
    out.int32(0)
        .int32(HEADER_BYTES + body.size())
        .int32(log)
        .int64(point.index())
        .int32(point.term());
    out.int32((int) (point.index() - commit.index()))
        .int64(secret)
        .int8(KINDS.indexOf(kind))
        .int8(format << 1 | (closes ? 1 : 0));
    commit.writeSlots(out, point.index());
    return new Entry(log, Checksum.stamp(body.finishBehind(out.finish())));
  }

  /** Reads this entry's frame back, off the loop. Empty if something else is there. */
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

  /** A write to a file that was deleted or cut short leaves zeros before it. Off the loop. */
  boolean isMissingFrom(Files files) {
    String file = Segment.logFile(segment);
    byte[] header = new byte[HEADER_BYTES];
    return files.size(file) < at + length
        || (files.read(file, at, header, 0, HEADER_BYTES)
            && Arrays.equals(header, new byte[HEADER_BYTES]));
  }

  public Point point() {
    return point;
  }

  public long index() {
    return point.index();
  }

  /** What its leader had committed when it wrote this. */
  public long commitIndex() {
    return commitIndex;
  }

  /** How far its leader knew that a node had synced. Only while it has its frame. */
  long syncedOn(int node) {
    return Commit.readSynced(new ByteReader(frame, SLOTS_AT, Commit.SLOTS_BYTES), index(), node);
  }

  /**
   * A random negative number that each entry takes from the one before, and that no client sees. It
   * tells an entry from a message that looks like one.
   */
  long secret() {
    return secret;
  }

  /** The {@link Format} of its body. */
  public int format() {
    return format;
  }

  public Kind kind() {
    return kind;
  }

  /** Whether it is the last of its segment. The leader decides, so all replicas agree. */
  public boolean closes() {
    return closes;
  }

  public int length() {
    return length;
  }

  public MemberChange change() {
    return change;
  }

  public Members members() {
    return new Members(index(), change.voters(), change.learners());
  }

  public int segment() {
    return segment;
  }

  /** Where its frame starts in its segment. */
  public int at() {
    return at;
  }

  /** Null once it has left the cache. */
  public byte[] frame() {
    return frame;
  }
}
