package dev.braid.client;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.SubKey;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The sub-keys that have failed sends which the application has yet to resend or give up. Such a
 * sub-key admits only its oldest failed message, so no way of retrying can reorder it or leave a
 * gap. A message is known by the counter of its ID. Guarded by the producer's lock.
 */
final class PausedSubKeys {
  private final Map<SubKey, NavigableSet<Long>> paused = new HashMap<>();

  /** For those with a failure that cannot be resent, why not. Only a resume lets them go on. */
  private final Map<SubKey, String> stuck = new HashMap<>();

  private long failures;

  long failures() {
    return failures;
  }

  boolean isPaused(Message message) {
    return !paused.isEmpty() && paused.containsKey(SubKey.of(message));
  }

  boolean isPaused(SubKey subKey) {
    return paused.containsKey(subKey);
  }

  boolean awaits(SubKey subKey, long counter) {
    return paused.containsKey(subKey) && paused.get(subKey).contains(counter);
  }

  /** Of a message that it {@link #awaits}. */
  boolean isNext(SubKey subKey, long counter) {
    return paused.get(subKey).first() == counter;
  }

  void onFailed(SubKey subKey, long counter) {
    failures += paused.computeIfAbsent(subKey, unused -> new TreeSet<>()).add(counter) ? 1 : 0;
  }

  void onStuck(SubKey subKey, String reason) {
    stuck.putIfAbsent(subKey, reason);
  }

  /** Null unless it has a failure that cannot be resent. */
  String whyStuck(SubKey subKey) {
    return stuck.get(subKey);
  }

  void onResent(SubKey subKey, long counter) {
    paused.get(subKey).remove(counter);
    failures--;
    paused.remove(subKey, Set.of());
  }

  /** Gives up a sub-key's failed messages, but for those that the application has not heard of. */
  void resume(SubKey subKey, long unreportedFrom, long unreportedTo) {
    stuck.remove(subKey);
    NavigableSet<Long> counters = paused.get(subKey);
    if (counters != null) {
      failures -= counters.size();
      counters.headSet(unreportedFrom).clear();
      counters.tailSet(unreportedTo).clear();
      failures += counters.size();
      paused.remove(subKey, Set.of());
    }
  }
}
