package dev.braid.broker.load;

/**
 * What a running total was at the start of each of a {@link Meter}'s steps. It keeps only the steps
 * at which the total changed, so a leader's memory follows its traffic, and not its number of
 * lanes.
 */
final class StepTotals {
  private static final long[] NONE = {};

  /** A ring of pairs: a step, and the total from then on. Its length is 0 or a power of two. */
  private long[] pairs = NONE;

  private int first;
  private int size;

  /** The total before the first pair. */
  private long earlier;

  /** Steps must come in order, each at most once. */
  void mark(long step, long total) {
    while (size > 0 && stepAt(0) <= step - Meter.STEPS) {
      earlier = totalAt(0);
      first = indexOf(1);
      size--;
    }
    if (total != totalAt(size - 1)) {
      if (2 * size == pairs.length) {
        resize(Math.max(1, 2 * size));
      }
      pairs[indexOf(size)] = step;
      pairs[indexOf(size) + 1] = total;
      size++;
    } else if (8 * size < pairs.length) {
      resize(pairs.length / 4);
    }
  }

  /** Of one of the last {@link Meter#STEPS} steps. */
  long at(long step) {
    // Each later step has at most one pair, and in a busy lane exactly one, so look there first.
    int low = size == 0 ? 0 : Math.clamp(size - (stepAt(size - 1) - step), 0, size);
    for (int high = size, middle = low; low < high; middle = (low + high) >>> 1) {
      if (stepAt(middle) <= step) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return totalAt(low - 1);
  }

  /** How many changes it has room for. */
  int capacity() {
    return pairs.length / 2;
  }

  private long stepAt(int pair) {
    return pairs[indexOf(pair)];
  }

  private long totalAt(int pair) {
    return pair < 0 ? earlier : pairs[indexOf(pair) + 1];
  }

  private int indexOf(int pair) {
    return (first + 2 * pair) & (pairs.length - 1);
  }

  private void resize(int capacity) {
    long[] resized = capacity == 0 ? NONE : new long[2 * capacity];
    for (int pair = 0; pair < size; pair++) {
      resized[2 * pair] = stepAt(pair);
      resized[2 * pair + 1] = totalAt(pair);
    }
    pairs = resized;
    first = 0;
  }
}
