package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * The next sequence number of each producer that has written to a lane lately.
 *
 * <p>A producer is forgotten only once all the stamps it used are below {@code forgottenBefore},
 * and no append with such a stamp is saved. So forgetting never lets in a second copy, whatever the
 * clocks say.
 */
public final class Sequences {
  private static final long NONE = -1;

  private final Long2LongHashMap next = new Long2LongHashMap(NONE);
  private final Long2LongHashMap lastMillis = new Long2LongHashMap(NONE);

  /** 0 if the producer is unknown. */
  public long next(long producer) {
    return Math.max(0, next.get(producer));
  }

  public boolean isEmpty() {
    return next.isEmpty();
  }

  Verdict admit(
      long producer,
      long sequence,
      long floor,
      long stampMillis,
      long nowMillis,
      long forgottenBeforeMillis) {
    long expected = next.get(producer);
    if (sequence < expected) {
      return Verdict.ALREADY_SAVED;
    } else if (stampMillis < forgottenBeforeMillis) {
      return Verdict.TOO_OLD;
    } else if (sequence != Math.max(expected, floor)) {
      return Verdict.OUT_OF_ORDER;
    }
    next.put(producer, sequence + 1);
    lastMillis.put(producer, Math.max(lastMillis.get(producer), Math.max(stampMillis, nowMillis)));
    return Verdict.SAVED;
  }

  void forgetBefore(long millis) {
    List<Long> silent = new ArrayList<>();
    lastMillis.forEachLong(
        (producer, last) -> {
          if (last < millis) {
            silent.add(producer);
          }
        });
    for (long producer : silent) {
      next.remove(producer);
      lastMillis.remove(producer);
    }
    if (next.size() < silent.size()) {
      next.compact();
      lastMillis.compact();
    }
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(18 * next.size());
    next.forEachLong(
        (producer, sequence) ->
            out.int64(producer).varint(sequence).varint(lastMillis.get(producer)));
    return out.finish();
  }

  void restore(byte[] bytes) {
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      long producer = in.int64();
      next.put(producer, in.varint());
      lastMillis.put(producer, in.varint());
    }
  }
}
