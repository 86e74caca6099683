package dev.braid.client.core.producer;

import dev.braid.client.core.Link;
import dev.braid.protocol.control.Backoff;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Decides when an outbox's sends go on the wire: at once, after a linger, with the lane's next
 * answer, or after a backoff.
 */
final class Transmitter {
  private static final long OVERDUE_NANOS = 12 * Clock.MILLISECOND;
  private static final Backoff RETRY = new Backoff(Clock.MILLISECOND, 64 * Clock.MILLISECOND);

  private final Host host;
  private final Loop loop;
  private final NodeRouter router;
  private final Leaders leaders;
  private final RttEstimator rtt;
  private final SendTimestamps stamps;
  private final BiFunction<Outbox, Send, Optional<Numbering>> numbering;

  /** By the node at the other end of the connection, which may be a relay. */
  private final Map<Integer, Linger> lingers = new HashMap<>();

  private final Function<Integer, Linger> newLinger;
  private final FrequentKeys frequentKeys = new FrequentKeys();

  private int topicId;
  private boolean isDirect;
  private long resends;

  Transmitter(
      Host host,
      NodeRouter router,
      Leaders leaders,
      RttEstimator rtt,
      SendTimestamps stamps,
      BiFunction<Outbox, Send, Optional<Numbering>> numbering) {
    this.numbering = numbering;
    this.host = host;
    this.loop = host.loop();
    this.router = router;
    this.leaders = leaders;
    this.rtt = rtt;
    this.stamps = stamps;
    this.newLinger = node -> new Linger(loop, this::onLingerEnded);
  }

  /** Once the router has started. */
  void start(int topic) {
    topicId = topic;
    isDirect = !router.relays();
  }

  long resends() {
    return resends;
  }

  /**
   * A send has joined the outbox. It may wait only behind sends of its own key: a sealed lane
   * answers its other keys first. Only a frequent split key lingers, since it is the cause of the
   * load.
   */
  void onAdded(Outbox outbox, Send send, boolean keyIsSplit) {
    boolean mayWait = send.sharesKeyWith(outbox.first());
    outbox.lingering =
        mayWait
            && keyIsSplit
            && frequentKeys.onSend(Position.keyStart(send.position), loop.nanos())
            && linger(outbox);
    send.lingered = outbox.lingering;

    if (!outbox.lingering && !(mayWait && isOverdue(outbox))) {
      pump(outbox);
    }
  }

  /** Some of the outbox's sends are saved, and others remain. */
  void onSaved(Outbox outbox) {
    if (!outbox.lingering) {
      pump(outbox);
    } else if (!outbox.hasSendsInFlight()) {
      outbox.clearRoute();
    }
  }

  /**
   * Nagle's rule. More sends would only queue at a lane that is being sealed, or a node that is
   * behind, so they wait for the next answer and go in one packet.
   */
  private boolean isOverdue(Outbox outbox) {
    return outbox.link != null
        && loop.nanos() - outbox.progressAt > Math.max(OVERDUE_NANOS, 2 * rtt.typicalNanos());
  }

  private boolean linger(Outbox outbox) {
    long nanos = outbox.route.lingerNanos(loop.nanos());
    if (nanos == 0 || outbox.paused) {
      return false;
    }
    Link link = outbox.link != null ? outbox.link : linkFor(outbox.route);
    return link != null && lingerOn(link, outbox.route).hold(outbox, nanos);
  }

  /** Null if there is none just now. The router is asked only if the last link may not do. */
  private Link linkFor(LogRoute route) {
    Link last = route.link;
    boolean stillBest = isDirect && last != null && last.node() == route.node && last.isHealthy();
    return stillBest ? last : router.linkFor(route.node);
  }

  private Linger lingerOn(Link link, LogRoute route) {
    if (route.link != link) {
      route.link = link;
      route.linger = lingers.computeIfAbsent(link.node(), newLinger);
    }
    return route.linger;
  }

  private void onLingerEnded(Outbox outbox) {
    if (outbox.lingering) {
      outbox.lingering = false;
      if (!isOverdue(outbox)) {
        pump(outbox);
      }
    }
  }

  /** Sends what the outbox's window allows, with whatever lingers for the same connection. */
  void pump(Outbox outbox) {
    outbox.lingering = false;
    if (outbox.paused
        || outbox.first() == null
        || (outbox.link == null && !chooseRoute(outbox))
        || !stamps.areSet()) {
      return;
    }
    boolean sentAny = false;
    for (Send send = outbox.nextToSend(); send != null; send = outbox.nextToSend()) {
      transmit(outbox, send);
      sentAny = true;
    }
    if (sentAny) {
      lingerOn(outbox.link, outbox.route).flush();
    }
  }

  private void transmit(Outbox outbox, Send send) {
    if (send.doubts++ == 0) {
      send.stampMillis = stamps.nowIn(outbox.route);
    }
    send.sentAt = loop.nanos();
    Request append =
        new Request.Append(
            topicId,
            outbox.lane,
            send.sequence,
            outbox.first().sequence,
            send.digest,
            send.stampMillis,
            outbox.round,
            send.resent,
            (int) ((send.sentAt - send.createdAt) / Clock.MILLISECOND),
            outbox.route.delayMillis(send.sentAt),
            numbering.apply(outbox, send),
            send.record);
    NodeRouter.send(outbox.link, outbox.node, append, send.lingered);

    resends += send.resent ? 1 : 0;
    send.resent = true;
  }

  private boolean chooseRoute(Outbox outbox) {
    if (outbox.node != outbox.route.node) {
      outbox.node = outbox.route.node;
      outbox.unansweredSince = loop.nanos();
    }
    outbox.hedges = 0;
    outbox.link = linkFor(outbox.route);
    outbox.progressAt = loop.nanos();
    if (outbox.link == null) {
      router.locate(outbox.log(), leaders);
      retryLater(outbox, "cannot reach node " + outbox.node);
    }
    return outbox.link != null;
  }

  void retryLater(Outbox outbox, String trouble) {
    retryLater(outbox, trouble, RETRY);
  }

  /** Starts a new round, after an exponential backoff with jitter. */
  void retryLater(Outbox outbox, String trouble, Backoff backoff) {
    outbox.trouble = trouble;
    outbox.rewind(true);
    outbox.paused = true;
    int round = outbox.round;
    loop.schedule(
        backoff.jitteredNanos(outbox.setbacks++, host.random()),
        () -> {
          if (outbox.round == round) {
            outbox.paused = false;
            pump(outbox);
          }
        });
  }
}
