package dev.braid.protocol.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Works on rows of stamps, in order of their offsets. Each holds until the next, and what precedes
 * the first is unknown.
 */
public final class HistoryStamps {
  /** The first that has them. */
  public static final int FORMAT = 5;

  /** So that a leader that flaps cannot fill the heap. */
  public static final int MOST_ROWS = 4_000;

  /** At that limit, so many of the oldest become one. */
  private static final int FOLDED_ROWS = 1_000;

  private HistoryStamps() {}

  public static long at(List<HistoryStamp> rows, long offset) {
    int index = indexAt(rows, offset);
    return index < 0 ? HistoryStamp.UNKNOWN : rows.get(index).stamp();
  }

  /** What a reader keeps when it has come as far as an offset: the stamp of the message before. */
  public static Optional<HistoryStamp> before(List<HistoryStamp> rows, long next) {
    long stamp = at(rows, next - 1);
    return stamp == HistoryStamp.UNKNOWN
        ? Optional.empty()
        : Optional.of(new HistoryStamp(next - 1, stamp));
  }

  /** Whether rows that reach the held message show it to be of another history. */
  public static boolean contradict(List<HistoryStamp> rows, HistoryStamp held) {
    long stamp = at(rows, held.offset());
    return stamp != HistoryStamp.UNKNOWN && stamp != held.stamp();
  }

  /** Whether a lane with these rows and this end has lost the held message. */
  public static boolean lack(List<HistoryStamp> rows, long end, HistoryStamp held) {
    return held.offset() >= end || contradict(rows, held);
  }

  /** Where the stamp next changes after an offset; or the greatest long. */
  public static long endOfRowAt(List<HistoryStamp> rows, long offset) {
    int next = indexAt(rows, offset) + 1;
    return next < rows.size() ? rows.get(next).offset() : Long.MAX_VALUE;
  }

  /** Those of the messages between two offsets, and of the one before them. */
  public static List<HistoryStamp> around(List<HistoryStamp> rows, long from, long to) {
    int first = Math.max(0, indexAt(rows, from - 1));
    int end = indexAt(rows, to - 1) + 1;
    return end - first == rows.size() ? rows : List.copyOf(rows.subList(first, end));
  }

  /** With this stamp from an offset on. No row may begin there, or later. */
  public static List<HistoryStamp> with(List<HistoryStamp> rows, long offset, long stamp) {
    if (at(rows, offset) == stamp) {
      return rows;
    }
    List<HistoryStamp> next = new ArrayList<>(rows);
    next.add(new HistoryStamp(offset, stamp));
    return List.copyOf(next.size() > MOST_ROWS ? fold(next) : next);
  }

  /**
   * The last leader of the oldest rows had all their messages, so its stamp proves as much for
   * them. Whoever holds one of their former stamps is then contradicted, and not believed.
   */
  private static List<HistoryStamp> fold(List<HistoryStamp> rows) {
    int last = FOLDED_ROWS - 1;
    rows.set(last, new HistoryStamp(rows.get(0).offset(), rows.get(last).stamp() | Long.MIN_VALUE));
    return rows.subList(last, rows.size());
  }

  /** Whether the message has had another stamp, so that a contradiction proves no rollback. */
  public static boolean isFoldedAt(List<HistoryStamp> rows, long offset) {
    return at(rows, offset) < 0;
  }

  /** From the back, since most readers are near a lane's end. */
  private static int indexAt(List<HistoryStamp> rows, long offset) {
    int index = rows.size() - 1;
    while (index >= 0 && rows.get(index).offset() > offset) {
      index--;
    }
    return index;
  }
}
