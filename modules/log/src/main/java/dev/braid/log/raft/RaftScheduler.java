package dev.braid.log.raft;

import dev.braid.log.LogSettings;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Ticks;
import dev.braid.protocol.port.Clock;
import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeadershipTransferState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.TransferLeadershipTask;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * MicroRaft's clock and executor, on our loop. Its tasks run at once, one after another.
 *
 * <p>Guard: its timeouts are whole seconds, so its time runs ten times as fast as ours.
 */
final class RaftScheduler extends java.time.Clock implements RaftNodeExecutor {
  private static final int SPEED = 10;
  private static final long JITTER_SHARE = 4;
  private static final long ELECTION_MILLIS = 200;
  static final int LEADER_TIMEOUT_SECONDS = 7;
  private static final int MAX_DOUBLINGS = 3;
  private static final int NO_TERM = -1;
  private static final long LONGEST_DISKS_NANOS = 2 * Clock.SECOND;

  /** Longer than the heartbeat's period, so a task is due in any such time. */
  private static final long STALL_NANOS = 150 * Clock.MILLISECOND;

  /** The room in MicroRaft's ring for more uncommitted entries. One is usual. */
  private static final int PENDING_ENTRIES = 256;

  private final ReplicaContext context;
  private final Executor whenDurable;
  private final Runnable afterTasks;
  private final Supplier<RaftNodeImpl> node;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private int term;
  private int failedTerms;
  private int tiedTerm = NO_TERM;
  private long termBegan;

  /** How long this replica took to save the term of the last election; -1 until it has. */
  private long savingNanos;

  private long skippedMillis;
  private long readAt;
  private long awakeNanos;
  private long heardUntil = Long.MIN_VALUE;
  private boolean leading;
  private boolean inStep;
  private boolean running;
  private boolean stopped;

  RaftScheduler(
      ReplicaContext context,
      Executor whenDurable,
      Runnable afterTasks,
      Supplier<RaftNodeImpl> node) {
    this.whenDurable = whenDurable;
    this.context = context;
    this.afterTasks = afterTasks;
    this.node = node;
    this.readAt = context.nanos();
  }

  /**
   * In our time: a heartbeat every 100 ms, an election after 700 ms without one, and 200 ms for
   * each. The ring has room for the entries that are restored, however many.
   */
  static RaftConfig config(LogSettings settings, int restoredEntries) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_SECONDS)
        .setLeaderElectionTimeoutMillis(ELECTION_MILLIS * SPEED)
        .setRaftNodeReportPublishPeriodSecs(86_400)
        .setCommitCountToTakeSnapshot(settings.tailEntries())
        .setMaxPendingLogEntryCount(
            PENDING_ENTRIES + Math.max(0, restoredEntries - settings.tailEntries()))
        .setAppendEntriesRequestBatchSize(256)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .build();
  }

  /** Notes the term, whether anyone is known to lead in it, and whether this replica does. */
  void observe(int newTerm, boolean led, boolean leads) {
    leading = leads;
    if (led) {
      failedTerms = 0;
    } else if (newTerm != term) {
      failedTerms++;
      termBegan = context.nanos();
      savingNanos = -1;
      whenDurable.execute(
          () -> savingNanos = term > newTerm ? savingNanos : context.nanos() - termBegan);
    }
    term = newTerm;
  }

  /**
   * Guard: its elections have a fixed time, so on a machine too slow to finish one in that time
   * they never end. Each that fails doubles the time for the next.
   */
  private long patience() {
    return 1L << Math.clamp(failedTerms - 1, 0, MAX_DOUBLINGS);
  }

  /** Whether an election may still be under way, which a new one would only spoil. */
  boolean isElecting() {
    return failedTerms > 0
        && context.nanos() - termBegan
            < patience() * ELECTION_MILLIS * Clock.MILLISECOND + disksNanos();
  }

  /**
   * Guard: its timeout leaves no time for disks, so with slow ones a candidate stands again just
   * before it would have won. A vote is saved twice, and the other disk may be as slow as this one.
   */
  private long disksNanos() {
    return Math.min(
        2 * (savingNanos < 0 ? context.nanos() - termBegan : savingNanos), LONGEST_DISKS_NANOS);
  }

  /**
   * Guard: two candidates that have split a vote would stand again within a quarter of the timeout,
   * which a busy network takes to carry a request. So the worse one waits twice as long.
   */
  void onTiedWithABetter() {
    tiedTerm = term;
  }

  void onLeaderHeard() {
    heardUntil = context.nanos() + STALL_NANOS;
  }

  /** Makes it seem that the leader has been silent for too long, until it is next heard. */
  void skipLeaderTimeout() {
    skippedMillis += TimeUnit.SECONDS.toMillis(LEADER_TIMEOUT_SECONDS);
  }

  void stop() {
    stopped = true;
    tasks.clear();
  }

  @Override
  public void execute(Runnable task) {
    // Guard: this task would count the leader's copy as synced. Raft tells it when that is so.
    if (stopped || task instanceof FlushTask) {
      return;
    }
    advance();
    tasks.add(task);
    if (!running) {
      try {
        running = true;
        while (!tasks.isEmpty()) {
          TaskRunner.run(tasks.poll(), node.get());
        }
        running = false;
        afterTasks.run();
      } catch (Throwable cause) {
        throw fail(cause);
      }
    }
  }

  /** The caller may be MicroRaft, which would catch the error. So the loop throws it too. */
  private Error fail(Throwable cause) {
    Error error =
        cause instanceof Error it
            ? it
            : new AssertionError("log " + context.log() + " failed: " + cause, cause);
    stop();
    context
        .loop()
        .execute(
            () -> {
              throw error;
            });
    return error;
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long nanos =
        unit.toNanos(delay) / SPEED * (task instanceof LeaderElectionTimeoutTask ? patience() : 1);
    if (task instanceof LeaderElectionTimeoutTask) {
      timeOutElection(task, context.nanos() + jittered(nanos));
      return;
    }
    Runnable due =
        task.getClass().getNestHost() == TransferLeadershipTask.class ? tied(task) : task;
    context
        .loop()
        .schedule(
            task instanceof HeartbeatTask ? untilHeartbeat() : jittered(nanos), () -> execute(due));
  }

  private void timeOutElection(Runnable timeout, long dueAt) {
    long left = dueAt + disksNanos() - context.nanos();
    if (left > 0) {
      context.loop().schedule(Math.min(left, Ticks.NANOS), () -> timeOutElection(timeout, dueAt));
    } else if (tiedTerm == term) {
      tiedTerm = NO_TERM;
      int lost = term;
      Runnable unlessDecided =
          () -> {
            if (term == lost) {
              execute(timeout);
            }
          };
      context
          .loop()
          .schedule(patience() * ELECTION_MILLIS * Clock.MILLISECOND + disksNanos(), unlessDecided);
    } else {
      execute(timeout);
    }
  }

  /**
   * While all is well, a node's logs beat in step, so that they share one wake-up and one packet. A
   * follower that misses its leader falls out of step, or it would stand just when the other does.
   */
  private long untilHeartbeat() {
    boolean wasInStep = inStep;
    inStep = leading || context.nanos() < heardUntil;
    if (inStep) {
      return context.loop().untilNext(Ticks.HEARTBEAT_NANOS);
    }
    return wasInStep
        ? context.host().random().nextLong(Ticks.HEARTBEAT_NANOS)
        : jittered(Ticks.HEARTBEAT_NANOS);
  }

  /** MicroRaft's own jitter shrinks with the scale, to less than a slow disk's sync. */
  private long jittered(long nanos) {
    return nanos - context.host().random().nextLong(nanos / JITTER_SHARE + 1);
  }

  /** Guard: a transfer's retry outlives it, and would then report an error or drive the next. */
  private Runnable tied(Runnable retry) {
    LeadershipTransferState own = node.get().state().leadershipTransferState();
    return () -> {
      if (node.get().state().leadershipTransferState() == own) {
        retry.run();
      }
    };
  }

  @Override
  public long millis() {
    advance();
    return (1L << 40) + skippedMillis + awakeNanos / (Clock.MILLISECOND / SPEED);
  }

  /** Guard: a replica that has been stalled heard nothing, and would blame its peers for that. */
  private void advance() {
    long now = context.nanos();
    awakeNanos += Math.min(now - readAt, STALL_NANOS);
    readAt = now;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public java.time.Clock withZone(ZoneId zone) {
    return this;
  }
}
