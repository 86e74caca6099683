package dev.braid.broker.controller;

import dev.braid.broker.cluster.NodeUse;
import dev.braid.protocol.Backoff;
import dev.braid.protocol.port.Clock;

/** How full one node's loop is, or soon will be, in percent. It may be over 100. */
final class NodeRoom {

  /**
   * A slow machine looks roomy once it has given its work away. So for this long it counts as no
   * emptier than the gift was expected to leave it.
   */
  private static final Backoff WARY = new Backoff(60 * Clock.SECOND, 3);

  /** Gifts this close together are one relief, and not a relapse. */
  private static final long RELIEF_NANOS = 10 * Clock.SECOND;

  /** Trouble that returns within this time of the last wait's end is a relapse. */
  private static final long RELAPSE_NANOS = 120 * Clock.SECOND;

  final int id;

  /** As it last said. */
  NodeUse.OfLoop loop;

  long heardAt;

  double percent;

  /** When it was last not full, or last gave work away. */
  long relievedAt;

  private double floor;
  private long gaveAt = Long.MIN_VALUE / 2;
  private long waryUntil = Long.MIN_VALUE / 2;
  private int relapses;

  NodeRoom(int id, long now) {
    this.id = id;
    this.relievedAt = now;
  }

  void hear(NodeUse.OfLoop latest, long now) {
    loop = latest;
    heardAt = now;
  }

  /** How full it would be with so much more. */
  double with(double costPercent, long now) {
    return Math.max(percent, now < waryUntil ? floor : 0) + costPercent;
  }

  void give(double costPercent, NodeRoom taker, long now) {
    if (now - gaveAt > RELIEF_NANOS) {
      relapses = now < waryUntil + RELAPSE_NANOS ? relapses + 1 : 0;
    }
    floor = Math.min(100, percent) - costPercent;
    percent -= costPercent;
    taker.percent += costPercent;
    relievedAt = now;
    gaveAt = now;
    waryUntil = now + WARY.nanos(relapses);
  }
}
