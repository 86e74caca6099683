package dev.braid.client;

import dev.braid.client.core.producer.IntrusiveList;
import dev.braid.protocol.model.SubKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A producer's unanswered sends. Those that are packed in a backlog are only counted. Guarded by
 * the producer's lock.
 */
final class UnansweredSends {
  private static final Comparator<PendingSend> OLDEST_FIRST =
      Comparator.comparingLong(it -> it.admission);

  private final IntrusiveList<PendingSend> sends = new IntrusiveList<>();

  /** The sends up to {@link #lastIndexed}. It is extended only when a send fails. */
  private final Map<SubKey, ArrayDeque<PendingSend>> index = new HashMap<>();

  /** Null if no send is indexed. */
  private PendingSend lastIndexed;

  /** How many are left of those admitted between one mark and the next, by the later mark. */
  private final TreeMap<Long, Integer> beforeMarks = new TreeMap<>();

  private long lastMark;
  private int sinceLastMark;
  private long admissions;

  /** Returns a mark that follows every send so far. */
  long mark() {
    if (sinceLastMark > 0) {
      beforeMarks.put(admissions, sinceLastMark);
    }
    sinceLastMark = 0;
    lastMark = admissions;
    return lastMark;
  }

  boolean hasNoneBefore(long mark) {
    return beforeMarks.isEmpty() || beforeMarks.firstKey() > mark;
  }

  /** Oldest first. */
  List<PendingSend> all() {
    List<PendingSend> all = sends.toList();
    all.sort(OLDEST_FIRST);
    return all;
  }

  void add(PendingSend send) {
    send.admission = admissions++;
    sinceLastMark++;
    sends.add(send);
  }

  void onPacked(PendingSend send) {
    unlink(send);
  }

  void onUnpacked(PendingSend send) {
    sends.add(send);
  }

  /** Oldest first. */
  List<PendingSend> of(SubKey subKey) {
    PendingSend send = lastIndexed == null ? sends.first() : sends.after(lastIndexed);
    for (; send != null; send = sends.after(send)) {
      send.indexedAs = SubKey.of(send.message());
      index.computeIfAbsent(send.indexedAs, unused -> new ArrayDeque<>(1)).add(send);
      lastIndexed = send;
    }
    List<PendingSend> alike = new ArrayList<>(index.get(subKey));
    alike.sort(OLDEST_FIRST);
    return alike;
  }

  /** It does not read the index, which an error may have left half built. */
  void clear() {
    for (PendingSend send = sends.first(); send != null; send = sends.after(send)) {
      send.indexedAs = null;
    }
    sends.clear();
    lastIndexed = null;
    index.clear();
    beforeMarks.clear();
    sinceLastMark = 0;
  }

  void remove(PendingSend send) {
    if (!unlink(send)) {
      return;
    } else if (send.admission >= lastMark) {
      sinceLastMark--;
    } else {
      beforeMarks.compute(
          beforeMarks.higherKey(send.admission), (mark, left) -> left == 1 ? null : left - 1);
    }
  }

  private boolean unlink(PendingSend send) {
    if (send.indexedAs != null) {
      ArrayDeque<PendingSend> alike = index.get(send.indexedAs);
      alike.remove(send);
      if (alike.isEmpty()) {
        index.remove(send.indexedAs);
      }
      send.indexedAs = null;
    }
    lastIndexed = send == lastIndexed ? sends.before(send) : lastIndexed;
    return sends.remove(send);
  }
}
