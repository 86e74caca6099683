package dev.braid.broker.group;

import java.util.Collection;

/**
 * What a seal would cost a lane's groups. Each reads parents first, so the children wait for all
 * that it has yet to handle here, and for ever behind a message that keeps failing.
 */
public final class SealRisk {
  /** A group whose workers have been away for longer is not being deployed. */
  private static final long AWAY_MILLIS = 600_000;

  private final Collection<LaneDelivery> deliveries;

  SealRisk(Collection<LaneDelivery> deliveries) {
    this.deliveries = deliveries;
  }

  /** Whether it would stop a group, be its workers live or not. */
  public boolean stopsAGroup() {
    return deliveries.stream()
        .anyMatch(it -> it.isStuck() || (!it.members().isLive() && hasSetAMessageAside(it)));
  }

  /** Whether it would stop no group, and every live one is at the lane's end, or nearly. */
  public boolean isLow() {
    return !stopsAGroup()
        && deliveries.stream().allMatch(it -> !it.members().isLive() || isCaughtUp(it));
  }

  /**
   * For a move that can wait. Any message that no worker has tried may be one that fails, so it
   * also waits a while for a group with no workers.
   */
  public boolean isNone() {
    return isLow()
        && deliveries.stream()
            .filter(it -> !it.members().isLive() && it.lag.messages() > 0)
            .allMatch(it -> it.lag.millis() > AWAY_MILLIS);
  }

  /** Failures are forgotten with a change of leader, but the slice that was cut for one stays. */
  private static boolean hasSetAMessageAside(LaneDelivery delivery) {
    return delivery.senders().stream()
        .anyMatch(it -> it.range.width() == 1 && it.handled() < delivery.lane.end());
  }

  static boolean isCaughtUp(LaneDelivery delivery) {
    return delivery.isReleased()
        && delivery.maySeal()
        && !delivery.hasHolds()
        && delivery.senders().stream()
            .allMatch(
                it -> it.workNanos() < DeliveryManager.KEEPING_UP_NANOS / 4 && !it.hasStraggler());
  }
}
