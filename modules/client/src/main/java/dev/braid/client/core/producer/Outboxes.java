package dev.braid.client.core.producer;

import java.util.List;

/**
 * A producer's outboxes, by lane and in the order of their making. They are linked through
 * themselves, since a thin producer makes one for nearly every send, and finds its memory cold.
 */
final class Outboxes {
  private static final int FIRST_BUCKETS = 8;

  private final IntrusiveList<Outbox> oldestFirst = new IntrusiveList<>();
  private Outbox[] buckets = new Outbox[FIRST_BUCKETS];
  private int size;

  /** Null if the lane has none. */
  Outbox get(long lane) {
    Outbox outbox = buckets[bucketOf(lane)];
    while (outbox != null && outbox.lane != lane) {
      outbox = outbox.nextInBucket;
    }
    return outbox;
  }

  Outbox getOrBegin(long lane, long firstSequence) {
    Outbox outbox = get(lane);
    if (outbox == null) {
      outbox = new Outbox(lane, firstSequence);
      add(outbox);
    }
    return outbox;
  }

  /** Its lane must have none. */
  void add(Outbox outbox) {
    if (size == buckets.length) {
      buckets = new Outbox[2 * size];
      for (Outbox it = oldest(); it != null; it = oldestFirst.after(it)) {
        link(it);
      }
    }
    link(outbox);
    oldestFirst.add(outbox);
    size++;
  }

  private void link(Outbox outbox) {
    int bucket = bucketOf(outbox.lane);
    outbox.nextInBucket = buckets[bucket];
    buckets[bucket] = outbox;
  }

  /** False if it has been removed already. Its lane may have another by now, which stays. */
  boolean remove(Outbox outbox) {
    if (!oldestFirst.remove(outbox)) {
      return false;
    }
    int bucket = bucketOf(outbox.lane);
    Outbox before = buckets[bucket];
    if (before == outbox) {
      buckets[bucket] = outbox.nextInBucket;
    } else {
      while (before.nextInBucket != outbox) {
        before = before.nextInBucket;
      }
      before.nextInBucket = outbox.nextInBucket;
    }
    outbox.nextInBucket = null;
    size--;
    return true;
  }

  /** Null if there is none. */
  Outbox oldest() {
    return oldestFirst.first();
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** A copy, with the oldest first. */
  List<Outbox> toList() {
    return oldestFirst.toList();
  }

  /** Lanes' IDs differ in a few low bits and a few high ones, and the product mixes both. */
  private int bucketOf(long lane) {
    return (int) (lane * 0x9E3779B97F4A7C15L >>> Long.numberOfLeadingZeros(buckets.length - 1));
  }
}
