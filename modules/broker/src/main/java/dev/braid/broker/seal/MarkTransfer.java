package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.MarkTable;
import dev.braid.broker.lane.NamedProducers;
import dev.braid.broker.lead.DeduplicationBudget;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries named producers' high-water marks from the logs of a seal's parents to those of its
 * children. Any export that is made after the parents were frozen or sealed is complete, so exports
 * are not logged at the source: a new leader makes its own.
 */
final class MarkTransfer {
  /** A resend waits for its bytes to cross a link of 1 MB a second, or for a second at most. */
  private static final long NANOS_PER_BYTE = 1_000;

  private final LeaderContext leader;
  private final NamedProducers producers;

  /** By the seal's parents. All the logs that open its children get the same export. */
  private final Map<List<Long>, List<Command.MergeMarks>> exports = new HashMap<>();

  MarkTransfer(LeaderContext leader) {
    this.leader = leader;
    this.producers = leader.lanes().namedProducers();
  }

  /** Whether this log may take the marks of a merge's frozen lanes, and pass on its own. */
  boolean mayExchange(int topic, MarkTable frozen) {
    return isWithinCeiling(topic, Math.max(producers.bytes(topic), frozen.bytes()))
        && (frozen.bytes() == 0 || new DeduplicationBudget(leader).hasRoom(topic, frozen.bytes()));
  }

  /**
   * Whether this log has room for the marks that a reservation's children would bring, beside those
   * that other reservations will. A merge's marks are not known yet: it brings at least these.
   */
  boolean mayImport(PeerMessage.Reserve reserve, Collection<PeerMessage.Reserve> others) {
    int topic = reserve.topic();
    if (!isWithinCeiling(topic, producers.bytes(topic))) {
      return false;
    } else if (reserve.command().count() == 0
        || (reserve.markBytes() == 0 && reserve.kind() != Seal.Kind.MERGE)) {
      return true;
    }
    var budget = new DeduplicationBudget(leader);
    others.forEach(other -> budget.add(other.topic(), other.markBytes()));
    return budget.hasRoom(topic, reserve.markBytes());
  }

  private boolean isWithinCeiling(int topic, long bytes) {
    return bytes
        <= leader
            .lanes()
            .catalog()
            .topic(topic)
            .map(it -> NamedProducers.ceilingBytes(it.settings()))
            .orElse(NamedProducers.MAX_CEILING_BYTES);
  }

  /** Exports the marks for the log that will open these children of a committed seal. */
  List<Command.MergeMarks> exportFor(Command.Open open) {
    if (open.children().isEmpty()) {
      return List.of();
    }
    return exports.computeIfAbsent(
        parentsOf(open),
        parents ->
            export(
                leader.lanes().openings().values().stream()
                    .flatMap(it -> it.children().stream().map(Command.Child::lane))
                    .filter(child -> child.parents().equals(parents))
                    .toList()));
  }

  /** Exports the marks for the log that coordinates the merge of these frozen lanes. */
  List<Command.MergeMarks> export(List<LaneInfo> lanes) {
    if (lanes.isEmpty()) {
      return List.of();
    }
    Range hull =
        new Range(
            lanes.stream().mapToLong(lane -> lane.range().start()).min().orElseThrow(),
            lanes.stream().mapToLong(lane -> lane.range().end()).max().orElseThrow());
    int topic = lanes.getFirst().topic();
    return commands(topic, producers.export(topic, hull, nowMillis()));
  }

  /** Queues an import. A command that is proposed afterwards commits only if this one does. */
  void propose(List<Command.MergeMarks> marks) {
    marks.forEach(leader.proposals()::add);
  }

  /**
   * Adds a participant's marks to the union that a merge will commit, since logs know mostly the
   * same producers. A union that exceeds the highest ceiling stops growing, and the merge aborts.
   */
  static void stage(List<Command.MergeMarks> marks, MarkTable union) {
    for (Command.MergeMarks part : marks) {
      if (union.bytes() <= NamedProducers.MAX_CEILING_BYTES) {
        union.merge(part.chunk(), 0);
      }
    }
  }

  void propose(int topic, MarkTable union) {
    propose(commands(topic, union.export(Range.ALL, 0)));
  }

  /** How much longer than usual to wait before sending these again. */
  static long transitNanos(List<Command.MergeMarks> marks) {
    long bytes = marks.stream().mapToLong(it -> it.chunk().length).sum();
    return Math.min(bytes * NANOS_PER_BYTE, Clock.SECOND);
  }

  /** Drops the exports whose children have all been opened. */
  void prune() {
    exports
        .keySet()
        .retainAll(
            leader.lanes().openings().values().stream()
                .filter(open -> !open.children().isEmpty())
                .map(MarkTransfer::parentsOf)
                .toList());
  }

  private static List<Long> parentsOf(Command.Open open) {
    return open.children().getFirst().lane().parents();
  }

  private static List<Command.MergeMarks> commands(int topic, List<byte[]> chunks) {
    return chunks.stream().map(chunk -> new Command.MergeMarks(topic, chunk)).toList();
  }

  private long nowMillis() {
    return leader.lanes().clock().uptimeMillis();
  }
}
