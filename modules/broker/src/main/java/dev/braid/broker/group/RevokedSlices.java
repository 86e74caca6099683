package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.GroupInfo;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The slices that a log has joined, or dropped with their groups, until their workers have returned
 * them. When no log has any, a group that was sought or re-created can start without waiting out a
 * lease.
 */
final class RevokedSlices {
  private final LeaderContext leader;
  private final Map<Long, SliceSender> byGrant = new LinkedHashMap<>();

  /** An earlier leader may have leased slices that this one never saw. */
  private final long inheritedUntil;

  RevokedSlices(LeaderContext leader) {
    this.leader = leader;
    this.inheritedUntil = leader.nanos() + Limits.LEASE_WAIT_NANOS;
  }

  /** The sender's grant has ended. */
  void add(SliceSender sender) {
    sender.replace();
    sender.sendRevoke();
    if (!sender.isVacant()) {
      byGrant.put(sender.grant(), sender);
    }
  }

  void onReturn(long worker, long grant) {
    byGrant.computeIfPresent(grant, (_, sender) -> sender.worker() == worker ? null : sender);
  }

  /** Asks again, in case a request or its answer was lost. */
  void tick() {
    byGrant.values().forEach(SliceSender::checkWorker);
    byGrant.values().removeIf(SliceSender::isVacant);
    byGrant.values().forEach(SliceSender::sendRevoke);
  }

  /**
   * Whether every worker that an earlier leader leased a slice has been heard from, or has failed.
   */
  boolean hasOutlastedEarlierLeases() {
    return leader.nanos() >= inheritedUntil;
  }

  /** The topics with an unreturned slice of a group that passes this test. */
  Stream<Integer> topicsHeldFor(IntPredicate groupId) {
    return byGrant.values().stream()
        .map(sender -> sender.subscription().group())
        .filter(group -> groupId.test(group.id()))
        .map(GroupInfo::topic);
  }
}
