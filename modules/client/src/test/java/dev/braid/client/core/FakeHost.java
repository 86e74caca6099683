package dev.braid.client.core;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A host on which only the test sets the clock, runs tasks and timers, and answers connections. */
public final class FakeHost implements Loop, Connection {
  public final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  public final Queue<Runnable> timers = new ArrayDeque<>();
  public final List<Connection.Listener> dialled = new ArrayList<>();
  public final List<Address> addresses = new ArrayList<>();
  public final List<byte[]> sent = new ArrayList<>();
  public final Host host = new Host(this, this::dial, new Random(1));
  public long now = 1;
  public boolean costly;

  /** Runs whenever the clock is read, and may throw. */
  public Runnable onClockRead = () -> {};

  /** Runs whenever a task is submitted, and may throw. */
  public Runnable onExecute = () -> {};

  public void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private Connection dial(Address address, Connection.Listener listener) {
    dialled.add(listener);
    addresses.add(address);
    return this;
  }

  @Override
  public void execute(Runnable task) {
    onExecute.run();
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(task);
  }

  @Override
  public long nanos() {
    onClockRead.run();
    return now;
  }

  @Override
  public long wallMillis() {
    return now / MILLISECOND;
  }

  @Override
  public void send(byte[] frame) {
    sent.add(frame);
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void expedite() {}

  @Override
  public boolean isCostlyToReplace() {
    return costly;
  }

  @Override
  public void close() {}
}
