package dev.braid.client.core.producer;

import dev.braid.client.core.Linger;
import dev.braid.client.core.Link;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.AppendsWriter;

/** Puts an outbox's sends on the wire: now, with others, or after a pause. */
@SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes its counts.
final class Transmitter {
  private static final long OVERDUE_NANOS = 12 * Clock.MILLISECOND;
  private static final long FIRST_PAUSE_NANOS = Clock.MILLISECOND;
  private static final int MAX_DOUBLINGS = 6;

  /** A node that says it is busy is left alone for longer than one that is being looked for. */
  private static final int BUSY_DOUBLINGS = 9;

  /** Once the budget is spent, the longest pause comes after three refusals, and not ten. */
  private static final int UNBUDGETED_DOUBLINGS = 3;

  private final Host host;
  private final Loop loop;
  private final NodeRouter router;
  private final Leaders leaders;
  private final Stamps stamps;
  private final RoundTrips trips;
  private final Locator locator;
  private final ProducerBudget budget;
  private final Coalescer coalescer;
  private int topicId;
  private LaneMap map;

  /** Null unless it sends for a named producer. */
  NamedProducerCore named;

  /** Split keys linger until then, because a leader has said that it is busy. */
  private long lingerUntil;

  private volatile long resends;

  Transmitter(
      Host host,
      NodeRouter router,
      Leaders leaders,
      Locator locator,
      Stamps stamps,
      ProducerBudget budget) {
    this.host = host;
    this.loop = host.loop();
    this.router = router;
    this.leaders = leaders;
    this.stamps = stamps;
    this.locator = locator;
    this.budget = budget;
    this.trips = budget.trips;
    this.coalescer = new Coalescer(loop, trips, this::pump);
  }

  void bindTo(int topicId, LaneMap map) {
    this.topicId = topicId;
    this.map = map;
  }

  long resends() {
    return resends;
  }

  void onLeaderBusy() {
    lingerUntil = loop.nanos() + Clock.SECOND;
  }

  void onEnqueued(Outbox outbox, Send send) {
    if (!(isOverdue(outbox, send) && send.sharesKeyWith(outbox.first())) && !coalesce(outbox)) {
      pump(outbox);
    }
  }

  private boolean coalesce(Outbox outbox) {
    if (trips.standingNanos() == 0) {
      return false;
    }
    Link link = outbox.link != null ? outbox.link : router.linkFor(leaders.of(outbox.log()));
    return link != null && coalescer.hold(outbox, link);
  }

  void onReply(Link link) {
    coalescer.onReply(link);
  }

  /**
   * Then more would only pile up at a lane that is being sealed, or a node that is behind. It waits
   * for the next answer, and goes in one packet. But another key does not wait: a sealed lane
   * answers its lane-mates first.
   */
  private boolean isOverdue(Outbox outbox, Send send) {
    long silence = loop.nanos() - outbox.progressAt;
    // Time spent lingering is not the lane's. A send that waited for it would then linger again.
    return outbox.link != null
        && silence > Math.max(OVERDUE_NANOS, 2 * trips.typicalNanos())
        && (silence > OVERDUE_NANOS + Linger.NANOS || !mayLinger(send));
  }

  private boolean mayLinger(Send send) {
    return loop.nanos() < lingerUntil
        && !send.resent
        && !router.relays()
        && map.isSplit(send.position);
  }

  void pump(Outbox outbox) {
    if (outbox.paused
        || outbox.first() == null
        || (outbox.link == null && !aim(outbox))
        || !stamps.areSet()) {
      return;
    }
    for (Send send = outbox.launch(); send != null; send = outbox.launch()) {
      if (send.doubts++ == 0) {
        send.stampMillis = stamps.nowIn(outbox.log());
      }
      send.sentAt = loop.nanos();
      byte[] append =
          new AppendsWriter(topicId)
              .add(
                  outbox.lane,
                  send.sequence,
                  outbox.first().sequence,
                  send.digest,
                  send.stampMillis,
                  outbox.round,
                  send.resent,
                  leaders.delayMillis(outbox.log(), send.sentAt),
                  named == null ? null : named.number(send, outbox),
                  send.record,
                  0,
                  send.record.length)
              .finish();
      if (mayLinger(send)) {
        outbox.link.sendSoon(append);
      } else {
        NodeRouter.send(outbox.link, outbox.node, append);
      }
      if (send.resent) {
        resends++;
      }
      send.resent = true;
    }
  }

  private boolean aim(Outbox outbox) {
    if (outbox.node != leaders.of(outbox.log())) {
      outbox.node = leaders.of(outbox.log());
      outbox.unansweredSince = loop.nanos();
      outbox.failedRelays = 0;
    }
    outbox.hedges = 0;
    outbox.hedgedFrom = null;
    Link link = router.linkFor(outbox.node);
    // A stalled link may still hold an earlier copy.
    outbox.link = link != null && link.isStalled() && outbox.first().doubts > 0 ? null : link;
    outbox.progressAt = loop.nanos();
    if (outbox.link == null) {
      locator.locate(outbox);
      retryLater(outbox, "cannot reach node " + outbox.node);
    }
    return outbox.link != null;
  }

  void retryMuchLater(Outbox outbox, String trouble) {
    outbox.setbacks += budget.quickRetries.take(loop.nanos()) ? 0 : UNBUDGETED_DOUBLINGS;
    retryLater(outbox, trouble, BUSY_DOUBLINGS);
  }

  void retryLater(Outbox outbox, String trouble) {
    retryLater(outbox, trouble, MAX_DOUBLINGS);
  }

  private void retryLater(Outbox outbox, String trouble, int maxDoublings) {
    outbox.trouble = trouble;
    outbox.rewind(true);
    outbox.paused = true;
    int round = outbox.round;
    long pause = FIRST_PAUSE_NANOS << Math.min(outbox.setbacks++, maxDoublings);
    loop.schedule(
        pause / 2 + host.random().nextLong(pause),
        () -> {
          if (outbox.round == round) {
            outbox.paused = false;
            pump(outbox);
          }
        });
  }
}
