package dev.braid.broker.access;

import dev.braid.broker.cluster.Quota;
import dev.braid.broker.cluster.UsageMessage.Total;
import dev.braid.protocol.port.Clock;

/**
 * This node's part of one principal's bytes a second: a token bucket that holds a second's worth. A
 * frame may overdraw it, so a message larger than that is not refused for ever.
 */
final class Allowance {
  /**
   * An empty bucket stays shut until it has filled for this long. The frames right behind a refused
   * one would only be refused later, as out of order, and use up the quota.
   */
  private static final double SHUT_SECONDS = 0.05;

  private boolean isLimited;
  private double perSecond;
  private double balance;
  private boolean isShut;
  private long filledAt;
  private long offeredBytes;

  /** False if the frame must be refused. */
  boolean spend(int bytes, long now) {
    offeredBytes += bytes;
    fill(now);
    isShut = balance <= (isShut ? SHUT_SECONDS * perSecond : 0);
    balance -= isShut ? 0 : bytes;
    return !isShut;
  }

  boolean isLimited() {
    return isLimited;
  }

  private void fill(long now) {
    balance = Math.min(perSecond, balance + perSecond * (now - filledAt) / Clock.SECOND);
    filledAt = now;
  }

  /**
   * Within the quota, a node may take all that the others leave, so that a sudden rise is not held
   * back. Beyond it, the nodes divide the quota as they divide what is offered. One that was
   * offered nothing gets an even part, since a split or a failover may bring the writes there.
   */
  void divide(long quota, Total total, int nodes, long now) {
    fill(now);
    if (total.offered() <= quota) {
      perSecond = (double) (quota - (total.offered() - total.offeredHere()));
    } else {
      perSecond =
          quota
              * (total.offeredHere() == 0
                  ? 1.0 / nodes
                  : (double) total.offeredHere() / total.offered());
    }
    balance = isLimited ? balance : perSecond;
    isLimited = quota != Quota.UNLIMITED;
  }

  /** Since the last call. */
  long takeOfferedBytes() {
    long bytes = offeredBytes;
    offeredBytes = 0;
    return bytes;
  }
}
