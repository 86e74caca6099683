package dev.braid.broker.group;

import dev.braid.broker.lane.Cursor;
import dev.braid.protocol.model.FailedAttempts;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps the counts of one delivery's failing messages between grants. */
final class EarlierAttempts {
  /** Beyond this, the latest messages' counts begin again. */
  private static final int MOST = 4 * FailedAttempts.MOST;

  private final NavigableMap<Long, FailedAttempts> byOffset = new TreeMap<>();

  void onReturn(Range range, List<FailedAttempts> failed, Cursor cursor, long laneEnd) {
    failed.stream()
        .limit(FailedAttempts.MOST)
        .filter(it -> range.contains(it.position()) && it.count() < Integer.MAX_VALUE / 2)
        .forEach(it -> byOffset.put(it.offset(), it));

    byOffset.values().removeIf(it -> it.offset() < cursor.offsetAt(it.position()));
    byOffset.tailMap(laneEnd).clear();
    while (byOffset.size() > MOST) {
      byOffset.pollLastEntry();
    }
  }

  List<FailedAttempts> within(Range range, long from) {
    return byOffset.tailMap(from).values().stream()
        .filter(it -> range.contains(it.position()))
        .limit(FailedAttempts.MOST)
        .toList();
  }
}
