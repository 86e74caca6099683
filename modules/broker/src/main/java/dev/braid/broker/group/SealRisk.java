package dev.braid.broker.group;

import java.util.Collection;

/**
 * What a seal would cost a lane's groups. Each reads parents first, so the children wait for all
 * that it has yet to handle here, and for ever behind a message that keeps failing.
 */
public final class SealRisk {
  /** A group whose workers have been away for longer is not being deployed. */
  private static final long AWAY_MILLIS = 600_000;

  /** A group that keeps up has handled a message by then. */
  private static final long PROMPT_MILLIS = 1_000;

  private final Collection<LaneDelivery> deliveries;

  SealRisk(Collection<LaneDelivery> deliveries) {
    this.deliveries = deliveries;
  }

  /** Whether it would stop a group, be its workers live or not. */
  public boolean stopsAGroup() {
    return deliveries.stream().anyMatch(it -> it.isStuck() || hasSetAMessageAside(it));
  }

  /** Whether it would stop no group, and every live one is at the lane's end, or nearly. */
  public boolean isLow() {
    return !stopsAGroup()
        && deliveries.stream().allMatch(it -> !it.members().isLive() || isCaughtUp(it));
  }

  /**
   * For a move that can wait. A message that has waited for workers may be one that fails, and it
   * takes them a second to find that out.
   */
  public boolean isNone() {
    return isLow()
        && deliveries.stream()
            .allMatch(
                it ->
                    !isOwedAnOldMessage(it)
                        || (!it.members().isLive() && it.lag.millis() > AWAY_MILLIS));
  }

  /** Failures are forgotten with a change of leader, but the slice that was cut for one stays. */
  private static boolean hasSetAMessageAside(LaneDelivery delivery) {
    return delivery.senders().stream()
            .anyMatch(it -> it.range.width() == 1 && it.handled() < delivery.lane.end())
        && isOwedAnOldMessage(delivery);
  }

  private static boolean isOwedAnOldMessage(LaneDelivery delivery) {
    return delivery.lag.millis() > PROMPT_MILLIS;
  }

  /** Whether they would wait less behind a seal now than behind a flood that stayed. */
  static boolean sparesLaneMates(LaneDelivery delivery) {
    return !delivery.groupLane.hasSurge && isWithin(delivery, DeliveryManager.KEEPING_UP_NANOS);
  }

  static boolean isCaughtUp(LaneDelivery delivery) {
    return isWithin(delivery, DeliveryManager.KEEPING_UP_NANOS / 4);
  }

  private static boolean isWithin(LaneDelivery delivery, long workNanos) {
    return delivery.isReleased()
        && delivery.maySeal()
        && !delivery.hasHolds()
        && delivery.senders().stream()
            .allMatch(it -> it.workNanos() < workNanos && !it.hasStraggler());
  }
}
