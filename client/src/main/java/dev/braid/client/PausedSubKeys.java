package dev.braid.client;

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
 * gap. Messages are recognised by a checksum of their contents. Guarded by the producer's lock.
 */
final class PausedSubKeys {
  private static final MessageId ANY_ID = new MessageId(1, 0);

  /** The checksums of one sub-key's failed messages, in send order. Some may be equal. */
  private static final class Failures {
    final ArrayDeque<Integer> inOrder = new ArrayDeque<>(1);
    final Map<Integer, Integer> copies = new HashMap<>(2);
  }

  private final long maxMessages;

  /** The sub-key that has been idle longest is first. */
  private final Map<SubKey, Failures> paused = new LinkedHashMap<>();

  private long messages;

  /** Past {@code maxMessages}, the sub-key that has been idle longest is resumed. */
  PausedSubKeys(long maxMessages) {
    this.maxMessages = maxMessages;
  }

  boolean isPaused(Message message) {
    return !paused.isEmpty() && paused.containsKey(SubKey.of(message));
  }

  /** Whether this is the message that its sub-key is waiting for. */
  boolean awaits(Message message) {
    return isPaused(message)
        && paused.get(SubKey.of(message)).inOrder.getFirst() == checksum(message);
  }

  /** The awaited message has been sent again. */
  void onResent(Message message) {
    Failures failures = take(SubKey.of(message));
    failures.copies.compute(failures.inOrder.removeFirst(), (it, n) -> n == 1 ? null : n - 1);
    put(SubKey.of(message), failures);
  }

  /** A send was not admitted. Unless it was a retry, it goes behind the earlier failures. */
  void onRefused(Message message) {
    Failures failures = take(SubKey.of(message));
    int checksum = checksum(message);
    if (failures.inOrder.size() < maxMessages && failures.copies.putIfAbsent(checksum, 1) == null) {
      failures.inOrder.addLast(checksum);
    }
    put(SubKey.of(message), failures);
  }

  /** Admitted sends of one sub-key have failed. They precede any that is still to be resent. */
  void onFailed(SubKey subKey, List<Message> inOrder) {
    Failures failures = take(subKey);
    for (int i = inOrder.size() - 1; i >= 0; i--) {
      failures.inOrder.addFirst(checksum(inOrder.get(i)));
      failures.copies.merge(failures.inOrder.getFirst(), 1, Integer::sum);
    }
    put(subKey, failures);
  }

  void resume(SubKey subKey) {
    take(subKey);
  }

  private Failures take(SubKey subKey) {
    Failures failures = Objects.requireNonNullElseGet(paused.remove(subKey), Failures::new);
    messages -= failures.inOrder.size();
    return failures;
  }

  private void put(SubKey subKey, Failures failures) {
    Iterator<Failures> idlest = paused.values().iterator();
    while (messages + failures.inOrder.size() > maxMessages && idlest.hasNext()) {
      messages -= idlest.next().inOrder.size();
      idlest.remove();
    }
    if (!failures.inOrder.isEmpty()) {
      paused.put(subKey, failures);
      messages += failures.inOrder.size();
    }
  }

  private static int checksum(Message message) {
    Map<String, byte[]> headers = new TreeMap<>(message.headers());
    Message canonical = new Message(message.key(), message.subKey(), headers, message.value());
    return Records.checksum(Records.encode(ANY_ID, canonical), 0);
  }
}
