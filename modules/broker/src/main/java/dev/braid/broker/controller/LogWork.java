package dev.braid.broker.controller;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.load.LogDelay;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.port.Clock;

/** How much work a log gives its leader, and who that is or is about to be. */
final class LogWork {

  /** How long a move takes to be made, and to show in the meters. */
  static final long MOVING_NANOS = 1_500 * Clock.MILLISECOND;

  /** A log is not asked to change leader more often. */
  private static final long REST_NANOS = 5 * Clock.SECOND;

  /** The meters of a log that is behind miss what waits in producers, so its load falls slowly. */
  private static final double KEPT_WHILE_BEHIND = 0.9;

  LogInfo info;
  double messagesPerSecond;
  int delayMillis;
  long ledSince = Long.MIN_VALUE / 2;

  private int dealtTo;
  private long dealtAt = Long.MIN_VALUE / 2;

  LogWork(LogInfo info) {
    this.info = info;
  }

  void follow(LogInfo latest, long now) {
    ledSince = latest.term() == info.term() ? ledSince : now;
    info = latest;
  }

  /** A new leader's meters show the outage, and then the backlog, so they are not believed. */
  void hear(PeerMessage.Load load, long now) {
    delayMillis = load.delayMillis();
    if (now - ledSince > MOVING_NANOS || messagesPerSecond == 0) {
      boolean isBehind = load.latestMillis() > LogDelay.BEHIND_MILLIS;
      messagesPerSecond =
          Math.max(isBehind ? KEPT_WHILE_BEHIND * messagesPerSecond : 0, load.messagesPerSecond());
    }
  }

  void dealTo(int node, long now) {
    dealtTo = node;
    dealtAt = now;
  }

  boolean isMoving(long now) {
    return now - dealtAt < MOVING_NANOS;
  }

  boolean mayBeDealt(long now) {
    return now - dealtAt > REST_NANOS && info.isSettled();
  }

  int leader(long now) {
    return isMoving(now) ? dealtTo : info.leader();
  }
}
