package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Records;
import org.agrona.BitUtil;
import org.agrona.collections.Hashing;

/**
 * The next sequence number of each producer that has written to a lane lately.
 *
 * <p>A producer is forgotten only once all the stamps it used are below {@code forgottenBefore},
 * and no append with such a stamp is saved. So forgetting never lets in a second copy, whatever the
 * clocks say.
 */
public final class Sequences {
  private static final int PRODUCER = 0;
  private static final int NEXT = 1;
  private static final int LAST_MILLIS = 2;
  private static final int DIGEST = 3;
  private static final int ROW = 4;
  private static final int LEAST_ROWS = 8;

  /**
   * A hash table with a row's fields side by side. Every replica looks here for every message, and
   * nearly always misses the CPU's cache, so two library maps would cost twice as much. A free
   * row's next is 0.
   */
  private long[] table = new long[LEAST_ROWS * ROW];

  private int size;

  /** 0 if the producer is unknown. */
  public long next(long producer) {
    return table[find(producer) + NEXT];
  }

  /** That of the producer's last saved append. */
  public int digest(long producer) {
    return (int) table[find(producer) + DIGEST];
  }

  /**
   * Whether an append has the next number, but follows other records than those saved. Its sender
   * will resend from its first, and learn from the digest in the answer that it has a clone.
   */
  boolean isFork(long producer, long sequence, long floor, int digest, byte[] bytes, int recordAt) {
    return sequence > floor
        && sequence == next(producer)
        && digest != Records.digest(digest(producer), bytes, recordAt);
  }

  public boolean isEmpty() {
    return size == 0;
  }

  Verdict admit(
      long producer,
      long sequence,
      long floor,
      int digest,
      long stampMillis,
      long nowMillis,
      long forgottenBeforeMillis) {
    int row = find(producer);
    long expected = table[row + NEXT];
    if (sequence < expected) {
      return Verdict.ALREADY_SAVED;
    } else if (stampMillis < forgottenBeforeMillis) {
      return Verdict.TOO_OLD;
    } else if (sequence != Math.max(expected, floor)) {
      return Verdict.OUT_OF_ORDER;
    }
    put(
        producer,
        sequence + 1,
        digest,
        Math.max(table[row + LAST_MILLIS], Math.max(stampMillis, nowMillis)));
    return Verdict.SAVED;
  }

  void forgetBefore(long millis) {
    int kept = 0;
    for (int row = 0; row < table.length; row += ROW) {
      kept += isUsedSince(table, row, millis) ? 1 : 0;
    }
    if (kept < size) {
      rebuild(kept, millis);
    }
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(22 * size);
    for (int row = 0; row < table.length; row += ROW) {
      if (table[row + NEXT] != 0) {
        out.int64(table[row + PRODUCER]).varint(table[row + NEXT]);
        out.int32((int) table[row + DIGEST]).varint(table[row + LAST_MILLIS]);
      }
    }
    return out.finish();
  }

  void restore(byte[] bytes) {
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      put(in.int64(), in.varint(), in.int32(), in.varint());
    }
  }

  /** The producer's row, or the free one where it belongs. */
  private int find(long producer) {
    int row = Hashing.hash(producer, table.length / ROW - 1) * ROW;
    while (table[row + NEXT] != 0 && table[row + PRODUCER] != producer) {
      row = row + ROW == table.length ? 0 : row + ROW;
    }
    return row;
  }

  private void put(long producer, long next, int digest, long lastMillis) {
    int row = find(producer);
    size += table[row + NEXT] == 0 ? 1 : 0;
    table[row + PRODUCER] = producer;
    table[row + NEXT] = next;
    table[row + DIGEST] = digest;
    table[row + LAST_MILLIS] = lastMillis;
    if (3 * size > 2 * (table.length / ROW)) {
      rebuild(size, Long.MIN_VALUE);
    }
  }

  private static boolean isUsedSince(long[] table, int row, long millis) {
    return table[row + NEXT] != 0 && table[row + LAST_MILLIS] >= millis;
  }

  private void rebuild(int producers, long sinceMillis) {
    long[] old = table;
    table = new long[ROW * Math.max(LEAST_ROWS, BitUtil.findNextPositivePowerOfTwo(2 * producers))];
    size = 0;
    for (int row = 0; row < old.length; row += ROW) {
      if (isUsedSince(old, row, sinceMillis)) {
        put(old[row + PRODUCER], old[row + NEXT], (int) old[row + DIGEST], old[row + LAST_MILLIS]);
      }
    }
  }
}
