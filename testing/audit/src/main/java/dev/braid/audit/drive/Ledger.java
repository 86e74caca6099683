package dev.braid.audit.drive;

import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Crashed;
import dev.braid.audit.history.Event.Group;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.History;
import dev.braid.client.Braid;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** One group of workers, slow enough that a small sale makes lanes split. */
final class Ledger {
  /** How its handlers are called. In all but the first style, some calls throw or are slow. */
  enum Style {
    SERIAL(10, 1, Duration.ofMillis(1)),
    BATCHES(3, 4, Duration.ofMillis(10)),
    CONCURRENT(3, 32, Duration.ofMillis(4));

    final int workers;
    final int concurrency;
    final Duration work;

    Style(int workers, int concurrency, Duration work) {
      this.workers = workers;
      this.concurrency = concurrency;
      this.work = work;
    }
  }

  private static final int THROW_ONE_IN = 1_009;
  private static final int SLOW_ONE_IN = 20_011;

  /** Longer than a lease, and well within the handler's timeout. */
  private static final Duration SLOW_WORK = Duration.ofSeconds(3);

  private final Braid braid;
  private final String topic;
  private final Group group;
  private final Style style;
  private final History history;
  private final Deque<Worker> workers = new ArrayDeque<>();
  private final BitSet handled = new BitSet();
  private final Set<Long> thrown = ConcurrentHashMap.newKeySet();
  private final Set<Long> slowed = ConcurrentHashMap.newKeySet();
  private long hired;

  Ledger(Braid braid, String topic, Group group, Style style, History history) {
    this.braid = braid;
    this.topic = topic;
    this.group = group;
    this.style = style;
    this.history = history;
    history.add(group);
    while (workers.size() < style.workers) {
      hire();
      workers.getLast().ready().join();
    }
  }

  private void hire() {
    long worker = hired++;
    WorkerOptions options =
        WorkerOptions.DEFAULT
            .withGroup(new GroupSettings(GroupSettings.BEGINNING, group.strict()))
            .withConcurrency(style.concurrency);
    workers.add(
        style == Style.BATCHES
            ? braid.batchWorker(topic, group.name(), options, batch -> handle(worker, batch))
            : braid.worker(topic, group.name(), options, one -> handle(worker, List.of(one))));
  }

  private void handle(long worker, List<Delivery> batch) {
    long call = History.now();
    long[] began = batch.stream().mapToLong(_ -> History.now()).toArray();
    List<Copy> copies = batch.stream().map(Payload::copyOf).toList();
    boolean slow = firstOneIn(SLOW_ONE_IN, copies, slowed);
    boolean throwing = firstOneIn(THROW_ONE_IN, copies, thrown);
    long end = System.nanoTime() + (slow ? SLOW_WORK : style.work).toNanos();
    while (end - System.nanoTime() > 0) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
    long ended = History.now();
    for (int i = 0; i < began.length; i++) {
      history.add(
          new Handled(group.name(), worker, copies.get(i), call, began[i], ended, throwing));
    }
    if (throwing) {
      throw new IllegalStateException("the audit fails this call on purpose");
    }
    synchronized (handled) {
      copies.stream().filter(it -> it.serial() >= 0).forEach(it -> handled.set((int) it.serial()));
    }
  }

  /** Whether a call holds one of every so many messages, and is the first that does. */
  private boolean firstOneIn(int every, List<Copy> copies, Set<Long> seen) {
    return style != Style.SERIAL
        && copies.stream().anyMatch(it -> it.serial() % every == 0 && seen.add(it.serial()));
  }

  /** Crashes the oldest worker, and starts another. */
  void crashOne() {
    history.add(new Crashed(group.name(), hired - workers.size(), History.now()));
    workers.remove().abort();
    hire();
  }

  /** Replaces the oldest worker as a deployment would, which is no failure. */
  void closeOne() {
    hire();
    workers.remove().close();
  }

  boolean hasHandled(BitSet serials) {
    BitSet missing = (BitSet) serials.clone();
    synchronized (handled) {
      missing.andNot(handled);
    }
    return missing.isEmpty();
  }
}
