package dev.braid.client.core.producer;

import dev.braid.api.ErrorCode;
import dev.braid.client.core.Bootstrap;
import dev.braid.client.core.Call;
import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.control.Backoff;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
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

  /** The backoff after backpressure is longer than the one while a leader is being located. */
  private static final Backoff BUSY = new Backoff(Clock.MILLISECOND, 512 * Clock.MILLISECOND);

  private final Host host;
  private final Loop loop;
  private final Bootstrap bootstrap;
  private final String topic;
  private final Links links;
  private final NodeRouter router;
  private final Transmitter transmitter;
  private final Hedges hedges;
  private final SendTimestamps stamps;
  private final Leaders leaders = new Leaders();
  private final RttEstimator trips = new RttEstimator();
  private final Map<Long, Outbox> outboxes = new LinkedHashMap<>();
  private final List<Send> unrouted = new ArrayList<>();

  /** Null unless this is a named producer's. */
  private final NamedProducerCore named;

  private final Rerouter rerouter;
  private LaneMap map;

  /** Above every sequence number used so far, so that any lane can be started afresh. */
  private long sequences;

  private boolean ticking;
  private String stoppedBecause;

  /** The latest final refusal that failed sends, or null. */
  Problem rejection;

  public ProducerCore(Host host, Bootstrap bootstrap, String topic, int directConnections) {
    this(host, bootstrap, topic, directConnections, null);
  }

  ProducerCore(
      Host host,
      Bootstrap bootstrap,
      String topic,
      int directConnections,
      NamedProducerCore named) {
    this.host = host;
    this.named = named;
    // Leaders tell outboxes apart by their sequence numbers, and copies share a named producer's
    // ID.
    this.sequences = named == null ? 0 : host.random().nextInt(Integer.MAX_VALUE);
    this.rerouter = new Rerouter(this, outboxes, named != null);
    this.loop = host.loop();
    this.bootstrap = bootstrap;
    this.stamps = new SendTimestamps(loop);
    this.topic = topic;
    this.links = new Links(host, bootstrap, this);
    this.router = new NodeRouter(host, links, directConnections);
    this.transmitter = new Transmitter(host, router, leaders, trips, stamps, this::numberingOf);
    this.hedges = new Hedges(loop, router, leaders, trips, transmitter::pump);
  }

  /**
   * Fetches the only map that this producer will ever ask for. Calls back with the problem, if any.
   */
  public void start(long timeoutNanos, Consumer<Optional<Problem>> done) {
    start(new MapFetcher(host, bootstrap), timeoutNanos, done);
  }

  /** The same, sharing the fetch with the other producers of its loop. */
  public void start(MapFetcher maps, long timeoutNanos, Consumer<Optional<Problem>> done) {
    maps.fetch(
        topic,
        timeoutNanos,
        result -> {
          if (result instanceof Result.TopicMap fetched && adopt(fetched, maps)) {
            done.accept(Optional.empty());
          } else {
            Problem problem = Result.problemOf(result);
            stop(problem.message());
            done.accept(Optional.of(problem));
          }
        });
  }

  /** False if the map has a gap. */
  private boolean adopt(Result.TopicMap fetched, MapFetcher maps) {
    links.bindTo(topic, fetched, this::onLocated);
    map = LaneMap.of(fetched.routes().lanes(), maps.sharedMap()).orElse(null);
    if (map != null && stoppedBecause == null) {
      learn(fetched.routes());
      router.start(maps.nextRelayAffinity());
      transmitter.start(fetched.topic());
      unrouted.forEach(this::send);
      unrouted.clear();
    }
    return map != null;
  }

  public void send(Send send) {
    send.createdAt = loop.nanos();
    if (stoppedBecause != null) {
      send.failed(stoppedBecause);
    } else if (map == null) {
      unrouted.add(send);
    } else {
      Outbox outbox = enqueue(send);
      transmitter.onAdded(outbox, send, map.isSplit(send.position));
    }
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
    return rerouter.mapFetches();
  }

  /** The latest final refusal that failed sends, such as a denial. */
  public Optional<Problem> rejection() {
    return Optional.ofNullable(rejection);
  }

  public long redirects() {
    return rerouter.redirects();
  }

  public long resends() {
    return transmitter.resends();
  }

  public int connections() {
    return links.openCount();
  }

  boolean isStopped() {
    return stoppedBecause != null;
  }

  private Outbox enqueue(Send send) {
    long lane = map.laneOf(send.position);
    Outbox outbox = outboxes.get(lane);
    if (outbox == null) {
      outbox = new Outbox(lane, leaders.routeTo(Ids.logOf(lane)), sequences);
      outboxes.put(lane, outbox);
    }
    if (named != null) {
      named.onEnqueue(send, outbox);
    }
    outbox.add(send);
    sequences++;
    keepTicking(send.createdAt + Leaders.ASK_NANOS, send.deadlineNanos);
    return outbox;
  }

  @Override
  public void onReply(Link link, Reply reply) {
    if (reply instanceof Reply.Saved saved) {
      onSaved(link, outboxes.get(saved.lane()), saved);
    } else if (reply instanceof Reply.NamedSaved saved) {
      onNamedSaved(link, outboxes.get(saved.lane()), saved);
    } else if (reply instanceof Reply.Refused refused) {
      onRefused(link, outboxes.get(refused.lane()), refused);
    } else if (reply instanceof Reply.Moved moved) {
      rerouter.onMoved(map, moved);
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
      List.copyOf(outboxes.values()).forEach(transmitter::pump);
    }
  }

  private void onGoodbye(Link link, Problem problem) {
    for (Outbox outbox : outboxesOn(link)) {
      if (!link.wasWelcomed()) {
        outbox.markRoundNotWritten();
      }
      if (problem.code() != ErrorCode.UNAVAILABLE) {
        onDenied(link, outbox, problem);
      }
    }
  }

  /** One node's rules may be old, so others are asked before the sends fail. */
  private void onDenied(Link link, Outbox outbox, Problem problem) {
    links.onRefused(link.node());
    router.replace(link);
    if (outbox.onDenied(link.node()) >= Math.min(Call.REFUSALS_TO_BELIEVE, links.majority())) {
      reject(outbox, problem);
    } else {
      retryLater(outbox, problem.message());
    }
  }

  private List<Outbox> outboxesOn(Link link) {
    return outboxes.values().stream().filter(outbox -> outbox.link == link).toList();
  }

  /** Answers come in order. One that skips a send is dropped, and both are sent again. */
  private void onNamedSaved(Link link, Outbox outbox, Reply.NamedSaved saved) {
    if (outbox != null
        && outbox.first() instanceof NumberedSend first
        && first.sequence == saved.sequence()) {
      first.acknowledgement = saved;
      onSaved(
          link,
          outbox,
          new Reply.Saved(saved.lane(), saved.sequence(), first.digest, saved.lingerMillis()));
    }
  }

  private void onSaved(Link link, Outbox outbox, Reply.Saved saved) {
    long next = saved.sequence() + 1;
    if (outbox == null
        || next <= outbox.first().sequence
        || rerouter.stopIfCloned(outbox, next, saved.digest())) {
      return;
    }
    if (link == outbox.link && link.node() != outbox.node) {
      router.trust(link);
    }
    long now = loop.nanos();
    outbox.first().sentAt += link.heldNanos();
    router.onAnswer(link, outbox.node, trips.isLate(now - outbox.first().sentAt));
    outbox.measure(now, trips);
    long queuedNanos = trips.queuedNanos(now - outbox.first().sentAt, outbox.isRelayed());
    outbox.route.onSaved(queuedNanos, saved.lingerMillis(), now);
    outbox.saveBelow(next);
    trips.onAnswer(now - link.heldNanos() - outbox.progressAt);
    outbox.progressAt = now;
    outbox.unansweredSince = now;
    if (outbox.first() == null) {
      outboxes.remove(outbox.lane);
    } else {
      transmitter.onSaved(outbox);
    }
  }

  private void onRefused(Link link, Outbox outbox, Reply.Refused refused) {
    if (outbox == null || refused.sequence() < outbox.first().sequence) {
      return;
    }
    Refusal refusal = refused.refusal();
    outbox.unansweredSince = loop.nanos();
    if (!(refusal instanceof Refusal.InDoubt)) {
      outbox.markNotWritten(refused.sequence());
    }
    if (refusal instanceof Refusal.Sealed sealed) {
      rerouter.onSealed(map, outbox, sealed);
    } else if (refusal instanceof Refusal.WrongRange wrong) {
      rerouter.onWrongRange(map, outbox, wrong.range());
    } else if (refusal instanceof Refusal.Conflict conflict && named != null) {
      named.stop(outbox.find(refused.sequence()), conflict.reason());
    } else if (refused.round() != outbox.round) {
      return;
    } else if (refusal instanceof Refusal.NotLeader notLeader) {
      onNotLeader(outbox, notLeader.routes());
    } else if (refusal instanceof Refusal.InDoubt inDoubt) {
      onNotLeader(outbox, inDoubt.routes());
    } else if (refusal instanceof Refusal.BadStamp badStamp) {
      onBadStamp(outbox, refused.sequence(), badStamp);
    } else if (refusal instanceof Refusal.Rejected rejected
        && rejected.problem().code() == ErrorCode.DENIED) {
      onDenied(link, outbox, rejected.problem());
    } else if (refusal instanceof Refusal.Rejected rejected) {
      reject(outbox, rejected.problem());
    } else if (refusal instanceof Refusal.Busy busy) {
      transmitter.retryLater(outbox, busy.reason(), BUSY);
    } else {
      retryLater(outbox, "an earlier send was lost");
    }
  }

  /** Sends again, to whichever lanes now own them. */
  void resend(List<Send> sends) {
    for (Send send : sends) {
      transmitter.pump(enqueue(send));
    }
  }

  private void onNotLeader(Outbox outbox, Routes routes) {
    links.learn(routes.nodes());
    leaders.correct(outbox.node, routes.logs());
    retryLater(outbox, "log " + outbox.log() + " has no leader");
  }

  private void onBadStamp(Outbox outbox, long sequence, Refusal.BadStamp badStamp) {
    stamps.correct(outbox.route, badStamp.logMillis());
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

  void learn(Routes routes) {
    links.learn(routes.nodes());
    leaders.learn(routes.logs());
  }

  private void followLeader(int log) {
    for (Outbox outbox : List.copyOf(outboxes.values())) {
      boolean unsent = outbox.lingering && !outbox.hasSendsInFlight();
      if (outbox.log() == log && outbox.node != outbox.route.node && !unsent) {
        outbox.rewind(true);
        outbox.setbacks = 0; // A new route gets the usual timeout.
        outbox.paused = false;
        transmitter.pump(outbox);
      }
    }
  }

  void retryLater(Outbox outbox, String trouble) {
    transmitter.retryLater(outbox, trouble);
  }

  private Optional<Numbering> numberingOf(Outbox outbox, Send send) {
    return named == null ? Optional.empty() : Optional.of(named.numberingOf(send, outbox, map));
  }

  private void reject(Outbox outbox, Problem problem) {
    rejection = problem;
    fail(outbox, problem.message());
  }

  void fail(Outbox outbox, String reason) {
    outboxes.remove(outbox.lane);
    outbox.fail(reason);
  }

  /** On direct links nothing is due until a lane has been silent for a while, or a deadline. */
  private void keepTicking(long suspectAt, long deadline) {
    if (!ticking) {
      ticking = true;
      long untilDue = Math.max(TICK_NANOS, Math.min(suspectAt, deadline) - loop.nanos());
      loop.schedule(router.relays() ? RELAY_TICK_NANOS : untilDue, this::tick);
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
    long silentSince = loop.nanos();
    long deadline = Long.MAX_VALUE;
    for (Outbox outbox : outboxes.values()) {
      boolean wasSent = outbox.link != null || outbox.round > 0;
      silentSince = wasSent ? Math.min(silentSince, outbox.unansweredSince) : silentSince;
      deadline = Math.min(deadline, outbox.first().deadlineNanos);
    }
    if (!outboxes.isEmpty()) {
      keepTicking(silentSince + Leaders.ASK_NANOS, deadline);
    }
  }
}
