package dev.braid.net;

import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * A loop beside a node's, with no sockets. <em>At home</em> the node's thread runs it, and so it
 * wakes no other. <em>Apart</em> it has a thread of its own. It moves only between tasks, with its
 * timers and its queues, so what runs on it cannot tell. {@link SideLoops} decides.
 */
public final class SideLoop implements Loop {
  /** Of its own tasks, so many run before its timers and the node's messages have their turn. */
  private static final int TASKS_PER_TURN = 64;

  private static final long NEVER = Long.MAX_VALUE;

  private record Timer(long dueAt, long number, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return dueAt != other.dueAt
          ? Long.compare(dueAt, other.dueAt)
          : Long.compare(number, other.number);
    }
  }

  private record Batch(long postedAt, List<Runnable> tasks) {}

  private final String name;
  private final NettyLoop node;
  private final Consumer<Throwable> onFailure;
  private final Runnable turnAtHome = this::turnAtHome;

  // Any thread's.
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isTurnAsked = new AtomicBoolean();

  /** A batch stays until it has run. {@link SideLoops} reads no more while one has waited long. */
  private final Queue<Batch> posted = new ConcurrentLinkedQueue<>();

  /** Null at home. The node's loop sets it. */
  private volatile Thread thread;

  private volatile boolean isStopped;

  // Whichever thread has it adds to these: its time in turns, and between being woken and running.
  private volatile long workedNanos;
  private volatile long wakingNanos;

  // Those of whichever thread has it.
  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private final Mailbox toNode;
  private long timersSet;
  private boolean isGoingHome;

  /** Null between turns. Another thread may read an old value, but never itself. */
  private Thread runner;

  /** When the task in hand began. */
  private long heldNanos;

  // The node's.
  private List<Runnable> gathered = new ArrayList<>();
  private long alarmAt = NEVER;
  private boolean isRecalled;

  SideLoop(String name, NettyLoop node, Consumer<Throwable> onFailure) {
    this.name = name;
    this.node = node;
    this.onFailure = onFailure;
    this.toNode = new Mailbox(node);
  }

  /** With no network. Take only one. */
  public Host newHost() {
    return new Host(this, null, new WideRandom());
  }

  /**
   * On the node's loop. At home the task runs at once, and so at the expense of the principal whose
   * turn it is.
   */
  public void fromNode(Runnable task) {
    if (thread != null) {
      gathered.add(task);
    } else {
      long began = begin();
      run(task);
      endAtHome(began);
    }
  }

  /** On this loop. The node runs the task later, in order. */
  public void toNode(Runnable task) {
    toNode.add(task);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    Thread own = thread;
    if (own == null) {
      askForTurn();
    } else if (own != Thread.currentThread()) {
      LockSupport.unpark(own);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long now = nanos();
    timers.add(new Timer(now + Math.min(Math.max(0, delayNanos), NEVER - now), timersSet++, task));
    if (runner == null) {
      setAlarm(); // The node is setting it up.
    }
  }

  @Override
  public long nanos() {
    return isCurrentThread() ? heldNanos : NettyLoop.runningNanos();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long busyNanos() {
    return workedNanos + wakingNanos;
  }

  long workedNanos() {
    return workedNanos;
  }

  @Override
  public boolean isCurrentThread() {
    return runner == Thread.currentThread();
  }

  private long begin() {
    runner = Thread.currentThread();
    heldNanos = NettyLoop.runningNanos();
    return heldNanos;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread has the loop at a time.
  private long end(long began) {
    long now = NettyLoop.runningNanos();
    runner = null;
    workedNanos += now - began;
    return now;
  }

  private void run(Runnable task) {
    try {
      if (!isStopped) {
        task.run();
      }
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }

  private void runNow(Runnable task) {
    heldNanos = NettyLoop.runningNanos();
    run(task);
  }

  /** What each task has for the node leaves at once, since a commit may be waiting for it. */
  private void runTasksAndTimers() {
    Runnable task;
    for (int left = TASKS_PER_TURN; left > 0 && (task = tasks.poll()) != null; left--) {
      runNow(task);
      toNode.post();
    }
    long now = NettyLoop.runningNanos();
    for (long before = timersSet; nextDueAt() <= now && timers.element().number < before; ) {
      runNow(timers.remove().task);
      toNode.post();
    }
  }

  private long nextDueAt() {
    return timers.isEmpty() ? NEVER : timers.element().dueAt;
  }

  private void runBatch() {
    Batch batch = posted.peek();
    if (batch != null) {
      for (Runnable task : batch.tasks) {
        runNow(task);
      }
      posted.remove();
      toNode.post();
    }
  }

  private void askForTurn() {
    if (isTurnAsked.compareAndSet(false, true)) {
      node.later(turnAtHome);
    }
  }

  private void turnAtHome() {
    isTurnAsked.set(false);
    if (thread == null) {
      long began = begin();
      runTasksAndTimers();
      endAtHome(began);
      if (!tasks.isEmpty()) {
        askForTurn();
      }
    }
  }

  private void endAtHome(long began) {
    end(began);
    toNode.post();
    setAlarm();
  }

  private void setAlarm() {
    long dueAt = nextDueAt();
    if (dueAt < alarmAt) {
      alarmAt = dueAt;
      node.schedule(dueAt - node.nanos(), () -> onAlarm(dueAt));
    }
  }

  /** An alarm that an earlier one has replaced does nothing, since that one sets the next. */
  private void onAlarm(long dueAt) {
    if (alarmAt == dueAt) {
      alarmAt = NEVER;
      turnAtHome();
    }
  }

  /** Its own thread's whole life. */
  private void workApart() {
    while (!isStopped && !isGoingHome) {
      long began = begin();
      runBatch();
      runTasksAndTimers();
      sleep(end(began));
    }
    toNode.add(this::arriveHome);
    toNode.post();
  }

  /** It may have had work long before it wakes, if it then had no core. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void sleep(long now) {
    long dueAt = nextDueAt();
    if (isGoingHome || dueAt <= now || !tasks.isEmpty() || !posted.isEmpty()) {
      return;
    }
    LockSupport.parkNanos(dueAt - now);
    Batch first = posted.peek();
    long wantedAt = Math.min(dueAt, first == null ? NEVER : first.postedAt);
    wakingNanos += Math.max(0, NettyLoop.runningNanos() - Math.max(now, wantedAt));
  }

  // The rest runs on the node's loop, and never within one of this loop's tasks.

  boolean isApart() {
    return thread != null;
  }

  /** Whether it is apart, and has not been asked back. */
  boolean isStaying() {
    return isApart() && !isRecalled;
  }

  void sendApart() {
    if (!isApart() && !isStopped) {
      Thread own = new Thread(this::workApart, name);
      own.setDaemon(true);
      own.setUncaughtExceptionHandler((unused, failure) -> onFailure.accept(failure));
      thread = own;
      own.start();
    }
  }

  void recall() {
    if (isStaying()) {
      isRecalled = true;
      gathered.add(() -> isGoingHome = true);
    }
  }

  /** What the node has sent meanwhile runs first, since all that follows runs at once. */
  private void arriveHome() {
    post();
    thread = null;
    isRecalled = false;
    isGoingHome = false;
    long began = begin();
    while (!posted.isEmpty()) {
      runBatch();
    }
    endAtHome(began);
    askForTurn();
  }

  boolean hasUnposted() {
    return !gathered.isEmpty();
  }

  void post() {
    if (hasUnposted()) {
      posted.add(new Batch(NettyLoop.runningNanos(), gathered));
      gathered = new ArrayList<>();
      LockSupport.unpark(thread);
    }
  }

  /** For how long its oldest message from the node has waited. */
  long lagNanos() {
    Batch first = posted.peek();
    return first == null ? 0 : NettyLoop.runningNanos() - first.postedAt;
  }

  /** It runs nothing more, once the task in hand has ended. Waits so long for that. */
  void stop(long patienceMillis) {
    isStopped = true;
    Thread own = thread;
    if (own != null) {
      LockSupport.unpark(own);
      try {
        own.join(patienceMillis);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
