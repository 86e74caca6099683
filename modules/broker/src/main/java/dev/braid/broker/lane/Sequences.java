package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Ids;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The deduplication state of one topic in one log: a row with the next sequence number for each
 * producer and each lane that it has written to lately.
 *
 * <p>A row is forgotten only once all the stamps it saw are below {@code forgottenBefore}, and no
 * append with such a stamp is saved. So forgetting never lets in a second copy, whatever the clocks
 * say.
 *
 * <p>A producer may also confirm that it awaits no number below some other. That becomes its floor
 * in this log, which stands for its row in every lane that has none, so the rows that are no higher
 * go at once. A floor has no digest: a clone that still awaits such a number finds that it is not
 * its own. See journal/confirmed-rows.md.
 */
public final class Sequences {
  /** A producer's place in the map, and the header of its rows. */
  private static final int PRODUCER_BYTES = 64;

  private static final long NO_LANE = 0;

  private final Long2ObjectHashMap<ProducerRows> producers = new Long2ObjectHashMap<>();

  /** The rows that its producers are charged for. */
  private long rowCount;

  /** Whether any rows are under an ID, and not a {@linkplain RowKeys key}. */
  private boolean hasIds;

  /** How often it has been frozen. Rows of an earlier generation are in the last frozen copy. */
  private int generation;

  /** The frozen copies that have yet to be encoded, which another thread counts down. */
  private final AtomicInteger unencoded = new AtomicInteger();

  // The row that was last looked for, since a producer's appends to a lane come side by side.
  private long foundProducer;
  private long foundLane = NO_LANE;
  private ProducerRows rows;
  private int row;

  /** Sets {@link #rows}, to null if the producer has none, and {@link #row}. */
  private void find(long producer, long lane) {
    if (producer != foundProducer || foundLane == NO_LANE) {
      rows = producers.get(producer);
    } else if (lane == foundLane) {
      return;
    }
    foundProducer = producer;
    foundLane = lane;
    row = rows == null ? -1 : rows.find(Ids.numberOf(lane));
  }

  /** The producer's floor if it has no row in the lane; 0 if the log does not remember it. */
  long next(long producer, long lane) {
    find(producer, lane);
    return rows == null ? 0 : rows.next(row);
  }

  int digest(long producer, long lane) {
    find(producer, lane);
    return rows == null ? 0 : rows.digest(row);
  }

  private boolean hasRow(long producer, long lane) {
    find(producer, lane);
    return row >= 0;
  }

  /** Whether what the lane knows of a producer is under its ID, though it now has a key. */
  boolean isUnderId(long producer, long rowKey, long lane) {
    return hasIds && !hasRow(rowKey, lane) && next(rowKey, lane) < next(producer, lane);
  }

  /** Whether it has a row in the lane that would outlast this confirmation. */
  public boolean keepsRow(long producer, long lane, long confirmed) {
    return hasRow(producer, lane) && rows.next(row) > confirmed;
  }

  /** How many rows it could add, after this confirmation, within its room or else so many. */
  public int spareRows(long producer, long confirmed, int allowed) {
    ProducerRows its = producers.get(producer);
    return its == null ? 0 : Math.max(its.room(), allowed) - its.sizeAfter(confirmed);
  }

  /** Null if it has none. */
  ProducerRows rowsOf(long producer) {
    return producers.get(producer);
  }

  public boolean knows(long producer) {
    return producers.containsKey(producer);
  }

  /** About how much heap it takes. */
  public long bytes() {
    return rowCount * ProducerRows.ROW_BYTES + (long) producers.size() * PRODUCER_BYTES;
  }

  Verdict admit(
      long producer,
      long lane,
      long sequence,
      long floor,
      long confirmed,
      int digest,
      long stampMillis,
      long nowMillis,
      long forgottenBeforeMillis) {
    long expected = next(producer, lane);
    if (sequence < expected) {
      return Verdict.ALREADY_SAVED;
    } else if (stampMillis < forgottenBeforeMillis) {
      return Verdict.TOO_OLD;
    } else if (sequence != Math.max(expected, floor)) {
      return Verdict.OUT_OF_ORDER;
    }
    save(producer, lane, sequence, confirmed, digest, Math.max(stampMillis, nowMillis));
    return Verdict.SAVED;
  }

  /** The last of the appends that have followed an admitted one in sequence. */
  void onSaved(long producer, Batch.Sequenced last, long nowMillis) {
    save(producer, last.lane, last.sequence, 0, last.digest, Math.max(last.stampMillis, nowMillis));
  }

  private void save(
      long producer, long lane, long sequence, long confirmed, int digest, long millis) {
    find(producer, lane);
    if (rows == null || isShared(rows)) {
      rows = rows == null ? new ProducerRows(generation) : rows.copy(generation);
      producers.put(producer, rows);
      hasIds |= producer >= 0;
    }
    rowCount -= rows.room();
    if (confirmed > rows.floor()) {
      rows.confirm(confirmed);
      row = rows.find(Ids.numberOf(lane));
    }
    row = rows.put(row, Ids.numberOf(lane), sequence + 1, digest, millis);
    rowCount += rows.room();
  }

  private boolean isShared(ProducerRows its) {
    return its.generation != generation && unencoded.get() > 0;
  }

  void forgetBefore(long millis) {
    foundLane = NO_LANE;
    rowCount = 0;
    hasIds = false;
    for (var each = producers.entrySet().iterator(); each.hasNext(); ) {
      ProducerRows kept = each.next().getValue();
      if (isShared(kept)) {
        kept = kept.copy(generation);
        each.setValue(kept);
      }
      if (kept.forgetBefore(millis)) {
        rowCount += kept.room();
        hasIds |= each.getLongKey() >= 0;
      } else {
        each.remove();
      }
    }
    if (producers.size() < producers.capacity() / 8) {
      producers.compact();
    }
  }

  /**
   * This copies no row. Until the result is encoded, a producer's are copied before they change.
   */
  Frozen freeze() {
    generation++;
    unencoded.incrementAndGet();
    return new Frozen(this);
  }

  /** The floors are in the order of the rows' producers, or empty if none has one. */
  record Encoded(byte[] rows, byte[] floors) {}

  /** The rows as they were at a checkpoint. */
  static final class Frozen {
    private final long[] producers;
    private final ProducerRows[] rows;
    private final int likelyBytes;
    private final AtomicInteger unencoded;

    private Frozen(Sequences of) {
      producers = new long[of.producers.size()];
      rows = new ProducerRows[producers.length];
      likelyBytes = (int) (of.bytes() / 2);
      unencoded = of.unencoded;
      var each = of.producers.entrySet().iterator();
      for (int i = 0; each.hasNext(); i++) {
        each.next();
        producers[i] = each.getLongKey();
        rows[i] = each.getValue();
      }
    }

    /** Once, on any thread. */
    Encoded encode() {
      ByteWriter out = new ByteWriter(likelyBytes);
      ByteWriter floors = new ByteWriter();
      boolean hasFloors = false;
      for (int i = 0; i < rows.length; i++) {
        rows[i].write(out.int64(producers[i]));
        floors.varint(rows[i].floor());
        hasFloors |= rows[i].floor() > 0;
      }
      unencoded.decrementAndGet();
      return new Encoded(out.finish(), hasFloors ? floors.finish() : new byte[0]);
    }
  }

  void restore(byte[] bytes, byte[] floorBytes) {
    ByteReader floors = new ByteReader(floorBytes);
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      long producer = in.int64();
      ProducerRows read =
          ProducerRows.read(in, generation, floorBytes.length == 0 ? 0 : floors.varint());
      producers.put(producer, read);
      rowCount += read.room();
      hasIds |= producer >= 0;
    }
    floors.expectEnd();
    foundLane = NO_LANE;
  }
}
