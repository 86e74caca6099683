package dev.braid.audit.drive;

import dev.braid.audit.history.Event.Copy;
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
import java.util.concurrent.locks.LockSupport;

/** One group of workers, slow enough that a small sale makes lanes split. */
final class Ledger {
  private static final int WORKERS = 10;
  private static final Duration WORK = Duration.ofMillis(1);

  private final Braid braid;
  private final String topic;
  private final Group group;
  private final History history;
  private final Deque<Worker> workers = new ArrayDeque<>();
  private final BitSet handled = new BitSet();
  private long hired;

  Ledger(Braid braid, String topic, Group group, History history) {
    this.braid = braid;
    this.topic = topic;
    this.group = group;
    this.history = history;
    history.add(group);
    while (workers.size() < WORKERS) {
      hire();
      workers.getLast().ready().join();
    }
  }

  private void hire() {
    long worker = hired++;
    WorkerOptions options =
        WorkerOptions.DEFAULT.withGroup(new GroupSettings(GroupSettings.BEGINNING, group.strict()));
    workers.add(braid.worker(topic, group.name(), options, delivery -> handle(worker, delivery)));
  }

  private void handle(long worker, Delivery delivery) {
    long began = History.now();
    Copy copy = Payload.copyOf(delivery);
    LockSupport.parkNanos(WORK.toNanos());
    history.add(new Handled(group.name(), worker, copy, began, History.now()));
    if (copy.serial() >= 0) {
      synchronized (handled) {
        handled.set((int) copy.serial());
      }
    }
  }

  /** Crashes the oldest worker, and starts another. */
  void crashOne() {
    workers.remove().abort();
    hire();
  }

  boolean hasHandled(BitSet serials) {
    BitSet missing = (BitSet) serials.clone();
    synchronized (handled) {
      missing.andNot(handled);
    }
    return missing.isEmpty();
  }
}
