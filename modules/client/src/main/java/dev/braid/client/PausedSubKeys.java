package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.api.Message;
import dev.braid.protocol.model.SubKey;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The sub-keys that have failed sends which the application has yet to resend or give up. Such a
 * sub-key admits only its oldest failed message, so no way of retrying can reorder it or leave a
 * gap. A failure is known by its sequence: the counter in the ID of the message's first attempt.
 * Guarded by the producer's lock.
 */
final class PausedSubKeys {
  private final long maxFailures;

  /** Each failure, and whether it is in doubt. The sub-key that has been idle longest is first. */
  private final Map<SubKey, NavigableMap<Long, Boolean>> paused = new LinkedHashMap<>();

  private long failures;

  /** Past {@code maxFailures}, the sub-key that has been idle longest is resumed. */
  PausedSubKeys(long maxFailures) {
    this.maxFailures = maxFailures;
  }

  /** As a record holds it: UTF-8 has '?' for half of a surrogate pair. */
  static SubKey asStored(String key, String subKey) {
    return new SubKey(
        new String(key.getBytes(UTF_8), UTF_8), new String(subKey.getBytes(UTF_8), UTF_8));
  }

  static SubKey subKeyOf(Message message) {
    return asStored(message.key(), message.subKey());
  }

  boolean isPaused(Message message) {
    return !paused.isEmpty() && paused.containsKey(subKeyOf(message));
  }

  /** Whether this failure has yet to be resent or given up. */
  boolean awaits(Message message, long sequence) {
    NavigableMap<Long, Boolean> sequences = paused.get(subKeyOf(message));
    return sequences != null && sequences.containsKey(sequence);
  }

  /** Whether an earlier message of its sub-key must be resent first. */
  boolean blocks(Message message, long sequence) {
    return isPaused(message) && paused.get(subKeyOf(message)).firstKey() < sequence;
  }

  /** Whether any attempt at a failure that it awaits may have been stored. */
  boolean isInDoubt(Message message, long sequence) {
    return awaits(message, sequence) && paused.get(subKeyOf(message)).get(sequence);
  }

  void onFailed(SubKey subKey, long sequence, boolean inDoubt) {
    NavigableMap<Long, Boolean> sequences = take(subKey);
    sequences.merge(sequence, inDoubt, Boolean::logicalOr);
    if (sequences.size() > maxFailures) {
      sequences.pollLastEntry();
    }
    put(subKey, sequences);
  }

  void onResent(SubKey subKey, long sequence) {
    NavigableMap<Long, Boolean> sequences = take(subKey);
    sequences.remove(sequence);
    put(subKey, sequences);
  }

  /** Returns whether it was paused. */
  boolean resume(SubKey subKey) {
    return !take(subKey).isEmpty();
  }

  private NavigableMap<Long, Boolean> take(SubKey subKey) {
    NavigableMap<Long, Boolean> sequences =
        Objects.requireNonNullElseGet(paused.remove(subKey), TreeMap::new);
    failures -= sequences.size();
    return sequences;
  }

  private void put(SubKey subKey, NavigableMap<Long, Boolean> sequences) {
    Iterator<NavigableMap<Long, Boolean>> idlest = paused.values().iterator();
    while (failures + sequences.size() > maxFailures && idlest.hasNext()) {
      failures -= idlest.next().size();
      idlest.remove();
    }
    if (!sequences.isEmpty()) {
      paused.put(subKey, sequences);
      failures += sequences.size();
    }
  }
}
