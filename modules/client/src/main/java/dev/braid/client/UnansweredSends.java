package dev.braid.client;

import dev.braid.client.core.producer.IntrusiveList;
import dev.braid.protocol.model.SubKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A producer's unanswered sends, oldest first. Guarded by the producer's lock. */
final class UnansweredSends {
  private final IntrusiveList<PendingSend> sends = new IntrusiveList<>();

  /** The sends up to {@link #lastIndexed}. It is extended only when a send fails. */
  private final Map<SubKey, ArrayDeque<PendingSend>> index = new HashMap<>();

  /** Null if no send is indexed. */
  private PendingSend lastIndexed;

  /** Null if there is none. */
  PendingSend oldest() {
    return sends.first();
  }

  List<PendingSend> all() {
    return sends.toList();
  }

  void add(PendingSend send) {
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
    return List.copyOf(index.get(subKey));
  }

  /** It does not read the index, which an error may have left half built. */
  void clear() {
    sends.clear();
    lastIndexed = null;
    index.clear();
  }

  void remove(PendingSend send) {
    if (send.indexedAs != null) {
      ArrayDeque<PendingSend> alike = index.get(send.indexedAs);
      alike.remove(send);
      if (alike.isEmpty()) {
        index.remove(send.indexedAs);
      }
      send.indexedAs = null;
    }
    lastIndexed = send == lastIndexed ? sends.before(send) : lastIndexed;
    sends.remove(send);
  }
}
