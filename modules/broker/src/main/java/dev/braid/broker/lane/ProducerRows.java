package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * One producer's rows in {@link Sequences}, sorted by lane. A node may hold millions, so they are
 * packed in arrays.
 *
 * <pre>
 * row = laneNumber:40 bits  lastMillis:24 bits  next:64 bits  digest:32 bits
 * </pre>
 *
 * <p>A row's time is taken to be the latest that has those low bits and is not after the producer's
 * last. That is exact within 4 hours, and is never too early.
 *
 * <p>Every row's next number is above the producer's floor.
 */
final class ProducerRows {
  static final int ROW_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final int TIME_BITS = 24;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  /** A producer with a floor keeps room for this many, since its rows come and go. */
  private static final int SPARE_ROWS = 4;

  /** That of its {@link Sequences} when it was made. */
  final int generation;

  private long[] words = new long[2];
  private int[] digests = new int[1];
  private int size;
  private long lastMillis;
  private long floor;

  ProducerRows(int generation) {
    this.generation = generation;
  }

  ProducerRows copy(int itsGeneration) {
    ProducerRows copy = new ProducerRows(itsGeneration);
    copy.words = words.clone();
    copy.digests = digests.clone();
    copy.size = size;
    copy.floor = floor;
    copy.lastMillis = lastMillis;
    return copy;
  }

  int size() {
    return size;
  }

  /** How many rows it is charged for. */
  int room() {
    return floor == 0 ? size : digests.length;
  }

  /** The highest number that it has confirmed; or 0. */
  long floor() {
    return floor;
  }

  /** How many rows would be left once that number is confirmed. */
  int sizeAfter(long confirmed) {
    int left = 0;
    for (int row = 0; row < size; row++) {
      left += next(row) > confirmed ? 1 : 0;
    }
    return left;
  }

  /** Raises the floor, and drops the rows that it now stands for. */
  void confirm(long confirmed) {
    floor = confirmed;
    int kept = 0;
    for (int row = 0; row < size; row++) {
      if (next(row) > confirmed) {
        move(row, kept++);
      }
    }
    size = kept;
  }

  private void move(int from, int to) {
    words[2 * to] = words[2 * from];
    words[2 * to + 1] = words[2 * from + 1];
    digests[to] = digests[from];
  }

  /** The lane's row; or, as in {@link Arrays#binarySearch}, {@code -1 - where} it would go. */
  int find(long laneNumber) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (laneNumber(middle) == laneNumber) {
        return middle;
      } else if (laneNumber(middle) < laneNumber) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -1 - low;
  }

  /** Reads the places where a search begins: see {@link RowPrefetcher}. */
  long touch() {
    int last = words.length - 1;
    long sum = words[last / 4] + words[last / 2] + words[last - last / 4] + words[last];
    return sum + digests[digests.length - 1];
  }

  /** Of a row as {@link #find} gave it; the floor if there is none. */
  long next(int found) {
    return found < 0 ? floor : words[2 * found + 1];
  }

  int digest(int found) {
    return found < 0 ? 0 : digests[found];
  }

  /** Writes a row as {@link #find} gave it, adding it if need be, and returns where it is. */
  int put(int found, long laneNumber, long next, int digest, long millis) {
    long rowMillis = found < 0 ? millis : Math.max(millis, millis(found));
    int row = found < 0 ? insert(-1 - found) : found;
    words[2 * row] = laneNumber << TIME_BITS | (rowMillis & TIME_MASK);
    words[2 * row + 1] = next;
    digests[row] = digest;
    lastMillis = Math.max(lastMillis, millis);
    return row;
  }

  private int insert(int row) {
    if (size == digests.length) {
      resize(size + 1 + size / 4);
    }
    System.arraycopy(words, 2 * row, words, 2 * row + 2, 2 * (size - row));
    System.arraycopy(digests, row, digests, row + 1, size - row);
    size++;
    return row;
  }

  private void resize(int rows) {
    words = Arrays.copyOf(words, 2 * rows);
    digests = Arrays.copyOf(digests, rows);
  }

  /** Returns whether anything is left. The floor stays for as long as any dropped row would. */
  boolean forgetBefore(long millis) {
    int kept = 0;
    for (int row = 0; row < size; row++) {
      if (millis(row) >= millis) {
        move(row, kept++);
      }
    }
    size = kept;
    int needed = floor == 0 ? size : Math.max(size, SPARE_ROWS);
    if (needed + needed / 2 < digests.length) {
      resize(needed);
    }
    return size > 0 || (floor > 0 && lastMillis >= millis);
  }

  void write(ByteWriter out) {
    out.varint(lastMillis).varint(size);
    for (int row = 0; row < size; row++) {
      out.varint(laneNumber(row) - (row == 0 ? 0 : laneNumber(row - 1)))
          .varint(lastMillis - millis(row))
          .varint(next(row))
          .int32(digests[row]);
    }
  }

  static ProducerRows read(ByteReader in, int generation, long floor) {
    ProducerRows rows = new ProducerRows(generation);
    rows.floor = floor;
    rows.lastMillis = in.varint();
    long laneNumber = 0;
    for (long left = in.varint(); left > 0; left--) {
      laneNumber += in.varint();
      long millis = rows.lastMillis - in.varint();
      rows.put(-1 - rows.size, laneNumber, in.varint(), in.int32(), millis);
    }
    return rows;
  }

  private long laneNumber(int row) {
    return words[2 * row] >>> TIME_BITS;
  }

  private long millis(int row) {
    return lastMillis - ((lastMillis - words[2 * row]) & TIME_MASK);
  }
}
