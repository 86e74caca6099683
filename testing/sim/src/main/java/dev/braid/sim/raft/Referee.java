package dev.braid.sim.raft;

import dev.braid.log.Point;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.check.Marker;
import dev.braid.sim.world.Violation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Raft's own invariants, judged from outside all the replicas of one log. */
final class Referee {
  /** An entry of data that some replica has applied, and where every replica must keep it. */
  record Applied(Point point, int segment, int at, int length, int checksum) {}

  private final int majority;
  private final Map<Integer, ReplicaId> leaders = new HashMap<>();
  private final List<Applied> applied = new ArrayList<>();
  private final List<BitSet> syncedOn = new ArrayList<>();

  Referee(int majority) {
    this.majority = majority;
  }

  byte[] newBody(int bytes) {
    syncedOn.add(new BitSet());
    return Marker.value(syncedOn.size() - 1, bytes);
  }

  void onSynced(int node, byte[] bytes) {
    Marker.find(bytes, syncedOn.size(), number -> syncedOn.get(number).set(node));
  }

  void onLeading(ReplicaId leader, int term) {
    ReplicaId other = leaders.putIfAbsent(term, leader);
    Violation.unless(
        other == null || other.equals(leader),
        "ONE_LEADER",
        () -> leader + " and " + other + " both lead term " + term);
  }

  /** A new leader has applied {@code count} entries, which must be all those of earlier terms. */
  void onServing(int term, int count) {
    Violation.unless(
        count == applied.size() || applied.get(count).point.term() > term,
        "NOTHING_LOST",
        () -> "the leader of term " + term + " lacks " + applied.get(count));
  }

  /** A replica that had applied {@code count} entries applies another. */
  void onApplied(int count, Entry entry, byte[] frame) {
    int checksum = Checksum.of(frame, 0, frame.length);
    Applied now = new Applied(entry.point(), entry.segment(), entry.at(), frame.length, checksum);
    if (count == applied.size()) {
      applied.add(now);
      Marker.find(frame, syncedOn.size(), number -> requireSynced(now, syncedOn.get(number)));
    }
    Violation.unless(
        applied.get(count).equals(now),
        "AGREEMENT",
        () -> now + " is applied in place of " + applied.get(count));
  }

  private void requireSynced(Applied entry, BitSet nodes) {
    Violation.unless(
        nodes.cardinality() >= majority,
        "SYNCED",
        () -> entry + " is applied, and synced only on nodes " + nodes);
  }

  List<Applied> applied() {
    return applied;
  }
}
