package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Folder;
import java.util.ArrayDeque;
import java.util.stream.Stream;

/**
 * Syncs a byte now and then, and before each report, so that a disk is seen to hang even while its
 * logs write nothing.
 */
final class DiskProbe {
  private static final String FILE = "probe";
  private static final long REST_NANOS = 2 * Clock.SECOND;
  private static final long LATE_NANOS = Clock.SECOND;
  private static final long HUNG_NANOS = 5 * Clock.SECOND;

  /** A sync speaks for this long, so that a flood of questions is no flood of syncs. */
  private static final long FRESH_NANOS = 200 * Clock.MILLISECOND;

  /** A client waits a second for a report. */
  private static final long PATIENCE_NANOS = 300 * Clock.MILLISECOND;

  private static final int MAX_WAITING = 4_096;

  /** A longer gap between ticks is the loop's own stall, and says nothing of the disk. */
  private static final long LONGEST_TICK_NANOS = 250 * Clock.MILLISECOND;

  private record Question(long deadline, Runnable answer) {}

  private final NodeContext node;
  private final Folder folder;
  private final ArrayDeque<Question> questions = new ArrayDeque<>();
  private long syncedAt;
  private long tickedAt;
  private boolean syncing;
  private boolean missedADeadline;
  private long waitedNanos;

  DiskProbe(NodeContext node, Folder folder) {
    this.node = node;
    this.folder = folder;
    this.syncedAt = node.nanos();
  }

  /** Runs the task once a sync has just finished, or {@link #notices} says that one is late. */
  void check(Runnable answer) {
    if (node.nanos() - syncedAt < FRESH_NANOS || missedADeadline) {
      answer.run();
      return;
    }
    questions.add(new Question(node.nanos() + PATIENCE_NANOS, answer));
    sync();
    if (questions.size() >= MAX_WAITING) {
      answerAll(true);
    }
  }

  void tick() {
    if (syncing) {
      waitedNanos += Math.min(node.nanos() - tickedAt, LONGEST_TICK_NANOS);
    } else if (node.nanos() - syncedAt >= REST_NANOS) {
      sync();
    }
    tickedAt = node.nanos();
    if (!questions.isEmpty() && node.nanos() >= questions.peek().deadline) {
      answerAll(true);
    }
  }

  private void sync() {
    if (!syncing) {
      syncing = true;
      if (!node.isDiskFull()) {
        folder.write(FILE, 0, new byte[1]);
      }
      // So that no start finds one that it cannot open.
      folder.delete(FILE);
      folder.sync(this::onSynced);
    }
  }

  private void onSynced() {
    syncing = false;
    waitedNanos = 0;
    syncedAt = node.nanos();
    answerAll(false);
  }

  private void answerAll(boolean late) {
    missedADeadline = late;
    while (!questions.isEmpty()) {
      questions.remove().answer.run();
    }
  }

  /** For how long the disk has hung; or 0. Writes to a full one wait too, which is no hang. */
  long hungNanos() {
    return waitedNanos < HUNG_NANOS || node.isDiskFull() ? 0 : waitedNanos;
  }

  boolean isLate() {
    return waitedNanos >= LATE_NANOS;
  }

  Stream<NodeReport.Notice> notices() {
    boolean isProblem = isLate();
    return (isProblem || missedADeadline) && !node.isDiskFull()
        ? Stream.of(NodeReport.Notice.ofLateSync(node.id(), isProblem))
        : Stream.empty();
  }
}
