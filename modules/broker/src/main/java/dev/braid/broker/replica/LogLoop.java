package dev.braid.broker.replica;

import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.broker.seal.SealBudget;
import dev.braid.log.store.RewriteBudget;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.wire.Request;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The replicas on one loop, and what they share. Only that loop touches any of it. */
final class LogLoop {
  /**
   * One loop's part of what its node has.
   *
   * @param count among how many loops the node's attempts at seals are divided
   * @param issuer of its tickets
   */
  record Shares(int count, RewriteBudget rewrites, Waiting waiting, long issuer) {}

  /** What all of a node's loops hold during elections. One log may need the whole of each limit. */
  record Waiting(AtomicLong appendBytes, AtomicLong askers) {}

  final LogContext node;
  final HostedLogs logs;
  final WorkerRegistry workers;
  final RewriteBudget rewrites;
  final SealBudget seals;
  final AppendRouter appends;
  final LeaderLocator locator;
  final LaneCalls calls;
  final LoopReports reports;

  LogLoop(LogContext node, Shares shares, boolean answersWorkers) {
    this.node = node;
    this.logs = new HostedLogs(node);
    this.workers = new WorkerRegistry(node, answersWorkers);
    this.rewrites = shares.rewrites;
    this.seals = new SealBudget(node.loop(), shares.count);
    this.appends = new AppendRouter(node, logs, shares.waiting.appendBytes);
    this.locator = new LeaderLocator(node, logs, shares.waiting.askers);
    this.calls = new LaneCalls(node, logs, shares.issuer);
    this.reports = new LoopReports(node, logs, answersWorkers ? workers::report : List::of);
  }

  void tick(long clientWaitNanos) {
    workers.tick(clientWaitNanos);
    rewrites.endLoansOfStopped();
  }

  void withLeader(int log, Consumer<Leader> action) {
    Leader leader = logs.leaderOf(log);
    if (leader != null) {
      action.accept(leader);
    }
  }

  void onReport(Request.Status worker, long grant, Request report) {
    Leader leader = logs.leaderOf(Ids.logOf(grant));
    if (leader != null) {
      switch (report) {
        case Request.Progress it -> leader.deliveries().onProgress(worker, it);
        case Request.Return it -> leader.deliveries().onReturn(worker, it);
        case Request.Outputs it -> leader.forwarding.onOutputs(worker, it);
        case Request.Failed it -> leader.deliveries().onFailed(worker, it);
        default -> throw new IllegalArgumentException("no worker reports " + report);
      }
    }
  }
}
