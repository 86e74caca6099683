package dev.braid.broker.group;

import java.util.Collection;
import java.util.function.Predicate;

/**
 * What a live group makes of a lane.
 *
 * @param spareWorkers how many of its workers could take more
 * @param concurrency how many calls at once its cost counts on
 * @param load how full usual traffic makes the fullest worker that reads the lane
 */
public record Readers(long costNanos, int spareWorkers, int concurrency, double load) {
  public static final Readers NONE = new Readers(0, Integer.MAX_VALUE, 1, 0);

  static Readers slowest(Collection<LaneDelivery> deliveries, Predicate<LaneDelivery> counts) {
    Readers slowest = NONE;
    for (LaneDelivery delivery : deliveries) {
      long costNanos = delivery.members().lastingCostNanos();
      if (costNanos > slowest.costNanos && counts.test(delivery)) {
        GroupLane groupLane = delivery.groupLane;
        slowest =
            new Readers(costNanos, groupLane.spareWorkers(), groupLane.concurrency, load(delivery));
      }
    }
    return slowest;
  }

  private static double load(LaneDelivery delivery) {
    double most = 0;
    for (SliceSender sender : delivery.senders()) {
      Member member = sender.member();
      most = member == null ? most : Math.max(most, member.fullFor(Traffic.USUAL).load());
    }
    return most;
  }
}
