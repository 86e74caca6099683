package dev.braid.client.core;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.function.Consumer;

/**
 * Decides when an outbox that has had no answer should resend through another relay. That helps
 * only if the relay is slow, and not if the leader is, so the relay is first asked how it finds the
 * leader.
 */
final class Hedges {
  private static final long RELAY_PATIENCE_NANOS = 12 * Clock.MILLISECOND;
  private static final long SLOW_RELAY_NANOS = 600 * Clock.MILLISECOND;
  private static final int MAX_DOUBLINGS = 6;

  private final Loop loop;
  private final NodeRouter router;
  private final RoundTrips trips;
  private final Consumer<Outbox> pump;

  Hedges(Loop loop, NodeRouter router, RoundTrips trips, Consumer<Outbox> pump) {
    this.loop = loop;
    this.router = router;
    this.trips = trips;
    this.pump = pump;
  }

  /** At each tick, for an outbox that is waiting on a relay. */
  void onSilence(Outbox outbox, long now) {
    long patience = Math.max(RELAY_PATIENCE_NANOS, 2 * trips.typicalNanos());
    long unanswered = now - outbox.doubtedAt;
    if (outbox.doubtedAt > Math.max(outbox.progressAt, outbox.vouchedAt)) {
      if (unanswered >= SLOW_RELAY_NANOS
          || (unanswered >= patience * 2 / 3 && router.mayHedge(outbox.link, outbox.node))) {
        router.distrust(outbox.link);
        hedge(outbox);
      }
    } else if (now - outbox.progressAt
        >= Math.max(
            patience << Math.min(2 * outbox.hedges, MAX_DOUBLINGS),
            3 * (outbox.vouchedAt - outbox.progressAt))) {
      outbox.doubtedAt = now;
      outbox.link.send(new Request.Reach(outbox.node));
    }
  }

  /** The outbox's relay has said how it finds the outbox's node. */
  void onReached(Outbox outbox, Reply.Reached reached, long now) {
    if (outbox.doubtedAt > outbox.progressAt) {
      outbox.vouchedAt = now;
      long silence = now - outbox.progressAt;
      long millis = silence / Clock.MILLISECOND;
      boolean broken = reached.soundMillis() <= millis || reached.silentMillis() >= millis / 2;
      // When a second relay cannot reach it either, the node is the likelier cause.
      if (broken && (!router.isBypass(outbox.link, outbox.node) || silence >= SLOW_RELAY_NANOS)) {
        router.bypass(outbox.link, outbox.node);
        hedge(outbox);
      }
    }
  }

  /** Sends again by another relay. */
  private void hedge(Outbox outbox) {
    Link other = router.bestRelay(outbox.node, outbox.link);
    outbox.rewind(outbox.hedges++ > 0);
    outbox.link = other;
    outbox.progressAt = loop.nanos();
    pump.accept(outbox);
  }
}
