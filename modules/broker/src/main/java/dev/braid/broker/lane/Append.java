package dev.braid.broker.lane;

import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.util.Arrays;

/** One append of a frame. {@link AppendsReader} says what each field means. */
public record Append(
    int topic,
    long lane,
    long sequence,
    long floor,
    int digest,
    long stampMillis,
    int round,
    boolean resent,
    int delayMillis,
    Numbering numbering,
    byte[] record) {
  public static Append of(AppendsReader in) {
    return new Append(
        in.topic(),
        in.lane(),
        in.sequence(),
        in.floor(),
        in.digest(),
        in.stampMillis(),
        in.round(),
        in.resent(),
        in.delayMillis(),
        in.numbering(),
        Arrays.copyOfRange(in.bytes(), in.recordAt(), in.recordAt() + in.recordLength()));
  }

  public Reply refused(Refusal refusal) {
    return new Reply.Refused(lane, sequence, round, refusal);
  }
}
