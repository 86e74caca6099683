package dev.braid.broker.cluster;

import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** What a leader's report of its term and voters changes in the metadata of its log. */
final class LeaderReports {
  private LeaderReports() {}

  static boolean isNews(Change.LogLed led, LogInfo log) {
    if (Collections.disjoint(log.replicas(), led.voters())) {
      return false; // The log has since been founded afresh.
    }
    // An earlier report may yet arrive, by another connection.
    return led.term() > log.term()
        || (led.term() == log.term() && led.membersIndex() > log.membersIndex());
  }

  /** The log once the report has been applied, at that version of the metadata. */
  static LogInfo asLed(LogInfo log, Change.LogLed led, long version) {
    List<ReplicaId> wanted =
        log.wanted().stream().map(it -> reconcile(it, log, led, version)).toList();
    return new LogInfo(
        log.id(), wanted, led.voters(), led.membersIndex(), led.leader(), led.term());
  }

  /**
   * The controller may change its mind after the leader has acted. If the node that it wants has a
   * voter already, that is the one to keep. If the voter that it wants back has been removed, that
   * can return only as a new replica.
   */
  private static ReplicaId reconcile(
      ReplicaId wanted, LogInfo log, Change.LogLed led, long version) {
    return led.voters().stream()
        .filter(voter -> voter.node() == wanted.node())
        .max(Comparator.naturalOrder())
        .orElse(log.voters().contains(wanted) ? new ReplicaId(wanted.node(), version) : wanted);
  }
}
