package dev.braid.broker.controller;

import dev.braid.log.Epochs;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whether the controller's log may have lost commits. Two of its replicas must then be on old
 * copies, and a disk goes back only across a restart. So each entry records the replicas' epochs,
 * and a leader compares the last record with those that it knows.
 *
 * <p>A replica can testify before it has taken an epoch. So one new epoch shows just one restart
 * only once each other voter has reported it, from a process that still has its recorded epoch.
 */
final class Restarts {
  /** Four heartbeats. To assume the worst is safe at any time. */
  private static final long PATIENCE_NANOS = Clock.SECOND;

  enum Verdict {
    AT_MOST_ONE,
    UNKNOWN,
    MAYBE_TWO
  }

  private final int self;
  private final Epochs epochs;
  private final Map<Integer, List<Epochs.Latest>> reports = new HashMap<>();
  private List<Epochs.Latest> recorded = List.of();
  private long giveUpAt = Long.MAX_VALUE;

  Restarts(int self, Epochs epochs) {
    this.self = self;
    this.epochs = epochs;
  }

  /** What the next entry is to record. */
  List<Epochs.Latest> current() {
    return epochs.all();
  }

  List<Epochs.Latest> recorded() {
    return recorded;
  }

  void onApplied(List<Epochs.Latest> record) {
    recorded = record;
    giveUpAt = Long.MAX_VALUE;
  }

  boolean isRecorded() {
    return recorded.equals(current());
  }

  void hear(int node, List<Epochs.Latest> report) {
    if (!report.isEmpty()) {
      reports.put(node, report);
    }
  }

  Verdict judge(Replica replica, long now) {
    List<ReplicaId> voters = replica.voters();
    List<ReplicaId> restarted = voters.stream().filter(it -> !agrees(recorded, it)).toList();
    if (restarted.size() != 1) {
      return restarted.isEmpty() ? Verdict.AT_MOST_ONE : Verdict.MAYBE_TWO;
    } else if (voters.stream()
        .filter(it -> it.node() != self && !restarted.contains(it))
        .map(it -> reports.getOrDefault(it.node(), List.of()))
        .allMatch(report -> voters.stream().allMatch(it -> agrees(report, it)))) {
      return Verdict.AT_MOST_ONE;
    }
    giveUpAt = Math.min(giveUpAt, now + PATIENCE_NANOS);
    return now < giveUpAt ? Verdict.UNKNOWN : Verdict.MAYBE_TWO;
  }

  private boolean agrees(List<Epochs.Latest> list, ReplicaId voter) {
    return Epochs.find(voter, list) == epochs.of(voter);
  }
}
