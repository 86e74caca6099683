package dev.braid.cli.command;

import dev.braid.client.core.worker.HandlerEndedException;
import dev.braid.protocol.model.SubKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The messages that a program has been sent and has yet to answer for. A quick program is sent many
 * ahead, and a slow one few, since a slice cannot go to another worker while any of it is here.
 */
final class AnswerWindow {
  /** The window grows by one with each answer that takes less than this, and otherwise shrinks. */
  private static final long QUICK_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long LONGEST_POLL_NANOS = Duration.ofMillis(200).toNanos();

  private record Sent(long at, SubKey subKey, CompletableFuture<Void> answer) {}

  private final SequencedMap<String, Sent> unanswered = new LinkedHashMap<>();
  private final Set<SubKey> subKeys = new HashSet<>();
  private int size = 1;
  private long oldestNanos;
  private long polledAt = System.nanoTime();
  private boolean closed;

  /**
   * Returns the answer to wait for. That is another if the message is here already, as it may be
   * after a lost lease. A new grant knows nothing of the old one's calls, so this first waits for
   * any other message of the sub-key.
   */
  synchronized CompletableFuture<Void> add(String id, SubKey subKey, CompletableFuture<Void> answer)
      throws InterruptedException {
    while (subKeys.contains(subKey) && !unanswered.containsKey(id)) {
      wait();
    }
    if (closed) {
      throw new HandlerEndedException("the program has failed", false);
    }
    long now = System.nanoTime();
    Sent earlier = unanswered.putIfAbsent(id, new Sent(now, subKey, answer));
    subKeys.add(subKey);
    return earlier == null ? answer : earlier.answer;
  }

  synchronized void awaitRoom() throws InterruptedException {
    while (unanswered.size() >= size) {
      wait();
    }
  }

  /** Null if no such message is here. */
  synchronized CompletableFuture<Void> remove(String id) {
    if (!unanswered.containsKey(id)) {
      return null;
    }
    long now = System.nanoTime();
    oldestNanos = id.equals(oldest()) ? 0 : oldestNanos;
    Sent sent = unanswered.remove(id);
    subKeys.remove(sent.subKey);
    size = Math.clamp(now - sent.at < QUICK_NANOS ? size + 1 : size - 1, 1, Sink.MOST_UNCOMMITTED);
    notifyAll();
    return sent.answer;
  }

  /**
   * Called many times a second. The time that a message spent behind others does not count against
   * it, and nor does a pause of this process, which the program may have shared.
   */
  synchronized Optional<String> overdue(Duration limit, long now) {
    oldestNanos += unanswered.isEmpty() ? 0 : Math.min(now - polledAt, LONGEST_POLL_NANOS);
    polledAt = now;
    return oldestNanos > limit.toNanos() ? Optional.of(oldest()) : Optional.empty();
  }

  private String oldest() {
    return unanswered.firstEntry().getKey();
  }

  /** Takes no more, and returns the answers that will never come. */
  synchronized List<CompletableFuture<Void>> close() {
    List<CompletableFuture<Void>> answers = unanswered.values().stream().map(Sent::answer).toList();
    closed = true;
    oldestNanos = 0;
    unanswered.clear();
    subKeys.clear();
    notifyAll();
    return answers;
  }
}
