package dev.braid.client.core;

import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Routes sends to lanes, and sees each through to one answer.
 *
 * <p>A send stays in its lane's outbox, and is resent only to that lane, until the lane says that
 * it is saved or that the lane is sealed without it. Only then does it move to a successor.
 */
public final class ProducerCore implements Link.Listener {
  private static final long TICK_NANOS = 50 * Clock.MILLISECOND;
  private static final long RELAY_TICK_NANOS = 5 * Clock.MILLISECOND;
  private static final long OVERDUE_NANOS = 12 * Clock.MILLISECOND;
  private static final long FIRST_PAUSE_NANOS = Clock.MILLISECOND;
  private static final int MAX_DOUBLINGS = 6;

  /** A node that says it is busy is left alone for longer than one that is being looked for. */
  private static final int BUSY_DOUBLINGS = 9;

  private final Host host;
  private final Loop loop;
  private final Contact contact;
  private final String topic;
  private final Links links;
  private final NodeRouter router;
  private final Hedges hedges;
  private final Stamps stamps;
  private final Leaders leaders = new Leaders();
  private final RoundTrips trips = new RoundTrips();
  private final Map<Long, Outbox> outboxes = new LinkedHashMap<>();
  private final List<Send> unrouted = new ArrayList<>();
  private LaneMap map;
  private int topicId;

  /** Above every sequence number used so far, so that any lane can be started afresh. */
  private long sequences;

  /** Split keys linger until then, because a leader has said that it is busy. */
  private long lingerUntil;

  private boolean ticking;
  private String stoppedBecause;
  private long mapFetches;
  private long redirects;
  private long resends;

  public ProducerCore(Host host, Contact contact, String topic, int directConnections) {
    this.host = host;
    this.loop = host.loop();
    this.contact = contact;
    this.stamps = new Stamps(loop);
    this.topic = topic;
    this.links = new Links(host, contact, this);
    this.router = new NodeRouter(host, links, directConnections);
    this.hedges = new Hedges(loop, router, leaders, trips, this::pump);
  }

  /**
   * Fetches the only map that this producer will ever ask for. Calls back with the problem, if any.
   */
  public void start(long timeoutNanos, Consumer<Optional<Problem>> done) {
    start(new MapFetcher(host, contact), timeoutNanos, done);
  }

  /** The same, sharing the fetch with the other producers of its loop. */
  public void start(MapFetcher maps, long timeoutNanos, Consumer<Optional<Problem>> done) {
    maps.fetch(
        topic,
        timeoutNanos,
        result -> {
          if (result instanceof Result.TopicMap fetched && adopt(fetched)) {
            done.accept(Optional.empty());
          } else {
            Problem problem = Result.problemOf(result);
            stop(problem.message());
            done.accept(Optional.of(problem));
          }
        });
  }

  /** False if the map has a gap. */
  private boolean adopt(Result.TopicMap fetched) {
    topicId = fetched.topic();
    links.bindTo(topic, fetched, this::onLocated);
    map = LaneMap.of(fetched.routes().lanes()).orElse(null);
    if (map != null && stoppedBecause == null) {
      learn(fetched.routes());
      router.start();
      unrouted.forEach(this::send);
      unrouted.clear();
    }
    return map != null;
  }

  public void send(Send send) {
    if (stoppedBecause != null) {
      send.failed(stoppedBecause);
    } else if (map == null) {
      unrouted.add(send);
    } else {
      Outbox outbox = enqueue(send);
      if (!isOverdue(outbox, send) || !send.sharesKeyWith(outbox.first())) {
        pump(outbox);
      }
    }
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

  /** Fails whatever is unanswered, and every later send. */
  public void stop(String reason) {
    stoppedBecause = stoppedBecause == null ? reason : stoppedBecause;
    links.close();
    List.copyOf(outboxes.values()).forEach(outbox -> fail(outbox, reason));
    unrouted.forEach(send -> send.failed(reason));
    unrouted.clear();
  }

  /**
   * The whole maps that it has been sent since its first. Only a retired lane's refusal has one.
   */
  public long mapFetches() {
    return mapFetches;
  }

  public long redirects() {
    return redirects;
  }

  public long resends() {
    return resends;
  }

  public int connections() {
    return links.openCount();
  }

  private Outbox enqueue(Send send) {
    Outbox outbox =
        outboxes.computeIfAbsent(map.laneOf(send.position), lane -> new Outbox(lane, sequences));
    outbox.add(send);
    sequences++;
    keepTicking();
    return outbox;
  }

  private void pump(Outbox outbox) {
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
              leaders.delayMillis(outbox.log(), send.sentAt),
              send.record);
      if (mayLinger(send)) {
        outbox.link.sendSoon(append);
      } else {
        NodeRouter.send(outbox.link, outbox.node, append);
      }
      resends += send.resent ? 1 : 0;
      send.resent = true;
    }
  }

  private boolean aim(Outbox outbox) {
    if (outbox.node != leaders.of(outbox.log())) {
      outbox.node = leaders.of(outbox.log());
      outbox.unansweredSince = loop.nanos();
    }
    outbox.hedges = 0;
    outbox.link = router.linkFor(outbox.node);
    outbox.progressAt = loop.nanos();
    if (outbox.link == null) {
      router.locate(outbox.log(), leaders);
      retryLater(outbox, "cannot reach node " + outbox.node);
    }
    return outbox.link != null;
  }

  @Override
  public void onReply(Link link, Reply reply) {
    if (reply instanceof Reply.Saved saved) {
      onSaved(link, outboxes.get(saved.lane()), saved);
    } else if (reply instanceof Reply.Refused refused) {
      onRefused(link, outboxes.get(refused.lane()), refused);
    } else if (reply instanceof Reply.Moved moved) {
      onMoved(moved);
    } else if (reply instanceof Reply.Located located) {
      onLocated(located.routes());
    } else if (reply instanceof Reply.Took took && outboxes.containsKey(took.lane())) {
      outboxes.get(took.lane()).tookNanos = took.millis() * Clock.MILLISECOND;
    } else if (reply instanceof Reply.Reached reached) {
      outboxesOn(link).forEach(outbox -> hedges.onReached(outbox, reached));
    } else if (reply instanceof Reply.Welcome welcome) {
      onWelcome(link, welcome);
    } else if (reply instanceof Reply.Goodbye goodbye) {
      onGoodbye(link, goodbye.problem());
    }
  }

  private void onWelcome(Link link, Reply.Welcome welcome) {
    router.onWelcome(link);
    if (!stamps.areSet()) {
      stamps.set(welcome.wallMillis());
      List.copyOf(outboxes.values()).forEach(this::pump);
    }
  }

  private void onGoodbye(Link link, Problem problem) {
    for (Outbox outbox : outboxesOn(link)) {
      if (!link.wasWelcomed()) {
        outbox.acquitRound();
      }
      if (problem.code() != Problem.Code.UNAVAILABLE) {
        onDenied(link, outbox, problem);
      }
    }
  }

  /** One node's rules may be old, so others are asked before the sends fail. */
  private void onDenied(Link link, Outbox outbox, Problem problem) {
    links.onRefused(link.node());
    router.replace(link);
    if (outbox.onDenied(link.node()) >= Math.min(Call.REFUSALS_TO_BELIEVE, links.majority())) {
      fail(outbox, problem.message());
    } else {
      retryLater(outbox, problem.message());
    }
  }

  private List<Outbox> outboxesOn(Link link) {
    return outboxes.values().stream().filter(outbox -> outbox.link == link).toList();
  }

  private void onSaved(Link link, Outbox outbox, Reply.Saved saved) {
    long next = saved.sequence() + 1;
    if (outbox == null
        || next <= outbox.first().sequence
        || stopIfCloned(outbox, next, saved.digest())) {
      return;
    }
    if (link == outbox.link && link.node() != outbox.node) {
      router.trust(link);
    }
    long now = loop.nanos();
    outbox.measure(now, trips);
    if (!map.isSplit(outbox.first().position)) { // Or it may have lingered on purpose.
      leaders.onDelay(outbox.log(), trips.queuedNanos(now - outbox.first().sentAt), now);
    }
    lingerUntil = saved.busy() ? now + Clock.SECOND : lingerUntil;
    outbox.saveBelow(next);
    trips.onAnswer(now - outbox.progressAt);
    outbox.progressAt = now;
    outbox.unansweredSince = now;
    if (outbox.first() == null) {
      outboxes.remove(outbox.lane);
    } else {
      pump(outbox);
    }
  }

  /** Its message IDs are no longer unique either, so it cannot go on under new numbers. */
  private boolean stopIfCloned(Outbox outbox, long next, int digest) {
    if (!outbox.matches(next, digest)) {
      stop("another process, such as a clone of this VM, is using this producer's ID");
    }
    return stoppedBecause != null;
  }

  private void onRefused(Link link, Outbox outbox, Reply.Refused refused) {
    if (outbox == null || refused.sequence() < outbox.first().sequence) {
      return;
    }
    Refusal refusal = refused.refusal();
    outbox.unansweredSince = loop.nanos();
    if (!(refusal instanceof Refusal.InDoubt)) {
      outbox.acquit(refused.sequence());
    }
    if (refusal instanceof Refusal.Sealed sealed) {
      onSealed(outbox, sealed);
    } else if (refused.round() != outbox.round) {
      return;
    } else if (refusal instanceof Refusal.NotLeader notLeader) {
      onNotLeader(outbox, notLeader.routes());
    } else if (refusal instanceof Refusal.InDoubt inDoubt) {
      onNotLeader(outbox, inDoubt.routes());
    } else if (refusal instanceof Refusal.BadStamp badStamp) {
      onBadStamp(outbox, refused.sequence(), badStamp);
    } else if (refusal instanceof Refusal.Rejected rejected
        && rejected.problem().code() == Problem.Code.DENIED) {
      onDenied(link, outbox, rejected.problem());
    } else if (refusal instanceof Refusal.Rejected rejected) {
      fail(outbox, rejected.problem().message());
    } else if (refusal instanceof Refusal.Busy busy) {
      retryLater(outbox, busy.reason(), BUSY_DOUBLINGS);
    } else {
      retryLater(outbox, "an earlier send was lost");
    }
  }

  private void onSealed(Outbox outbox, Refusal.Sealed sealed) {
    if (stopIfCloned(outbox, sealed.next(), sealed.digest())) {
      return;
    } else if (!map.replace(outbox.lane, sealed.successors().lanes())) {
      retryLater(outbox, "a node named successors that do not cover lane " + outbox.lane);
      return;
    }
    outbox.saveBelow(sealed.next());
    redirects++;
    mapFetches += sealed.next() == Refusal.Sealed.RETIRED ? 1 : 0;
    learn(sealed.successors());
    if (outbox.isInDoubtBefore(sealed.forgottenBeforeMillis())) {
      fail(outbox, "its lane was sealed, and no longer remembers it");
      return;
    }
    if (sealed.successors().lanes().size() == 1) {
      // A key's next sale begins with every producer being turned away from the last one's lanes.
      outbox.refreshIfPrompt(loop.nanos());
    }
    reroute(outbox);
  }

  private void reroute(Outbox outbox) {
    outboxes.remove(outbox.lane);
    for (Send send : outbox.drain()) {
      pump(enqueue(send));
    }
  }

  /** A lane that may have forgotten a send is left to refuse it, which may clear the doubt. */
  private void onMoved(Reply.Moved moved) {
    learn(moved.successors());
    for (Reply.Moved.Ended ended : moved.lanes()) {
      Outbox outbox = outboxes.get(ended.lane());
      if (outbox == null) {
        map.replace(ended.lane(), moved.successors().lanes());
      } else if (ended.next() != Reply.Moved.Ended.UNSETTLED
          && !stopIfCloned(outbox, ended.next(), ended.digest())
          && !outbox.isInDoubtBefore(moved.forgottenBeforeMillis())
          && map.replace(ended.lane(), moved.successors().lanes())) {
        outbox.saveBelow(ended.next());
        reroute(outbox);
      }
    }
  }

  private void onNotLeader(Outbox outbox, Routes routes) {
    links.learn(routes.nodes());
    leaders.correct(outbox.node, routes.logs());
    retryLater(outbox, "log " + outbox.log() + " has no leader");
  }

  private void onBadStamp(Outbox outbox, long sequence, Refusal.BadStamp badStamp) {
    stamps.correct(outbox.log(), badStamp.logMillis());
    if (outbox.first().sequence == sequence && outbox.first().doubts > 0) {
      fail(outbox, "its lane no longer remembers it");
    } else {
      retryLater(outbox, "its lane's clock differs");
    }
  }

  @Override
  public void onLost(Link link) {
    router.onLost(link);
    for (Outbox outbox : outboxesOn(link)) {
      retryLater(outbox, "lost the connection to node " + link.node());
    }
  }

  private void onLocated(Routes routes) {
    learn(routes);
    routes.logs().forEach(route -> followLeader(route.log()));
  }

  private void learn(Routes routes) {
    links.learn(routes.nodes());
    leaders.learn(routes.logs());
  }

  private void followLeader(int log) {
    for (Outbox outbox : List.copyOf(outboxes.values())) {
      if (outbox.log() == log && outbox.node != leaders.of(log)) {
        outbox.rewind(true);
        outbox.setbacks = 0; // A new route is owed no more patience than any other.
        outbox.paused = false;
        pump(outbox);
      }
    }
  }

  private void retryLater(Outbox outbox, String trouble) {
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

  private void fail(Outbox outbox, String reason) {
    outboxes.remove(outbox.lane);
    outbox.fail(reason);
  }

  private void keepTicking() {
    if (!ticking) {
      ticking = true;
      loop.schedule(router.relays() ? RELAY_TICK_NANOS : TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    for (Outbox outbox : List.copyOf(outboxes.values())) {
      if (outbox.first() != null && loop.nanos() >= outbox.first().deadlineNanos) {
        fail(outbox, "the deadline passed: " + outbox.trouble);
      } else if (outbox.link != null && hedges.isLost(outbox)) {
        retryLater(outbox, "no answer from node " + outbox.node);
      } else if (outbox.link != null) {
        hedges.onTick(outbox);
      }
    }
    if (!outboxes.isEmpty()) {
      keepTicking();
    }
  }
}
