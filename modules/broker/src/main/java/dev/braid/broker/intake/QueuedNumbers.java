package dev.braid.broker.intake;

import dev.braid.broker.lane.Append;
import dev.braid.protocol.model.Records;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * What the numbered appends in a log's queue will cover once they are applied. Its keys are hashes,
 * since a false match only makes a producer send again.
 */
final class QueuedNumbers {
  static final long SPREAD = 0x9E3779B97F4A7C15L;

  private final Long2LongCounterMap counts = new Long2LongCounterMap(0);
  private final Long2LongHashMap highest = new Long2LongHashMap(Long.MIN_VALUE);
  private final Long2LongCounterMap records = new Long2LongCounterMap(0);

  private int ofSpareNames;

  void add(Arrival append) {
    append.mayConflict = mayConflictWith(append);
    ofSpareNames += append.isOfSpareName ? 1 : 0;
    raise(append.producer, append.numbering.floor() - 1);
    raise(laneKey(append), append.counter());
    if (!append.mayConflict) {
      records.incrementAndGet(recordKey(append));
    }
  }

  void remove(Arrival append) {
    ofSpareNames -= append.isOfSpareName ? 1 : 0;
    release(append.producer);
    release(laneKey(append));
    if (!append.mayConflict) {
      records.decrementAndGet(recordKey(append));
    }
  }

  boolean hasSpareNames() {
    return ofSpareNames > 0;
  }

  /** Whether they may pass this append's number without storing its record. */
  boolean mayConflictWith(Append append) {
    return mayPass(append.producer, append) && !records.containsKey(recordKey(append));
  }

  /** Whether this producer's may pass that append's number, in its lane. */
  boolean mayPass(long producer, Append append) {
    long inLane = highest.get(laneKey(producer, append.lane));
    return append.counter() <= Math.max(highest.get(producer), inLane);
  }

  boolean has(long producer) {
    return counts.containsKey(producer);
  }

  private void raise(long key, long number) {
    counts.incrementAndGet(key);
    highest.put(key, Math.max(highest.get(key), number));
  }

  private void release(long key) {
    if (counts.decrementAndGet(key) == 0) {
      highest.remove(key);
    }
  }

  static long laneKey(Append append) {
    return laneKey(append.producer, append.lane);
  }

  private static long laneKey(long producer, long lane) {
    return producer + SPREAD * lane;
  }

  private static long recordKey(Append append) {
    return append.producer
        + SPREAD * append.counter()
        + Records.checksum(append.bytes(), append.recordAt());
  }
}
