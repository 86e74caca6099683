package dev.braid.audit.drive;

import dev.braid.api.Braid;
import dev.braid.api.ProducerOptions;
import dev.braid.audit.history.Event.Trouble;
import dev.braid.audit.history.History;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The applications that repeat their sends: a name with one copy, one with two, and a resender. */
final class Senders {
  /** Keeps each stream's serials apart from the shop's, and from the others'. */
  private static final long SERIALS = 10_000_000;

  private final History history;
  private final List<Attempts> streams;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final long start = History.now();
  private volatile long end = Long.MAX_VALUE;
  private volatile boolean closed;

  Senders(Braid braid, String topic, History history) {
    this.history = history;
    ProducerOptions impatient = ProducerOptions.DEFAULT.withDeadline(Shop.IMPATIENCE);
    Attempts alone = new Attempts("alone", SERIALS, true, history);
    Attempts copied = new Attempts("copied", 2 * SERIALS, true, history);
    Attempts resent = new Attempts("resent", 3 * SERIALS, false, history);
    streams = List.of(alone, copied, resent);
    Stream.of(
            new Outbox(() -> braid.namedProducer(topic, "alone"), alone),
            new Outbox(() -> braid.namedProducer(topic, "copied"), copied),
            new Outbox(() -> braid.namedProducer(topic, "copied", impatient), copied),
            new Resender(braid.producer(topic, impatient), resent))
        .forEach(sender -> threads.execute(() -> drive(sender)));
  }

  private void drive(Sender sender) {
    try {
      while (!closed) {
        sender.sendUpTo((Math.min(end, History.now()) - start) / Attempts.EVERY);
        LockSupport.parkNanos(Attempts.EVERY * 1_000);
      }
    } catch (RuntimeException e) {
      history.add(new Trouble("a sender stopped: " + e));
    } finally {
      sender.abort();
    }
  }

  /** Makes no more messages, and waits for the rest to be saved. */
  void close() {
    end = History.now();
    Patience.until(
        ProducerOptions.DEFAULT.deadline(),
        () -> streams.stream().allMatch(it -> it.areAllSaved((end - start) / Attempts.EVERY)));
    closed = true;
    threads.close();
    streams.forEach(Attempts::close);
  }
}
