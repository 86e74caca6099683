package dev.braid.broker.group;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Cuts;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.Meters;
import dev.braid.broker.load.Surges;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.port.Clock;
import java.util.Collections;
import java.util.stream.Stream;

/**
 * Decides which of a group's slices get only what the others leave. Slices of one key do, from when
 * that key surges, or the group falls far behind in them, until the group has caught up.
 *
 * <p>But other keys must never wait for a surge. So it goes first in a lane that they wait for, and
 * in one that they share, where no backlog should form before the split. If one forms anyway, the
 * surge waits in its own slices, and the lane is not split for that group.
 */
final class SurgeSlices {
  private static final int FORMAT = 6;
  private static final long BACKLOG_NANOS = 100 * Clock.MILLISECOND;
  private static final long CAUGHT_UP_NANOS = 25 * Clock.MILLISECOND;
  private static final int LATEST_STEPS = 25;

  private final LeaderContext context;
  private final Meters meters;
  private final Surges surges;

  SurgeSlices(LeaderContext context, Meters meters) {
    this.context = context;
    this.meters = meters;
    this.surges = meters.surges();
  }

  /**
   * Gives a surge whose backlog has formed in a shared slice a slice of its own, with the same
   * worker. Its lane-mates then pass the backlog, though no worker has room to help.
   */
  void setApart(LaneDelivery delivery) {
    for (SliceSender sender : delivery.senders()) {
      if (sender.workNanos() > BACKLOG_NANOS && maySetApart(delivery, sender)) {
        long[] sample = meters.of(delivery.lane).sample(LATEST_STEPS);
        Cuts.aroundMajority(sender.range, sample)
            .ifPresent(
                pieces -> {
                  context.mark("group.surge_set_apart");
                  delivery.replace(
                      sender, pieces, Collections.nCopies(pieces.size(), sender.worker));
                });
      }
    }
  }

  private boolean maySetApart(LaneDelivery delivery, SliceSender sender) {
    Lane lane = delivery.lane;
    return !sender.range.isWithinOneKey()
        && !lane.isSealed()
        && context.node().format().get() >= FORMAT
        && surges.includes(lane)
        && meters.of(lane).savedLately() > 0
        && meters.of(lane).hasSeveralKeys()
        && sender.isActive()
        && sender.member() != null
        && !sender.hasStraggler()
        && delivery.isReleased()
        && delivery.maySeal()
        && delivery.senders().size() < Slices.MAX_SLICES - 1;
  }

  void review(LaneDelivery delivery) {
    Lane lane = delivery.lane;
    long work = 0;
    for (SliceSender sender : delivery.senders()) {
      work = sender.range.isWithinOneKey() ? Math.max(work, sender.workNanos()) : work;
    }
    boolean isBehind =
        work > (delivery.groupLane.hasSurge ? CAUGHT_UP_NANOS : Balancer.FAR_BEHIND_NANOS);
    boolean mayWait = lane.info().range().isWithinOneKey() || work > BACKLOG_NANOS;
    delivery.groupLane.hasSurge =
        (isBehind || (mayWait && surges.includes(lane)))
            && context.node().format().get() >= FORMAT
            && !isAwaitedByOtherKeys(lane);
  }

  private boolean isAwaitedByOtherKeys(Lane lane) {
    if (!lane.isSealed()) {
      return false;
    }
    LaneInfo info = lane.info();
    var open = context.metadata().lineage().openLanesAround(info.topic(), info.range().start());
    return Stream.concat(lane.seal().orElseThrow().children().stream(), open.stream())
        .filter(it -> it.epoch() > info.epoch() && it.range().overlaps(info.range()))
        .anyMatch(descendant -> !descendant.range().isWithinOneKey());
  }
}
