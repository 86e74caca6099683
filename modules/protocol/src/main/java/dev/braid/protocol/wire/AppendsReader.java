package dev.braid.protocol.wire;

import static dev.braid.protocol.wire.AppendsWriter.ALL_FLAGS;
import static dev.braid.protocol.wire.AppendsWriter.NEW_RUN;
import static dev.braid.protocol.wire.AppendsWriter.NEW_STAMP;
import static dev.braid.protocol.wire.AppendsWriter.NUMBERED;
import static dev.braid.protocol.wire.AppendsWriter.RESENT;
import static dev.braid.protocol.wire.AppendsWriter.TIMED;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;

/** Reads in place what {@link AppendsWriter} wrote, one append at a time. */
public final class AppendsReader {
  private static final long MAX_SEQUENCE = 1L << 62;

  private final byte[] bytes;
  private final ByteReader in;
  private final int topic;
  private final long confirmed;
  private int count;
  private int flags;
  private int flagsBefore;
  private long lane;
  private long sequence;
  private long floor;
  private int digest;
  private long stampMillis;
  private int round;
  private int delayMillis;
  private Numbering numbering;
  private long leftMillis;
  private int waitedMillis;
  private int recordAt;
  private int recordLength;

  AppendsReader(ByteSlice body, long confirmed) {
    this.confirmed = confirmed;
    this.bytes = body.bytes();
    this.in = body.reader();
    this.topic = in.varint32();
  }

  /** Moves to the next append, if there is one. Throws {@link MalformedException}. */
  public boolean next() {
    if (count > 0 && in.remaining() == 0) {
      return false;
    }
    flagsBefore = flags;
    flags = in.int8();
    if (++count > Request.Appends.MOST_APPENDS) {
      throw new MalformedException("more than " + (count - 1) + " appends in a frame");
    } else if (flags > ALL_FLAGS || (count == 1 && !has(NEW_RUN))) {
      throw new MalformedException("append " + count + " cannot have the flags " + flags);
    }
    if (has(NEW_RUN)) {
      lane = in.varint();
      sequence = in.varint();
      floor = sequence - in.varint();
      round = in.varint32();
      delayMillis = in.varint32();
    } else {
      sequence++;
    }
    stampMillis += has(NEW_STAMP) ? in.varint() : 0;
    numbering = has(NUMBERED) ? readNumbering() : null;
    if (has(TIMED)) {
      leftMillis = stampMillis + in.varint();
      waitedMillis = in.varint32();
    }
    digest = in.int32();
    recordLength = in.length();
    recordAt = in.skip(recordLength);
    if (recordLength < Records.PRODUCER_END) {
      throw new MalformedException("a record ends before its ID");
    }
    return true;
  }

  /**
   * Whether it is a plain append that differs from the one before it only in its record, its
   * digest, and having the next sequence number.
   */
  public boolean continuesRun() {
    return flags == (flagsBefore & RESENT) && (flagsBefore & NUMBERED) == 0;
  }

  private boolean has(int flag) {
    return (flags & flag) != 0;
  }

  private Numbering readNumbering() {
    try {
      return new Numbering(
          in.int32(), in.varint(), in.varint(), new Range(in.varint(), in.varint()), in.varint());
    } catch (IllegalArgumentException e) {
      throw new MalformedException(e.getMessage());
    }
  }

  /** Checks this append, and that all that follow are as sound and from the same sender. */
  void validateRest() {
    long producer = producer();
    Numbering first = numbering;
    do {
      Records.validate(bytes, recordAt, recordLength);
      if (producer <= 0 || floor < 0 || floor > sequence || sequence > MAX_SEQUENCE || lane <= 0) {
        throw new MalformedException(
            "an append's producer, lane, sequence or floor is out of range");
      } else if (confirmed < 0 || confirmed > (numbering == null ? floor : 0)) {
        throw new MalformedException("a frame confirms a number that it still awaits");
      } else if (producer() != producer || !hasOwnerOf(first)) {
        throw new MalformedException("a frame has the appends of two producers");
      } else if (numbering != null
          && !numbering.isValidFor(Records.counter(bytes, recordAt, recordLength))) {
        throw new MalformedException("an append's numbering does not fit its record");
      }
    } while (next());
  }

  private boolean hasOwnerOf(Numbering other) {
    return other == null
        ? numbering == null
        : numbering != null && numbering.owner() == other.owner();
  }

  /** A frame of this append alone, in an array of its own. */
  public Request.Appends copy() {
    AppendsWriter out = new AppendsWriter(topic);
    return (leftMillis == 0 ? out : out.time(leftMillis, waitedMillis))
        .add(
            lane,
            sequence,
            floor,
            digest,
            stampMillis,
            round,
            resent(),
            delayMillis,
            numbering,
            bytes,
            recordAt,
            recordLength)
        .finishRequest(confirmed);
  }

  public Reply refused(Refusal refusal) {
    return new Reply.Refused(lane, sequence, round, refusal);
  }

  /** How many appends it has read. */
  public int count() {
    return count;
  }

  public int topic() {
    return topic;
  }

  public long lane() {
    return lane;
  }

  /** A named producer's only matches the append with its answer. */
  public long sequence() {
    return sequence;
  }

  /** The lowest sequence number that the producer still waits for. Those below are void. */
  public long floor() {
    return floor;
  }

  /** As in {@link Request.Appends}. */
  public long confirmed() {
    return confirmed;
  }

  /** Of this record and those numbered before it: see {@link Records#digest}. */
  public int digest() {
    return digest;
  }

  /** When it was first sent to this lane, on the brokers' clock. */
  public long stampMillis() {
    return stampMillis;
  }

  /** Echoed in a refusal, so that the producer can tell old refusals from new. */
  public int round() {
    return round;
  }

  /** Whether it was held up, or has been sent before. Resends are not heat. */
  public boolean resent() {
    return has(RESENT);
  }

  /**
   * How much longer than its quickest round trip the producer's last send to this log took, rounded
   * up; or 0 if that was not recent.
   */
  public int delayMillis() {
    return delayMillis;
  }

  /** When it left its producer, by that machine's wall clock; or 0 if the frame does not say. */
  public long leftMillis() {
    return leftMillis;
  }

  /** How long after it was sent that was. */
  public int waitedMillis() {
    return waitedMillis;
  }

  /** Null unless the producer is named. */
  public Numbering numbering() {
    return numbering;
  }

  public long producer() {
    return Records.producer(bytes, recordAt);
  }

  /** The array that holds the records. */
  public byte[] bytes() {
    return bytes;
  }

  public int recordAt() {
    return recordAt;
  }

  public int recordLength() {
    return recordLength;
  }
}
