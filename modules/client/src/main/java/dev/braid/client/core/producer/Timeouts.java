package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.Comparator;
import java.util.List;

/**
 * A producer's one timer for its deadlines and its late sends. It runs only while some send is
 * unanswered, and often only while one is late.
 */
final class Timeouts implements Runnable {
  private static final long TICK_NANOS = 50 * Clock.MILLISECOND;
  private static final long LATE_RELAY_TICK_NANOS = 5 * Clock.MILLISECOND;

  private static final Comparator<Outbox> FEWEST_QUESTIONS_FIRST =
      Comparator.<Outbox>comparingInt(outbox -> outbox.questions)
          .thenComparingLong(outbox -> outbox.firstSequence);

  private final Loop loop;
  private final Outboxes outboxes;
  private final FirstMap firstMap;
  private final NodeRouter router;
  private final Hedges hedges;
  private final Transmitter transmitter;
  private boolean isSet;

  Timeouts(
      Loop loop,
      Outboxes outboxes,
      FirstMap firstMap,
      NodeRouter router,
      Hedges hedges,
      Transmitter transmitter) {
    this.loop = loop;
    this.outboxes = outboxes;
    this.firstMap = firstMap;
    this.router = router;
    this.hedges = hedges;
    this.transmitter = transmitter;
  }

  void onSend() {
    if (!isSet) {
      set(0);
    }
  }

  private void set(long longestSilenceNanos) {
    long untilLate = router.relays() ? hedges.graceNanos() - longestSilenceNanos : TICK_NANOS;
    isSet = true;
    loop.schedule(Math.max(LATE_RELAY_TICK_NANOS, Math.min(untilLate, TICK_NANOS)), this);
  }

  @Override
  public void run() {
    isSet = false;
    long now = loop.nanos();
    firstMap.expire(now);
    List<Outbox> inTurn = outboxes.toList();
    inTurn.sort(FEWEST_QUESTIONS_FIRST);
    long silentSince = now;
    for (Outbox outbox : inTurn) {
      check(outbox, now);
      if (!outbox.isResting()) {
        silentSince = Math.min(silentSince, Math.min(outbox.progressAt, outbox.unansweredSince));
      }
    }
    if (!isSet && (!outboxes.isEmpty() || firstMap.hasSends())) {
      set(now - silentSince);
    }
  }

  private void check(Outbox outbox, long now) {
    if (outbox.isExpired(now)) {
      outbox.expire("the deadline passed: " + outbox.trouble);
    } else if (outbox.keepsInVain() && outbox.forgetKept()) {
      transmitter.retryLater(outbox, outbox.trouble);
    } else if (outbox.isResting()) {
      return;
    } else if (outbox.link != null && hedges.mayResend(outbox)) {
      transmitter.retryLater(outbox, "no answer from node " + outbox.node);
    } else if (outbox.link != null) {
      hedges.onTick(outbox);
    }
    if (outbox.first() == null) {
      outboxes.remove(outbox);
    }
  }
}
