package dev.braid.broker.lane;

import java.util.Arrays;
import java.util.LinkedHashMap;

/**
 * The numbers and digests of the named records that a log stored last. It is not in checkpoints and
 * differs between replicas, so it may turn an acknowledgement into an error, but never decides what
 * is stored.
 */
final class RecentNumbers {
  private static final int MOST_BYTES = 2 << 20;
  private static final int MOST_IN_A_LANE = 1 << 15;
  private static final int NUMBER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int TAIL_BYTES = 160;

  private record Key(long lane, long producer) {}

  /** One producer's last records in one lane, where its numbers rise. */
  private static final class Tail {
    long[] numbers = new long[4];
    int[] digests = new int[4];
    int size;

    /** It has every higher number that the lane or its ancestors hold. */
    long completeAbove = Long.MAX_VALUE;

    void add(long number, int digest) {
      if (size == MOST_IN_A_LANE) {
        size /= 2;
        completeAbove = Math.max(completeAbove, numbers[size - 1]);
        System.arraycopy(numbers, size, numbers, 0, size);
        System.arraycopy(digests, size, digests, 0, size);
      } else if (size == numbers.length) {
        numbers = Arrays.copyOf(numbers, 2 * size);
        digests = Arrays.copyOf(digests, 2 * size);
      }
      numbers[size] = number;
      digests[size++] = digest;
    }

    int bytes() {
      return size == 0 ? 0 : TAIL_BYTES + NUMBER_BYTES * numbers.length;
    }
  }

  /** The least recently used comes first. */
  private final LinkedHashMap<Key, Tail> tails = new LinkedHashMap<>(16, 0.75f, true);

  private int bytes;

  /**
   * @param highestBefore no higher number was in the lane or its ancestors before this one came
   */
  void add(long lane, long producer, long number, int digest, long highestBefore) {
    Tail tail = tails.computeIfAbsent(new Key(lane, producer), _ -> new Tail());
    bytes -= tail.bytes();
    if (tail.size > 0 && number <= tail.numbers[tail.size - 1]) { // Its name has expired since.
      tail.size = 0;
    }
    tail.completeAbove = Math.min(tail.completeAbove, highestBefore);
    tail.add(number, digest);
    bytes += tail.bytes();
    while (bytes > MOST_BYTES) {
      bytes -= tails.pollFirstEntry().getValue().bytes();
    }
  }

  /** It is {@link Comparison#ABSENT} if it is neither in this lane nor in its ancestors. */
  Comparison compare(long lane, long producer, long number, int digest) {
    Tail tail = tails.get(new Key(lane, producer));
    if (tail == null) {
      return Comparison.UNKNOWN;
    }
    int at = Arrays.binarySearch(tail.numbers, 0, tail.size, number);
    if (at >= 0) {
      return Comparison.of(tail.digests[at] == digest);
    }
    return number > tail.completeAbove ? Comparison.ABSENT : Comparison.UNKNOWN;
  }
}
