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
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * MicroRaft's clock and executor, on our event loop. Tasks run at once, one after another.
 *
 * <p>Guard: MicroRaft's timeouts are whole seconds, so its clock runs ten times as fast as ours.
 */
final class RaftScheduler extends java.time.Clock implements RaftNodeExecutor {
  private static final int SPEED = 10;
  private static final long JITTER_SHARE = 4;
  private static final long ELECTION_MILLIS = 200;
  static final int LEADER_TIMEOUT_SECONDS = 7;
  private static final int MAX_DOUBLINGS = 3;

  /** A longer gap between tasks is a stall, since the heartbeat task runs more often than this. */
  private static final long STALL_NANOS = 150 * Clock.MILLISECOND;

  /** The capacity of MicroRaft's ring buffer for uncommitted entries. There is usually just one. */
  private static final int MAX_PENDING_ENTRIES = 256;

  private final ReplicaContext context;
  private final Runnable afterTasks;
  private final Supplier<RaftNodeImpl> node;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private int term;
  private int failedTerms;
  private long termBegan;
  private long skippedMillis;
  private long readAt;
  private long awakeNanos;
  private long heardUntil = Long.MIN_VALUE;
  private boolean leading;
  private boolean aligned;
  private boolean running;
  private boolean stopped;

  RaftScheduler(ReplicaContext context, Runnable afterTasks, Supplier<RaftNodeImpl> node) {
    this.context = context;
    this.afterTasks = afterTasks;
    this.node = node;
    this.readAt = context.nanos();
  }

  /**
   * In real time: a heartbeat every 100 ms, an election after 700 ms without one, and 200 ms per
   * election. The ring buffer is sized to hold all restored entries.
   */
  static RaftConfig config(LogSettings settings, int restoredEntries) {
    // Proportional, so that a test that shrinks the tail can also fill the ring buffer.
    int pendingEntries = Math.clamp(settings.tailEntries() / 4, 4, MAX_PENDING_ENTRIES);
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_SECONDS)
        .setLeaderElectionTimeoutMillis(ELECTION_MILLIS * SPEED)
        .setRaftNodeReportPublishPeriodSecs(86_400)
        .setCommitCountToTakeSnapshot(settings.tailEntries())
        .setMaxPendingLogEntryCount(
            pendingEntries + Math.max(0, restoredEntries - settings.tailEntries()))
        .setAppendEntriesRequestBatchSize(256)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .build();
  }

  /** Records the term, whether it has a known leader, and whether this replica is that leader. */
  void observe(int newTerm, boolean led, boolean leads) {
    leading = leads;
    if (led) {
      failedTerms = 0;
    } else if (newTerm != term) {
      failedTerms++;
      termBegan = context.nanos();
    }
    term = newTerm;
  }

  /**
   * Guard: MicroRaft's election timeout is fixed, so on a slow enough machine no election ever
   * finishes. This multiplier adds exponential backoff.
   */
  private long electionBackoff() {
    return 1L << Math.clamp(failedTerms - 1, 0, MAX_DOUBLINGS);
  }

  /** Whether an election may still be under way, which a new one would only spoil. */
  boolean isElecting() {
    return failedTerms > 0
        && context.nanos() - termBegan < electionBackoff() * ELECTION_MILLIS * Clock.MILLISECOND;
  }

  void onLeaderHeard() {
    heardUntil = context.nanos() + STALL_NANOS;
  }

  /** Advances MicroRaft's clock so that the leader's heartbeat has timed out. */
  void skipLeaderTimeout() {
    skippedMillis += TimeUnit.SECONDS.toMillis(LEADER_TIMEOUT_SECONDS);
  }

  void stop() {
    stopped = true;
    tasks.clear();
  }

  @Override
  public void execute(Runnable task) {
    // Guard: FlushTask would count the leader's copy before its fsync. Raft counts it later.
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
        unit.toNanos(delay)
            / SPEED
            * (task instanceof LeaderElectionTimeoutTask ? electionBackoff() : 1);
    Runnable due =
        task.getClass().getNestHost() == TransferLeadershipTask.class
            ? boundToTransfer(task)
            : task;
    context
        .loop()
        .schedule(
            task instanceof HeartbeatTask ? untilHeartbeat() : jittered(nanos), () -> execute(due));
  }

  /**
   * A node's healthy logs align their heartbeats, to share one wake-up and one packet. A follower
   * that misses its leader randomizes its timer, to avoid a split vote.
   */
  private long untilHeartbeat() {
    boolean wasAligned = aligned;
    aligned = leading || context.nanos() < heardUntil;
    if (aligned) {
      return context.loop().untilNext(Ticks.HEARTBEAT_NANOS);
    }
    return wasAligned
        ? context.host().random().nextLong(Ticks.HEARTBEAT_NANOS)
        : jittered(Ticks.HEARTBEAT_NANOS);
  }

  /** Adds jitter. MicroRaft's own is scaled down with its clock, to less than a slow fsync. */
  private long jittered(long nanos) {
    return nanos - context.host().random().nextLong(nanos / JITTER_SHARE + 1);
  }

  /**
   * Guard: a leadership transfer's retry task outlives the transfer, and would then report an error
   * or drive the next one.
   */
  private Runnable boundToTransfer(Runnable retry) {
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

  /**
   * Guard: a stalled replica would treat its own pause as its peers' silence, so stalls are not
   * counted.
   */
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
