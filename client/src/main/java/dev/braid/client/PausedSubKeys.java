package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The sub-keys that have failed sends which the application has yet to send again or give up. Such
 * a sub-key admits only its oldest failed message, so no way of retrying can reorder it or leave a
 * gap. Messages are recognised by a fingerprint of their contents. Guarded by the producer's lock.
 *
 * <p>A refused message that equals an awaited one is a <i>repeat</i>: an early retry, or a new
 * message. It may be sent again in its place, but is not awaited.
 */
final class PausedSubKeys {
  private static final MessageId ANY_ID = new MessageId(1, 0);

  /** An awaited message, and how often each repeat was refused just before it. */
  private record Failure(long fingerprint, Map<Long, Integer> repeatsBefore) {
    boolean hasRepeat(long of) {
      return repeatsBefore.getOrDefault(of, 0) > 0;
    }
  }

  /** One sub-key's failed messages, in send order. Some may be equal. */
  private static final class Failures {
    final ArrayDeque<Failure> inOrder = new ArrayDeque<>(1);
    final Map<Long, Integer> copies = new HashMap<>(2);
    Map<Long, Integer> repeatsAtEnd = Map.of();

    /** The entries in all its maps of repeats. */
    int repeats;

    void addLast(long fingerprint) {
      inOrder.addLast(new Failure(fingerprint, repeatsAtEnd));
      copies.put(fingerprint, 1);
      repeatsAtEnd = Map.of();
    }

    void addRepeat(long fingerprint) {
      repeatsAtEnd = repeatsAtEnd.isEmpty() ? new HashMap<>(2) : repeatsAtEnd;
      repeats += repeatsAtEnd.merge(fingerprint, 1, Integer::sum) == 1 ? 1 : 0;
    }

    void removeFirst() {
      Failure first = inOrder.removeFirst();
      copies.compute(first.fingerprint, (it, n) -> n == 1 ? null : n - 1);
      repeats -= first.repeatsBefore.size();
    }
  }

  private final long maxMessages;

  /** The sub-key that has been idle longest is first. */
  private final Map<SubKey, Failures> paused = new LinkedHashMap<>();

  private long messages;

  /** Bounded apart from the messages, so that early retries resume no sub-key. */
  private long repeats;

  /** Past {@code maxMessages}, the sub-key that has been idle longest is resumed. */
  PausedSubKeys(long maxMessages) {
    this.maxMessages = maxMessages;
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

  /** Whether this is the message that its sub-key is waiting for, or a repeat just before it. */
  boolean awaits(Message message) {
    if (!isPaused(message)) {
      return false;
    }
    Failure first = paused.get(subKeyOf(message)).inOrder.getFirst();
    long fingerprint = fingerprint(message);
    return first.fingerprint == fingerprint || first.hasRepeat(fingerprint);
  }

  /** A message that it {@link #awaits} has been sent again. */
  void onResent(Message message) {
    Failures failures = take(subKeyOf(message));
    Failure first = failures.inOrder.getFirst();
    long fingerprint = fingerprint(message);
    if (first.hasRepeat(fingerprint)) {
      first.repeatsBefore.merge(fingerprint, -1, Integer::sum);
    } else {
      failures.removeFirst();
    }
    put(subKeyOf(message), failures);
  }

  /** A send was not admitted. It goes behind the earlier failures. */
  void onRefused(Message message) {
    Failures failures = take(subKeyOf(message));
    long fingerprint = fingerprint(message);
    if (!failures.copies.containsKey(fingerprint)) {
      if (failures.inOrder.size() < maxMessages) {
        failures.addLast(fingerprint);
      }
    } else if (repeats + failures.repeats < maxMessages) {
      failures.addRepeat(fingerprint);
    }
    put(subKeyOf(message), failures);
  }

  /** Admitted sends of one sub-key have failed. They precede any that is still to be resent. */
  void onFailed(SubKey subKey, List<Message> inOrder) {
    Failures failures = take(subKey);
    for (int i = inOrder.size() - 1; i >= 0; i--) {
      long fingerprint = fingerprint(inOrder.get(i));
      failures.inOrder.addFirst(new Failure(fingerprint, Map.of()));
      failures.copies.merge(fingerprint, 1, Integer::sum);
    }
    put(subKey, failures);
  }

  void resume(SubKey subKey) {
    take(subKey);
  }

  private Failures take(SubKey subKey) {
    Failures failures = Objects.requireNonNullElseGet(paused.remove(subKey), Failures::new);
    count(failures, -1);
    return failures;
  }

  private void put(SubKey subKey, Failures failures) {
    Iterator<Failures> idlest = paused.values().iterator();
    while (messages + failures.inOrder.size() > maxMessages && idlest.hasNext()) {
      count(idlest.next(), -1);
      idlest.remove();
    }
    if (!failures.inOrder.isEmpty()) {
      paused.put(subKey, failures);
      count(failures, 1);
    }
  }

  private void count(Failures failures, long sign) {
    messages += sign * failures.inOrder.size();
    repeats += sign * failures.repeats;
  }

  private static long fingerprint(Message message) {
    Map<String, byte[]> headers = new TreeMap<>(message.headers());
    Message canonical = new Message(message.key(), message.subKey(), headers, message.value());
    byte[] record = Records.encode(ANY_ID, canonical);
    return Records.fingerprint(record, 0, record.length);
  }
}
