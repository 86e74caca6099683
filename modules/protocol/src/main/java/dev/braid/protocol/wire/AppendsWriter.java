package dev.braid.protocol.wire;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.FrameCodec;
import dev.braid.protocol.codec.Tag;

/**
 * Writes {@link Request.Appends} frames, one after another. An append leaves out what it has in
 * common with the one before it, so a lane's appends are smallest side by side.
 *
 * <pre>
 * topic ( flags:int8 [lane sequence sequence-floor round delayMillis] [stamp-lastStamp]
 *         [owner:int32 floor after start end memoryMillis] [leftMillis-stamp waitedMillis]
 *         digest:int32 record:bytes )+
 * </pre>
 */
public final class AppendsWriter {
  static final int NEW_RUN = 1;
  static final int NEW_STAMP = 2;
  static final int NUMBERED = 4;
  static final int RESENT = 8;
  static final int TIMED = 16;
  static final int ALL_FLAGS = 31;

  /** Only a frame of one append is larger. A node works on a frame without a pause. */
  private static final int FRAME_BYTES = 64 << 10;

  private static final int FIRST_BYTES = 128;

  private static final int TAG = Request.Appends.class.getAnnotation(Tag.class).value();

  private final int topic;

  /** Null between frames, so that an idle producer holds no buffer. */
  private ByteWriter out;

  private int count;
  private long lane;
  private long next;
  private long floor;
  private long stampMillis;
  private int round;
  private int delayMillis;
  private boolean timed;
  private long leftMillis;
  private int waitedMillis;

  public AppendsWriter(int topic) {
    this.topic = topic;
  }

  public boolean isEmpty() {
    return out == null;
  }

  public int size() {
    return isEmpty() ? 0 : out.size();
  }

  /** An empty frame has room for any record. */
  public boolean hasRoomFor(int recordLength) {
    return isEmpty()
        || (count < Request.Appends.MOST_APPENDS && size() + recordLength <= FRAME_BYTES);
  }

  /** Gives the times of the next append, which stand for those after it too. */
  public AppendsWriter time(long leftMillis, int waitedMillis) {
    this.timed = true;
    this.leftMillis = leftMillis;
    this.waitedMillis = waitedMillis;
    return this;
  }

  /**
   * Adds a record, which must not change until the frame is finished. {@link AppendsReader} says
   * what each field means.
   *
   * @param numbering null unless the producer is named
   */
  public AppendsWriter add(
      long lane,
      long sequence,
      long floor,
      int digest,
      long stampMillis,
      int round,
      boolean resent,
      int delayMillis,
      Numbering numbering,
      byte[] source,
      int from,
      int length) {
    boolean isNewRun =
        isEmpty()
            || lane != this.lane
            || sequence != next
            || floor != this.floor
            || round != this.round
            || delayMillis != this.delayMillis;
    if (isEmpty()) {
      out = new ByteWriter(FIRST_BYTES).varint(topic);
    }
    out.int8(
        (isNewRun ? NEW_RUN : 0)
            | (stampMillis != this.stampMillis ? NEW_STAMP : 0)
            | (numbering != null ? NUMBERED : 0)
            | (resent ? RESENT : 0)
            | (timed ? TIMED : 0));
    if (isNewRun) {
      out.varint(lane).varint(sequence).varint(sequence - floor).varint(round).varint(delayMillis);
    }
    if (stampMillis != this.stampMillis) {
      out.varint(stampMillis - this.stampMillis);
    }
    if (numbering != null) {
      out.int32(numbering.owner()).varint(numbering.floor()).varint(numbering.after());
      out.varint(numbering.range().start()).varint(numbering.range().end());
      out.varint(numbering.memoryMillis());
    }
    if (timed) {
      out.varint(leftMillis - stampMillis).varint(waitedMillis);
      timed = false;
    }
    out.int32(digest).bytes(source, from, length);
    count++;
    this.lane = lane;
    this.next = sequence + 1;
    this.floor = floor;
    this.stampMillis = stampMillis;
    this.round = round;
    this.delayMillis = delayMillis;
    return this;
  }

  /** The whole frame, which must not be empty. The next append begins another. */
  public byte[] finish() {
    ByteWriter body = takeBody();
    return body.finishBehind(new ByteWriter(Long.BYTES).int8(TAG).varint(body.size()).finish());
  }

  /** The same, with its confirmation if the format has room for that. */
  public byte[] finish(long confirmed, int format) {
    if (confirmed == 0 || format < Request.Appends.CONFIRMING_FORMAT) {
      return finish();
    }
    ByteWriter body = takeBody();
    ByteWriter head =
        FrameCodec.begin(new ByteWriter(Long.BYTES), Request.Appends.CONFIRMING_FORMAT);
    byte[] before = head.int8(TAG).varint(body.size()).finish();
    return body.varint(confirmed).finishBehind(before);
  }

  /** As {@link #finish}, but not yet encoded. */
  public Request.Appends finishRequest() {
    return finishRequest(0);
  }

  public Request.Appends finishRequest(long confirmed) {
    return new Request.Appends(takeBody().slice(), confirmed);
  }

  private ByteWriter takeBody() {
    ByteWriter body = out;
    out = null;
    count = 0;
    stampMillis = 0;
    return body;
  }
}
