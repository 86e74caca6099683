package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.model.Range;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongCounterMap;

/**
 * The {@link Watermarks} that one log holds, by topic and producer, and the heap that they take.
 */
public final class WatermarkTable {
  /**
   * Some of a topic's watermarks, encoded.
   *
   * @param next the producer at which the next page begins; or 0 if this is the last
   * @param notes only in the last page of a {@link Transfer}
   */
  public record Page(
      int topic, byte[] rows, long next, @Since(NameNotes.FORMAT) Optional<NameNotes.Image> notes) {
    public Page(int topic, byte[] rows, long next) {
      this(topic, rows, next, Optional.empty());
    }
  }

  /** The last, so that a transfer which misses a name that is dropped meanwhile gets its lapse. */
  public static final long LAPSE_KEY = Long.MAX_VALUE;

  /** Producers are sorted, so that they can be paged through while they change. */
  private final Map<Integer, NavigableMap<Long, Watermarks>> topics = new TreeMap<>();

  private final Long2LongCounterMap bytesByOwner = new Long2LongCounterMap(0);
  private final Long2LongCounterMap bytesByTopic = new Long2LongCounterMap(0);
  private final Long2LongCounterMap mirrorBytesByTopic = new Long2LongCounterMap(0);
  private long bytes;

  /** Null if the producer is not remembered. */
  Watermarks get(int topic, long producer) {
    return of(topic).get(producer);
  }

  public boolean knows(int topic, long producer) {
    return get(topic, producer) != null;
  }

  /**
   * Notes for good that the topic may have had records of which no watermarks tell. The note is a
   * row, so it follows the topic's lanes into other logs, and is in checkpoints.
   */
  void noteLapse(int topic) {
    merge(topic, LAPSE_KEY, Watermarks.LAPSE);
  }

  public boolean hasLapse(int topic) {
    return knows(topic, LAPSE_KEY);
  }

  boolean knows(int topic) {
    return topics.containsKey(topic);
  }

  NavigableMap<Long, Watermarks> of(int topic) {
    return topics.getOrDefault(topic, Collections.emptyNavigableMap());
  }

  void merge(int topic, long producer, Watermarks news) {
    Watermarks known = get(topic, producer);
    Watermarks merged = known == null ? news : known.merge(news);
    topics.computeIfAbsent(topic, _ -> new TreeMap<>()).put(producer, merged);
    recount(topic, known, merged);
  }

  /** The first is null if the row is new. */
  private void recount(int topic, Watermarks before, Watermarks after) {
    int held = before == null ? 0 : before.heapBytes();
    if (before != null && before.owner() != after.owner()) {
      count(topic, before.owner(), -held);
      held = 0;
    }
    count(topic, after.owner(), after.heapBytes() - held);
  }

  Set<Integer> topics() {
    return topics.keySet();
  }

  void merge(int topic, byte[] rows, long nowMillis) {
    for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
      long producer = in.int64();
      Watermarks news = Watermarks.read(in, nowMillis);
      Watermarks known = get(topic, producer);
      if (known != null && news.overrules(known)) {
        remove(topic, producer);
      }
      if (known == null || !known.overrules(news)) {
        merge(topic, producer, news);
      }
    }
  }

  /** Of so many producers from this one on, what a log needs in order to own this range. */
  public Page export(int topic, Range range, long from, int producers, long nowMillis) {
    ByteWriter out = new ByteWriter();
    int left = producers;
    for (Map.Entry<Long, Watermarks> each : of(topic).tailMap(from, true).entrySet()) {
      if (left-- == 0) {
        return new Page(topic, out.finish(), each.getKey());
      } else if (each.getValue().mayHaveStoredIn(range)) {
        each.getValue().write(out.int64(each.getKey()), range, nowMillis);
      }
    }
    return new Page(topic, out.finish(), 0);
  }

  /**
   * Adds what lasting names have passed, from this producer on, until there are about so many.
   * Returns the producer to go on from; or 0.
   */
  public long addPassed(int topic, long from, int most, List<PassedNumber> passed) {
    for (Map.Entry<Long, Watermarks> each : of(topic).tailMap(from, true).entrySet()) {
      long producer = each.getKey();
      Watermarks row = each.getValue();
      if (passed.size() >= most) {
        return producer;
      } else if (row.isLasting()) {
        if (row.floor() > 0) {
          passed.add(new PassedNumber(producer, Range.ALL, row.floor() - 1, 0));
        }
        for (Watermarks.Mark it : row.marks()) {
          var range = new Range(it.start(), it.end());
          passed.add(new PassedNumber(producer, range, it.last(), it.digest()));
        }
      }
    }
    return 0;
  }

  /** The rows of a page that would change this table, less those of owners that have no room. */
  public byte[] newsIn(Page page, IntPredicate hasRoom) {
    ByteWriter out = new ByteWriter();
    for (ByteReader in = new ByteReader(page.rows); in.remaining() > 0; ) {
      int start = in.at();
      Watermarks known = get(page.topic, in.int64());
      Watermarks row = Watermarks.read(in, 0);
      if ((known == null || !known.includes(row)) && hasRoom.test(row.owner())) {
        out.raw(page.rows, start, in.at() - start);
      }
    }
    return out.finish();
  }

  /** Of this producer, in a page that begins at it. -1 if the page lacks it. */
  public static long highestNumber(byte[] rows, long producer) {
    ByteReader in = new ByteReader(rows);
    return in.remaining() > 0 && in.int64() == producer
        ? Watermarks.read(in, 0).highestIn(Range.ALL)
        : -1;
  }

  List<Page> image() {
    return topics.keySet().stream()
        .map(topic -> export(topic, Range.ALL, 0, Integer.MAX_VALUE, 0))
        .toList();
  }

  void remove(int topic, long producer) {
    Watermarks row = get(topic, producer);
    if (row != null) {
      count(topic, row.owner(), -row.heapBytes());
      of(topic).remove(producer);
      topics.remove(topic, Map.of());
    }
  }

  /** Those of copiers are kept, however long they are away. */
  void expire(long nowMillis, IntPredicate takesCopies) {
    for (int topic : topics.keySet().stream().filter(it -> !takesCopies.test(it)).toList()) {
      removeIf(topic, it -> it.expiresAtMillis() <= nowMillis && !it.isLasting());
      for (Map.Entry<Long, Watermarks> each : of(topic).entrySet()) {
        Watermarks row = each.getValue();
        if (row.expiresAtMillis() <= nowMillis && !row.isSpare()) {
          each.setValue(row.asSpare());
          recount(topic, row, each.getValue());
        }
      }
    }
  }

  void forget(IntPredicate isDeleted) {
    for (int topic : topics.keySet().stream().filter(isDeleted::test).toList()) {
      removeIf(topic, _ -> true);
    }
  }

  private void removeIf(int topic, Predicate<Watermarks> isOver) {
    for (var each = of(topic).values().iterator(); each.hasNext(); ) {
      Watermarks row = each.next();
      if (isOver.test(row)) {
        count(topic, row.owner(), -row.heapBytes());
        each.remove();
      }
    }
    topics.remove(topic, Map.of());
  }

  private void count(int topic, int owner, long more) {
    if (more != 0) {
      bytes += more;
      bytesByOwner.getAndAdd(owner, more);
      bytesByTopic.getAndAdd(topic, more);
      if (owner == StandbyLanes.OWNER) {
        mirrorBytesByTopic.getAndAdd(topic, more);
      }
    }
  }

  public long bytes() {
    return bytes;
  }

  public long bytesOf(int owner) {
    return bytesByOwner.get(owner);
  }

  /** Those of {@link SpareNames}. */
  public long spareBytes() {
    return bytesOf(SpareNames.OWNER);
  }

  public long bytesIn(int topic) {
    return bytesByTopic.get(topic);
  }

  /** The part of those that says how far a mirror has copied. */
  public long mirrorBytesIn(int topic) {
    return mirrorBytesByTopic.get(topic);
  }
}
