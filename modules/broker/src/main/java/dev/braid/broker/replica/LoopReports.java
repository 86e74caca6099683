package dev.braid.broker.replica;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.NodeUse;
import dev.braid.broker.cluster.TopicSizes;
import dev.braid.log.Members;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes what one loop tells its node. None of it refers to a log's own state. */
final class LoopReports {
  private static final long STALL_NANOS = 30 * Clock.SECOND;

  /** A state is copied so often on its way into a checkpoint's file. */
  private static final int CHECKPOINT_COPIES = 3;

  private final LogContext node;
  private final HostedLogs logs;
  private final Supplier<List<NodeReport.OfWorker>> workers;

  LoopReports(LogContext node, HostedLogs logs, Supplier<List<NodeReport.OfWorker>> workers) {
    this.node = node;
    this.logs = logs;
    this.workers = workers;
  }

  List<LogSummary> summaries() {
    return logs.all().map(this::summaryOf).toList();
  }

  private LogSummary summaryOf(HostedLog log) {
    Replica replica = log.replica;
    return new LogSummary(
        replica.appliedIndex(),
        replica.isServing(),
        replica.isIdle(),
        replica.voters(),
        Optional.ofNullable(logs.leaderOf(log.id))
            .map(it -> new LogSummary.Lead(it.delayMillis(), it.isSlowForItsLoad())));
  }

  List<NodeReport.OfReplica> replicas() {
    return logs.all().map(it -> it.replica.report()).toList();
  }

  /** Whether each has read its folder, and found no log. One that is shut is reading it again. */
  boolean areEmpty() {
    return logs.all()
        .allMatch(
            it -> !it.replica.isOpen() && it.replica.report().role() != NodeReport.Role.RECOVERING);
  }

  LogNews news(long diskHungNanos) {
    List<HostedLog> led = logs.all().filter(it -> logs.leaderOf(it.id) != null).toList();
    return new LogNews(
        changes(),
        logs.all().filter(it -> isStalled(it, diskHungNanos)).map(it -> it.id).toList(),
        // A leader that shares its only follower's machine does not serve, but repairs its log.
        logs.all()
            .filter(it -> it.replica.isServing() || !it.replica.keepingUp().isEmpty())
            .map(it -> it.id)
            .toList(),
        logs.leaders().map(Leader::load).toList(),
        led.stream().map(it -> it.lanes.adopted()).toList(),
        led.stream().map(it -> new NodeUse.OfLog(it.id, it.replica.archive().bytes())).toList(),
        logs.laneLogs().mapToLong(LaneLog::deduplicationBytes).sum());
  }

  private List<Change> changes() {
    Stream<Change> led = logs.all().filter(it -> it.replica.isServing()).flatMap(this::leadOf);
    Stream<Change> requests =
        logs.all()
            .flatMap(
                log ->
                    log.replica.requests().stream().map(it -> new Change.Arbitrated(log.id, it)));
    return Stream.concat(Stream.concat(led, requests), logs.leaders().flatMap(Leader::news))
        .filter(node.metadata()::isNews)
        .toList();
  }

  /** Four voters last for one commit, which is not worth a change to every node's metadata. */
  private Stream<Change> leadOf(HostedLog log) {
    Members members = log.replica.views().getFirst();
    return members.voters().size() > node.metadata().founding().replicas()
        ? Stream.empty()
        : Stream.of(
            new Change.LogLed(
                log.id, node.id(), log.replica.term(), members.index(), members.voters()));
  }

  private boolean isStalled(HostedLog log, long diskHungNanos) {
    boolean votes =
        node.metadata().log(log.id).filter(it -> it.voters().contains(log.self)).isPresent();
    // A voter is given no less time than if its node were down.
    long patience = votes ? node.tuning().replaceAfterMillis() * Clock.MILLISECOND : 0;
    return Math.max(log.replica.stalledNanos(), diskHungNanos) > Math.max(STALL_NANOS, patience);
  }

  /** They matter only where a topic has an owner. */
  TopicSizes topicSizes() {
    TopicSizes sizes = new TopicSizes();
    if (node.metadata().topics().stream().anyMatch(it -> !it.owner().isEmpty())) {
      logs.laneLogs().forEach(log -> log.addSizesTo(sizes));
    }
    return sizes;
  }

  List<NodeReport.OfQuota> quotas() {
    return logs.leaders().flatMap(Leader::quotas).toList();
  }

  /** A loop saves one checkpoint at a time. */
  long stateBytes() {
    LongSummaryStatistics checkpoints =
        logs.all()
            .filter(it -> it.replica.isOpen())
            .mapToLong(it -> it.replica.archive().durable().state().length)
            .summaryStatistics();
    return logs.laneLogs().mapToLong(LaneLog::heapBytes).sum()
        + checkpoints.getSum()
        + CHECKPOINT_COPIES * Math.max(0, checkpoints.getMax());
  }

  LogReport report() {
    return new LogReport(
        replicas(),
        logs.leaders().flatMap(Leader::report).toList(),
        quotas(),
        workers.get(),
        node.marks().counts(),
        Stream.concat(
                logs.laneLogs().flatMap(it -> it.digests.notices()),
                logs.leaders().flatMap(Leader::notices))
            .toList());
  }
}
