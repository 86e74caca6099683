package dev.braid.protocol.wire;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.MalformedException;

/** Reads in place what {@link AcksWriter} wrote, one row at a time. */
public final class AcksReader {
  private static final NumberOutcome[] OUTCOMES = NumberOutcome.values();

  private final ByteReader in;
  private int flags;
  private long lane;
  private long sequence;
  private int digest;
  private long tookMillis;
  private long gapMicros;

  AcksReader(ByteSlice rows) {
    this.in = rows.reader();
  }

  /** Moves to the next row, if there is one. */
  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    flags = in.int8();
    if (flags > (AcksWriter.OUTCOME | AcksWriter.BUSY | AcksWriter.SLOW | AcksWriter.PACED)) {
      throw new MalformedException("an acknowledgement cannot have the flags " + flags);
    }
    lane = in.varint();
    sequence = in.varint();
    digest = in.int32();
    tookMillis = (flags & AcksWriter.SLOW) == 0 ? 0 : in.varint();
    gapMicros = (flags & AcksWriter.PACED) == 0 ? 0 : in.varint();
    return true;
  }

  public long lane() {
    return lane;
  }

  public long sequence() {
    return sequence;
  }

  /** That of the append saved under this number, which may be a clone's. */
  public int digest() {
    return digest;
  }

  /** Whether the leader asks that the sends of split keys linger, to share packets. */
  public boolean busy() {
    return (flags & AcksWriter.BUSY) != 0;
  }

  /** How long the leader itself took, for which the network is not to blame; 0 unless long. */
  public long tookMillis() {
    return tookMillis;
  }

  /** The time that the producer is to leave for each send of a paced key to this log; or 0. */
  public long gapMicros() {
    return gapMicros;
  }

  /**
   * Null if the row says that the lane's appends are saved up to and including its sequence number.
   * Otherwise it answers that one append of a named producer, and says nothing of earlier ones.
   */
  public NumberOutcome outcome() {
    int code = flags & AcksWriter.OUTCOME;
    return code == 0 ? null : OUTCOMES[code - 1];
  }
}
