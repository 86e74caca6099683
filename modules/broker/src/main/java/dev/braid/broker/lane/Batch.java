package dev.braid.broker.lane;

import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Request;

/**
 * The body of an entry: appends and commands, in order. Appends are written by hand, to keep them
 * small and so that the index can point at their records.
 *
 * <pre>
 * timeMillis uptimeMillis ( 0 lane sequence sequence-floor digest stamp-timeMillis record
 *                         | 254 lane floor after memoryMillis record
 *                         | command )*
 * </pre>
 */
public final class Batch {
  private static final byte APPEND = 0;
  private static final byte NUMBERED_APPEND = (byte) 254;

  /** What is logged of a named producer's {@link Numbering}. */
  record Numbered(long lane, long floor, long after, long memoryMillis) {}

  interface Visitor {
    /** Called before any other method. */
    void onClock(LogClock clock);

    void onAppend(
        long lane,
        long sequence,
        long floor,
        int digest,
        long stampMillis,
        int recordAt,
        int recordLength);

    void onNumbered(Numbered append, int recordAt, int recordLength);

    void onCommand(Command command);
  }

  private final ByteWriter out;
  private final long baseMillis;

  public Batch(LogClock clock) {
    this.out = new ByteWriter().varint(clock.timeMillis()).varint(clock.uptimeMillis());
    this.baseMillis = clock.timeMillis();
  }

  public void add(Request.Append append) {
    if (append.numbering().isPresent()) {
      Numbering numbering = append.numbering().get();
      out.int8(NUMBERED_APPEND).varint(append.lane()).varint(numbering.floor());
      out.varint(numbering.after()).varint(numbering.memoryMillis()).bytes(append.record());
      return;
    }
    out.int8(APPEND)
        .varint(append.lane())
        .varint(append.sequence())
        .varint(append.sequence() - append.floor())
        .int32(append.digest());
    out.varint(append.stampMillis() - baseMillis).bytes(append.record());
  }

  public void add(Command command) {
    Command.CODEC.write(out, command);
  }

  public int size() {
    return out.size();
  }

  public byte[] finish() {
    return out.finish();
  }

  static void read(byte[] frame, Visitor visitor) {
    ByteReader in = new ByteReader(frame);
    in.skip(Entry.HEADER_BYTES);
    long baseMillis = in.varint();
    visitor.onClock(new LogClock(baseMillis, in.varint()));
    while (in.remaining() > 0) {
      if (frame[in.at()] != APPEND) {
        readOther(frame, in, visitor);
        continue;
      }
      in.skip(1);
      long lane = in.varint();
      long sequence = in.varint();
      long floor = sequence - in.varint();
      int digest = in.int32();
      long stampMillis = baseMillis + in.varint();
      int length = in.length();
      visitor.onAppend(lane, sequence, floor, digest, stampMillis, in.skip(length), length);
    }
  }

  private static void readOther(byte[] frame, ByteReader in, Visitor visitor) {
    if (frame[in.at()] == NUMBERED_APPEND) {
      in.skip(1);
      Numbered append = new Numbered(in.varint(), in.varint(), in.varint(), in.varint());
      int length = in.length();
      visitor.onNumbered(append, in.skip(length), length);
    } else {
      visitor.onCommand(Command.CODEC.read(in));
    }
  }
}
