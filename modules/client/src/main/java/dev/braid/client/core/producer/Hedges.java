package dev.braid.client.core.producer;

import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.Backoff;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.function.Consumer;

/**
 * Decides what an outbox does about silence. A resend helps only if the send was lost or its route
 * is broken, and harms if the leader or the link is merely full. So it first asks: a node, whether
 * it has read the send; a relay, how it finds the leader; and another replica, who leads.
 */
final class Hedges {
  private static final long RELAY_PATIENCE_NANOS = 12 * Clock.MILLISECOND;
  private static final long SLOW_RELAY_NANOS = 600 * Clock.MILLISECOND;

  /**
   * A relay that says nothing at all for so long is asked once beyond the budget, which slow relays
   * may have used up. A busy one seldom is, since it is still answering earlier sends.
   */
  private static final long MUTE_RELAY_NANOS = 2 * SLOW_RELAY_NANOS;

  private static final long RESEND_NANOS = 2 * Clock.SECOND;
  private static final int MAX_DOUBLINGS = 6;

  /** At 100 Mbit/s, this uses up a relay's patience. */
  private static final int LARGE_BYTES = 128 << 10;

  private final Loop loop;
  private final NodeRouter router;
  private final Leaders leaders;
  private final Locator locator;
  private final RoundTrips trips;
  private final ProducerBudget budget;
  private final Consumer<Outbox> pump;

  Hedges(
      Loop loop,
      NodeRouter router,
      Leaders leaders,
      Locator locator,
      ProducerBudget budget,
      Consumer<Outbox> pump) {
    this.loop = loop;
    this.router = router;
    this.leaders = leaders;
    this.locator = locator;
    this.trips = budget.trips;
    this.budget = budget;
    this.pump = pump;
  }

  /**
   * Whether its first send left the connection well before now, has still had no answer, and may go
   * again. If so, that is charged to the budget.
   */
  boolean mayResend(Outbox outbox) {
    long now = loop.nanos();
    return now - outbox.progressAt >= RESEND_NANOS
        && wasDelivered(outbox)
        && budget.of(outbox).resends.take(now);
  }

  private static boolean wasDelivered(Outbox outbox) {
    return outbox.link.hasDelivered(outbox.progressAt + RESEND_NANOS / 2);
  }

  /** A silence that is shorter than this sets nothing off. */
  long graceNanos() {
    return Math.min(patienceNanos(), Leaders.ASK_NANOS);
  }

  private long patienceNanos() {
    return Math.max(RELAY_PATIENCE_NANOS, 2 * trips.typicalNanos());
  }

  /** For an outbox that has sends in flight. */
  void onTick(Outbox outbox) {
    long now = loop.nanos();
    long silence = now - outbox.progressAt;
    Link link = outbox.link;
    boolean heard = now - link.heardAt() < Leaders.ASK_NANOS;
    if (now - outbox.unansweredSince >= Leaders.ASK_NANOS
        && !(heard && link.node() == outbox.node)) {
      locator.locate(outbox);
    }
    boolean mayBeDead =
        (silence >= Leaders.ASK_NANOS && !heard)
            || (silence >= RESEND_NANOS / 2 && !wasDelivered(outbox));
    if (mayBeDead
        && !link.isProbing()
        && (router.relays() ? budget.probes : budget.directProbes).take(now)) {
      link.probe();
    }
    if (link.isCarrying() || mayBeCrossing(outbox.first(), silence)) {
      return;
    } else if (router.hasBetterThan(link, outbox.node)) {
      if (link.node() == outbox.node) {
        link.markStalled();
      }
      outbox.rewind(link.node() == outbox.node);
      pump.accept(outbox);
    } else if (link.node() != outbox.node) {
      replaceRelayIfUseless(outbox, now);
      onRelaySilence(outbox, now);
    }
  }

  /**
   * A question would queue behind it, and it is too soon for word that it is being received. A
   * smaller send has time in proportion, unless one like it has crossed sooner.
   */
  private boolean mayBeCrossing(Send send, long silenceNanos) {
    int bytes = send.record.length;
    long longest = 2 * Connection.RECEIVING_NANOS;
    return silenceNanos
        < (bytes >= LARGE_BYTES
            ? longest
            : Math.min(longest * bytes / LARGE_BYTES, trips.crossingNanos(bytes)));
  }

  /**
   * If two relays in a row do not get through, the leader itself becomes one, which costs nothing
   * if it is dead. If that fails too, a follower does: a leader stays one only while a follower
   * reaches it.
   */
  private void replaceRelayIfUseless(Outbox outbox, long now) {
    long unanswered = now - outbox.unansweredSince;
    if (outbox.failedRelays > 1
        && unanswered >= Links.UNUSABLE_NANOS
        && now >= outbox.replaceRelayAt) {
      outbox.replaceRelayAt = now + Links.UNUSABLE_NANOS;
      boolean followersTurn =
          unanswered >= 2 * Links.UNUSABLE_NANOS && router.isUnusable(outbox.node);
      router.borrowHome(followersTurn ? leaders.another(outbox.log()) : outbox.node, outbox.node);
    }
  }

  private void onRelaySilence(Outbox outbox, long now) {
    long patience = patienceNanos();
    long unanswered = now - outbox.doubtedAt;
    if (outbox.link.isStalled()
        && now - Math.max(outbox.progressAt, outbox.link.heardAt()) >= patience
        && router.mayHedge(outbox.link, outbox.node)) {
      hedge(outbox); // Another outbox has asked in vain.
    } else if (outbox.doubtedAt > Math.max(outbox.progressAt, outbox.vouchedAt)) {
      // While a relay is answering earlier sends, the question is only queued behind them.
      if (Math.min(unanswered, now - outbox.link.heardAt()) >= SLOW_RELAY_NANOS
          || (unanswered >= patience * 2 / 3 && router.mayHedge(outbox.link, outbox.node))) {
        router.distrust(outbox.link);
        outbox.link.markStalled();
        hedge(outbox);
      }
    } else if (now - outbox.progressAt
        >= Math.max(
            outbox.hedges == 0
                ? budget.stretched(patience)
                : new Backoff(patience, MAX_DOUBLINGS).nanos(2 * outbox.hedges),
            2 * (outbox.vouchedAt - outbox.progressAt))) {
      // By twice its last answer, the relay can have been ignored for half of the wait.
      askRelay(outbox, now);
    }
  }

  private void askRelay(Outbox outbox, long now) {
    boolean first = outbox.hedges == 0 && outbox.vouchedAt <= outbox.progressAt;
    ProducerBudget.Tokens tokens = budget.of(outbox);
    if ((first ? tokens.firstDoubts : tokens.laterDoubts).take(now)
        || (now - outbox.progressAt >= MUTE_RELAY_NANOS
            && outbox.link.takeSilence(MUTE_RELAY_NANOS))) {
      outbox.questions++;
      outbox.doubtedAt = now;
      outbox.link.send(new Request.Reach(outbox.node));
    }
  }

  /** The outbox's relay has said how it finds the outbox's node. */
  void onReached(Outbox outbox, Reply.Reached reached) {
    long now = loop.nanos();
    long silence = now - outbox.progressAt;
    long millis = silence / Clock.MILLISECOND;
    // That a relay is cut off from the node is news for every outbox, whichever of them asked.
    boolean cutOff =
        silence >= SLOW_RELAY_NANOS
            && reached.unheardMillis() >= millis
            && outbox.hedges == 0
            && !outbox.link.isCarrying();
    if (outbox.node == reached.node() && (outbox.doubtedAt > outbox.progressAt || cutOff)) {
      outbox.vouchedAt = now;
      boolean broken = reached.soundMillis() <= millis || reached.silentMillis() >= millis / 2;
      // When a second relay cannot reach it either, the node is the likelier cause.
      if (!broken) {
        budget.onQuestionInVain();
      } else if (!router.isBypass(outbox.link, outbox.node) || silence >= SLOW_RELAY_NANOS) {
        router.bypass(outbox.link, outbox.node);
        hedge(outbox);
      }
      // A node that has answered relays since is slow or lossy, and a crowd would not help it.
      long unanswered = Math.min(now - outbox.unansweredSince, Links.UNUSABLE_NANOS);
      if (reached.unheardMillis() < unanswered / Clock.MILLISECOND) {
        outbox.failedRelays = 0;
      }
    }
  }

  /**
   * An answer ends the back-off, unless several relays were given up and it comes by one of them.
   * Then all may be slow, and the present one has not had the time for a round trip.
   */
  void onSaved(Outbox outbox, Link link) {
    boolean prompt = trips.isPrompt(loop.nanos() - outbox.first().sentAt - outbox.tookNanos);
    if (prompt && link == outbox.link) {
      budget.onPromptAnswer();
    }
    if (link == outbox.link && outbox.hedgedFrom != null && outbox.hedgedFrom != link) {
      budget.onHedgeWon();
      if (prompt) {
        router.onOvertaken(outbox.hedgedFrom, outbox.node);
      }
    }
    if (outbox.questions > 0) {
      leaders.onAnswered(outbox.log());
    }
    outbox.questions = 0;
    outbox.failedRelays = 0;
    outbox.hedgedFrom = null;
    if (link == outbox.link || outbox.hedges == 1) {
      outbox.hedges = 0;
    }
  }

  /** Sends again by another relay, or else by the same; but by none that may still hold a copy. */
  private void hedge(Outbox outbox) {
    Link tried = outbox.link;
    Link other = router.bestRelay(outbox.node, tried);
    Link next = other == null || other.isStalled() || !other.wasWelcomed() ? tried : other;
    if (next.isStalled()) {
      return;
    }
    outbox.failedRelays++;
    outbox.hedgedFrom = outbox.hedges == 0 ? tried : outbox.hedgedFrom;
    outbox.rewind(outbox.hedges++ > 0);
    outbox.link = next;
    outbox.progressAt = loop.nanos();
    pump.accept(outbox);
  }
}
