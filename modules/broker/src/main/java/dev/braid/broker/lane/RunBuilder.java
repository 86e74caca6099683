package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AppendsReader;

/**
 * Joins to an append those that follow it in sequence, already written as an entry holds them. The
 * leader then queues, proposes and answers them as one. See journal/bulk-limits.md.
 */
public final class RunBuilder {
  /** A run is never parted between entries, so it must be small beside one. */
  private static final int RUN_BYTES = 32 << 10;

  /** To copy a longer record would cost more than joining it saves. */
  private static final int RECORD_BYTES = 2 << 10;

  private final ByteWriter out = new ByteWriter();
  private long producer;
  private int count;
  private int recordBytes;
  private int digest;

  // Of the append that was last found to follow.
  private int digestTerm;
  private long position;

  public void begin(Append first) {
    producer = first.producer;
    count = 0;
    recordBytes = 0;
    digest = first.digest;
  }

  /** Whether the reader's append is sure to be saved if the one before it is, and fits. */
  public boolean follows(AppendsReader in) {
    if (!in.continuesRun() || in.recordLength() > RECORD_BYTES || out.size() > RUN_BYTES) {
      return false;
    }
    digestTerm = Records.digestTerm(in.bytes(), in.recordAt(), in.recordLength());
    position = Records.position(in.bytes(), in.recordAt(), in.recordLength());
    return in.producer() == producer && in.digest() == Records.digest(digest, digestTerm);
  }

  /** Of the append that has just been found to follow. */
  public long position() {
    return position;
  }

  /** Adds the append that has just been found to follow. */
  public void add(AppendsReader in) {
    Batch.writeNext(out, position, digestTerm)
        .varint(in.recordLength())
        .raw(in.bytes(), in.recordAt(), in.recordLength());
    digest = in.digest();
    recordBytes += in.recordLength();
    count++;
  }

  /** Gives the first append all that was added. */
  public void finish(Append first) {
    if (count > 0) {
      first.join(out.take(), count, recordBytes, digest);
    }
  }
}
