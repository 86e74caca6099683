package dev.braid.client.core.producer;

import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;

/**
 * What a producer knows of the way to one log. All that a send needs is in this one object, since a
 * producer that sends rarely finds each object that it touches gone from the CPU's caches.
 */
final class LogRoute {
  /** The newest that has been heard, or null. */
  Routes.ToLog known;

  /** The node that is taken for the leader. */
  int node = Ids.NO_NODE;

  int replicasTried;
  int questions;
  long questionedAt;

  /** The link that the last send took, and the linger on that link. Null before the first. */
  Link link;

  Linger linger;

  /** Null unless the log has said that its clock differs from the rest. */
  Long ownClockOffsetMillis;

  private int delayMillis;
  private int lingerMillis;
  private long savedAt;

  /** A send was saved, after this much queueing. The leader asks for this linger. */
  void onSaved(long queuedNanos, int askedLingerMillis, long now) {
    delayMillis = (int) Math.max(0, queuedNanos / Clock.MILLISECOND) + 1;
    lingerMillis = askedLingerMillis;
    savedAt = now;
  }

  /** 0 if none is recent. */
  int delayMillis(long now) {
    return now - savedAt > Limits.DELAY_REPORT_NANOS ? 0 : delayMillis;
  }

  /** 0 unless the leader has asked for one in the last second. */
  long lingerNanos(long now) {
    return now - savedAt < Clock.SECOND ? lingerMillis * Clock.MILLISECOND : 0;
  }

  /**
   * How long the log may be silent before questions are asked. It grows with the delay last seen
   * there, as TCP's does, or the questions would add to the load of a leader that is only behind.
   */
  long timeoutNanos() {
    long scaled = 3 * Clock.MILLISECOND * delayMillis;
    return Math.max(Leaders.ASK_NANOS, Math.min(scaled, Links.UNUSABLE_NANOS));
  }
}
