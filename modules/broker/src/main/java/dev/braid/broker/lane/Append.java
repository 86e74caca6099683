package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.util.Arrays;

/**
 * One append of a frame, whose record stays in the frame's array until it is detached. {@link
 * AppendsReader} says what each field means. Those that follow it in sequence may have joined it
 * ({@link RunBuilder}).
 */
public class Append {
  /** A record that is all of its array but this much is not worth a copy. */
  private static final int SLACK_BYTES = 64;

  public final int topic;
  public final long producer;
  public final long position;
  public final long lane;
  public final long sequence;
  public final long floor;
  public final long confirmed;
  public final int digest;
  public long stampMillis;
  public final int round;
  public final boolean resent;
  public final int delayMillis;
  public Numbering numbering;
  public final int length;
  public long rowKey = RowKeys.NONE;

  /** 0 unless it {@link #followsAnother}. */
  final int digestTerm;

  private byte[] bytes;
  private int at;

  /** The appends that have joined it, as an entry holds them; or null. */
  private byte[] joined;

  private int joinedCount;
  private int joinedRecordBytes;
  private int joinedDigest;

  /** Of a frame that has been validated. */
  protected Append(AppendsReader in) {
    topic = in.topic();
    producer = in.producer();
    lane = in.lane();
    sequence = in.sequence();
    floor = in.floor();
    confirmed = in.confirmed();
    digest = in.digest();
    stampMillis = in.stampMillis();
    round = in.round();
    resent = in.resent();
    delayMillis = in.delayMillis();
    numbering = in.numbering();
    length = in.recordLength();
    bytes = in.bytes();
    at = in.recordAt();
    position = Records.position(bytes, at, length);
    digestTerm = followsAnother() ? Records.digestTerm(bytes, at, length) : 0;
  }

  /** The next of those that had joined an append. */
  protected Append(Append before, byte[] run, ByteReader in) {
    topic = before.topic;
    producer = before.producer;
    rowKey = before.rowKey;
    lane = before.lane;
    sequence = before.sequence + 1;
    floor = before.floor;
    confirmed = before.confirmed;
    stampMillis = before.stampMillis;
    round = before.round;
    resent = before.resent;
    delayMillis = before.delayMillis;
    numbering = null;
    Batch.Sequenced next = new Batch.Sequenced(run, in, 0);
    next.read();
    position = next.position();
    digestTerm = next.digestTerm();
    digest = Records.digest(before.digest, digestTerm);
    length = next.length;
    bytes = run;
    at = next.at;
  }

  /** The same named append, as another producer would have sent it. */
  public Append(Append other, long itsProducer) {
    topic = other.topic;
    producer = itsProducer;
    lane = other.lane;
    sequence = other.sequence;
    floor = other.floor;
    confirmed = other.confirmed;
    digest = other.digest;
    stampMillis = other.stampMillis;
    round = other.round;
    resent = other.resent;
    delayMillis = other.delayMillis;
    numbering = other.numbering;
    length = other.length;
    bytes = Records.withProducer(itsProducer, other.bytes, other.at, other.length);
    position = other.position;
    digestTerm = 0;
  }

  final void join(byte[] run, int count, int recordBytes, int lastDigest) {
    joined = run;
    joinedCount = count;
    joinedRecordBytes = recordBytes;
    joinedDigest = lastDigest;
  }

  /** Makes it one append again, and returns those that had joined it. */
  protected final byte[] takeJoined() {
    byte[] run = joined;
    join(null, 0, 0, 0);
    return run;
  }

  /** With those that have joined it. */
  public final int count() {
    return 1 + joinedCount;
  }

  /** With those that have joined it. */
  public final int recordBytes() {
    return length + joinedRecordBytes;
  }

  /** Its own, or that of the last that has joined it. */
  public final int lastDigest() {
    return joined == null ? digest : joinedDigest;
  }

  /** Whether its digest must extend that of the append before it. */
  final boolean followsAnother() {
    return sequence > floor && numbering == null;
  }

  /** Lets go of the rest of its frame. */
  public final void detach() {
    if (bytes.length > length + SLACK_BYTES) {
      bytes = Arrays.copyOfRange(bytes, at, at + length);
      at = 0;
    }
  }

  public final boolean isNumbered() {
    return numbering != null;
  }

  /** The counter of its record's ID, which is a named producer's number. */
  public final long counter() {
    return Records.counter(bytes, at, length);
  }

  public final byte[] bytes() {
    return bytes;
  }

  public final int recordAt() {
    return at;
  }

  /** Its record, and then the appends that have joined it. */
  final void writeRecords(ByteWriter out) {
    out.bytes(bytes, at, length);
    if (joined != null) {
      out.lend(joined, 0, joined.length);
    }
  }

  public final Reply refused(Refusal refusal) {
    return new Reply.Refused(lane, sequence, round, refusal);
  }
}
