package dev.braid.protocol.wire;

import dev.braid.protocol.codec.ByteWriter;

/**
 * Writes one {@link Reply.Acks}.
 *
 * <pre>
 * ( flags:int8 lane sequence digest:int32 [tookMillis] [gapMicros] )*
 * </pre>
 */
public final class AcksWriter {
  /** These bits hold 0, or one more than the ordinal of an {@link NumberOutcome}. */
  static final int OUTCOME = 3;

  static final int BUSY = 4;
  static final int SLOW = 8;
  static final int PACED = 16;

  private final ByteWriter out = new ByteWriter(32);
  private long gapMicros;

  /** Sets {@link AcksReader#gapMicros} for the rows that follow. */
  public AcksWriter pace(long micros) {
    gapMicros = micros;
    return this;
  }

  /** {@link AcksReader} says what each field means. */
  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
  public AcksWriter add(
      long lane, long sequence, int digest, boolean busy, long tookMillis, NumberOutcome outcome) {
    int flags = (busy ? BUSY : 0) | (tookMillis > 0 ? SLOW : 0) | (gapMicros > 0 ? PACED : 0);
    out.int8(outcome == null ? flags : flags | (outcome.ordinal() + 1));
    out.varint(lane).varint(sequence).int32(digest);
    if (tookMillis > 0) {
      out.varint(tookMillis);
    }
    if (gapMicros > 0) {
      out.varint(gapMicros);
    }
    return this;
  }

  public Reply.Acks finish() {
    return new Reply.Acks(out.slice());
  }
}
