package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The messages that one feed's slices are stuck on, and what is done about each.
 *
 * <p>A message that keeps failing goes to another worker, which tells a bad worker from a bad
 * message. It goes in a slice of its own, so that other sub-keys move on; unless its worker fails
 * everything, in which case the whole slice goes. It is dead-lettered only for attempts that its
 * handler rejected as poison: no pattern of failures tells that from an outage of a few rows.
 *
 * <p>All this is in memory. A new leader counts again from 0, which can only delay a dead letter.
 * It is told only which messages have stopped which workers.
 */
final class Failures {
  /** Beyond this many slices of one position, a stuck message holds up the slice that it is in. */
  static final int MAX_ISOLATED_SLICES = 32;

  /** No failing key is cut out of a lane that has this many slices of several keys. */
  private static final int MAX_SHARED_SLICES = 64;

  /** After this many attempts a message is stuck, and after each as many it changes workers. */
  private static final int ATTEMPTS_PER_WORKER = 3;

  /** So is one whose calls are too slow to reach that many in this time. */
  private static final long STUCK_NANOS = Clock.SECOND;

  /** A slice's oldest unhandled message, which has failed. */
  private static final class Failing {
    final boolean replayed;
    final long position;
    final long sinceNanos;

    /**
     * The workers that have rejected it as poison, and still take work. One that is leaving may be
     * the reporter itself, before a restart.
     */
    final Set<Long> rejecters = new HashSet<>();

    /** The workers on which a call with it has timed out. */
    final Set<Long> hungWorkers = new HashSet<>();

    // The last report, and what had been counted before its grant.
    Failure failure;
    long grant;
    int earlierAttempts;
    int earlierCounted;

    Failing(Flow flow, Failure failure, long now) {
      long claimed = failure.subKey().position();
      this.replayed = flow instanceof ReplayFlow;
      this.position = flow.range.contains(claimed) ? claimed : flow.range.start();
      this.sinceNanos = now;
      this.failure = failure;
      this.grant = flow.grant;
    }

    void update(Flow flow, Failure latest, long now) {
      if (grant != flow.grant) {
        earlierAttempts = failure.attempts();
        earlierCounted = counted();
        grant = flow.grant;
      }
      failure = latest;
      rejecters.removeIf(worker -> !isLive(flow.feed.team().member(worker), now));
      if (wasLastRejected()) {
        rejecters.add(flow.worker);
      }
      hungWorkers.removeIf(worker -> flow.feed.team().member(worker) == null);
    }

    boolean wasLastRejected() {
      return failure.countedAttempts() > 0 && !failure.error().equals(Failure.TIMEOUT);
    }

    int counted() {
      return earlierCounted + failure.countedAttempts();
    }

    boolean holdsUp(Flow flow) {
      return flow.range.contains(position)
          && flow.nextOffset() == failure.offset()
          && replayed == flow instanceof ReplayFlow;
    }
  }

  /** A worker's call that timed out had messages of this range, all of them below an offset. */
  private record TimedOut(long worker, Range range, boolean replayed, long below) {
    boolean isAheadOf(Flow flow) {
      return range.overlaps(flow.range)
          && flow.nextOffset() < below
          && replayed == flow instanceof ReplayFlow;
    }
  }

  private final Term term;
  private final Feed feed;
  private final Roster roster;

  /** At most one for each slice, and some that have since been handled. */
  private final List<Failing> failing = new ArrayList<>();

  private final List<TimedOut> timedOut = new ArrayList<>();

  /** The flows that were recalled to isolate a message, and its offset. */
  private final Map<Flow, Long> isolating = new LinkedHashMap<>();

  Failures(Term term, Feed feed, Roster roster) {
    this.roster = roster;
    this.term = term;
    this.feed = feed;
  }

  private Optional<Failing> of(Flow flow) {
    return failing.stream().filter(it -> it.holdsUp(flow)).findAny();
  }

  /** How often the flow's next message has failed. */
  int attemptsOf(Flow flow) {
    return of(flow).map(it -> it.failure.attempts()).orElse(0);
  }

  /** The flow was returned after a timeout, which does not say which message of a batch hung. */
  void onTimeout(Flow flow, long below) {
    timedOut.removeIf(
        it -> isReplacedBy(it, flow) || feed.flows().stream().noneMatch(it::isAheadOf));
    timedOut.add(new TimedOut(flow.worker, flow.range, flow instanceof ReplayFlow, below));
  }

  private boolean isReplacedBy(TimedOut earlier, Flow flow) {
    return earlier.range.equals(flow.range)
        && (earlier.worker == flow.worker || feed.team().member(earlier.worker) == null);
  }

  /**
   * The flow was returned unasked, as it is when a failing message takes too much of a buffer. That
   * may be before its attempts there are up, every time, so it changes workers now.
   */
  void onEviction(Flow flow) {
    of(flow)
        .ifPresent(
            message -> {
              long other = anotherFor(flow, hasUsedItsAttempts(message));
              if (mayIsolate(flow)) {
                isolate(flow, message, other);
              } else {
                feed.move(flow, other);
              }
            });
  }

  /** Below this offset, the flow's messages must each have a call of their own. */
  long aloneBelow(Flow flow) {
    return timedOut.stream()
        .filter(it -> it.isAheadOf(flow))
        .mapToLong(TimedOut::below)
        .max()
        .orElse(0);
  }

  /**
   * Whether the flow's next message has hung at least two workers and half of the group, and so is
   * sent to no other until one of those recovers or is replaced. One proves nothing against it.
   */
  boolean isHeldBack(Flow flow) {
    return !failing.isEmpty()
        && of(flow)
            .filter(it -> areEnoughHung(it.hungWorkers) || hidesAHungMessage(flow))
            .isPresent();
  }

  /** Workers report no message behind a failing one, so the slice waits until that is isolated. */
  private boolean hidesAHungMessage(Flow flow) {
    return flow.range.width() > 1 && areEnoughHung(workersOfBatchesAhead(flow));
  }

  private boolean areEnoughHung(Collection<Long> workers) {
    long hung =
        workers.stream()
            .distinct()
            .map(feed.team()::member)
            .filter(it -> isConnected(it, term.nanos()) && !it.status().taking())
            .count();
    return hung >= Math.max(2, feed.team().live().size());
  }

  private static boolean isLive(Member member, long now) {
    return member != null && member.isLive(now);
  }

  private static boolean isConnected(Member member, long now) {
    return member != null && member.isConnected(now);
  }

  /** Lets the rest of a slice go on without a message that is held back. */
  void isolateIfHeldBack(Flow flow) {
    if (isHeldBack(flow) && mayIsolate(flow)) {
      isolate(flow, of(flow).orElseThrow(), 0);
    }
  }

  private boolean mayIsolate(Flow flow) {
    return flow.range.width() > 1 && feed.isolatedSlices() < MAX_ISOLATED_SLICES;
  }

  private void isolate(Flow flow, Failing message, long worker) {
    term.mark("group.failure_isolated");
    if (flow.isActive()) {
      isolating.put(flow, flow.nextOffset());
    }
    feed.isolate(flow, Range.only(message.position), worker);
  }

  /** A recall pauses all of a slice for its slowest call, so it ends with its reason. */
  void onProgress(Flow flow) {
    if (!isolating.isEmpty() && flow.nextOffset() > isolating.getOrDefault(flow, Long.MAX_VALUE)) {
      isolating.remove(flow);
      feed.keep(flow);
    }
  }

  boolean isAnyStuck() {
    prune();
    return !failing.isEmpty() && failing.stream().anyMatch(this::isStuck);
  }

  private boolean isStuck(Failing message) {
    return message.failure.attempts() >= ATTEMPTS_PER_WORKER
        || term.nanos() - message.sinceNanos > STUCK_NANOS;
  }

  private void prune() {
    isolating.keySet().removeIf(Flow::isReplaced);
    if (!failing.isEmpty()) {
      failing.removeIf(it -> !it.holdsUp(feed.flowAt(it.position)));
    }
  }

  void onFailure(Flow flow, Request.Failed report) {
    Failure failure = report.failure();
    SubKey subKey = failure.subKey();
    flow.onProgress(failure.offset(), failure.offset() + 1, failure.offset() + 1);
    if (flow.nextOffset() != failure.offset()
        || !couldBeIn(flow, failure)
        || Math.max(subKey.key().length(), subKey.subKey().length()) > Limits.KEY_BYTES) {
      return;
    }
    prune();
    Failing message = of(flow).orElse(null);
    if (message == null) {
      message = new Failing(flow, failure, term.nanos());
      failing.add(message);
    }
    message.update(flow, failure, term.nanos());
    if (failure.error().equals(Failure.TIMEOUT)) {
      message.hungWorkers.add(flow.worker);
      message.hungWorkers.addAll(workersOfBatchesAhead(flow));
      message.hungWorkers.forEach(worker -> roster.onHung(toHung(flow, worker)));
    }
    if (flow.isActive() && flow.member() != null) {
      Optional<Long> key = report.failingKey().filter(position -> mayIsolateKey(flow, position));
      if (key.isPresent()) {
        isolateKey(flow, key.get());
      } else {
        decide(flow, message);
      }
    }
  }

  private PeerMessage.Hung toHung(Flow flow, long worker) {
    Failing it = of(flow).orElseThrow();
    return new PeerMessage.Hung(
        feed.group, worker, feed.lane.id(), it.replayed, it.position, it.failure);
  }

  /** What an earlier leader had found, unless the group has passed that message since. */
  void inherit(PeerMessage.Hung hung) {
    Flow flow = feed.flowAt(hung.position());
    Failure it = hung.failure();
    // A slice stays at a message that has been parked, until a worker passes it.
    boolean parked =
        !hung.replayed() && feed.deadLetters.parkedIn(flow.range).contains(it.subKey());
    if (flow.nextOffset() == it.offset()
        && hung.replayed() == flow instanceof ReplayFlow
        && !parked) {
      if (of(flow).isEmpty()) {
        var uncounted =
            new Failure(it.offset(), it.id(), it.subKey(), it.attempts(), 0, it.error());
        failing.add(new Failing(flow, uncounted, term.nanos()));
      }
      of(flow).orElseThrow().hungWorkers.add(hung.worker());
    }
  }

  /** Those that have hung in a batch which may have held the flow's next message. */
  private List<Long> workersOfBatchesAhead(Flow flow) {
    return timedOut.stream().filter(it -> it.isAheadOf(flow)).map(TimedOut::worker).toList();
  }

  private boolean mayIsolateKey(Flow flow, long position) {
    return flow.range.contains(position)
        && !flow.range.isWithinOneKey()
        && feed.flows().stream().filter(it -> !it.range.isWithinOneKey()).count()
            < MAX_SHARED_SLICES;
  }

  /** Its failures would stop the slice from reading on, and so its other keys. */
  private void isolateKey(Flow flow, long position) {
    term.mark("group.failing_key_isolated");
    feed.isolate(flow, Position.keyRange(position), 0);
  }

  /** A report may be false, and whatever is parked or skipped for it is committed. */
  private boolean couldBeIn(Flow flow, Failure failure) {
    SubKey subKey = failure.subKey();
    return flow instanceof ReplayFlow replay
        ? replay.parked().subKey().equals(subKey)
        : failure.offset() < feed.lane.end()
            && (!subKey.isExact() || flow.range.contains(subKey.position()));
  }

  private void decide(Flow flow, Failing message) {
    boolean workerAtFault = flow.member().health() == HandlerHealth.FAILING;
    boolean used = hasUsedItsAttempts(message);
    long other = anotherFor(flow, used);
    boolean believedAlone = other == 0 && !workerAtFault && flow.member().hasEverSucceeded();
    if (used
        && (message.rejecters.size() > 1 || believedAlone)
        && feed.deadLetters.obstacleTo(message.failure.subKey()).isEmpty()) {
      park(flow, message.failure, "the group's policy", _ -> {});
    } else if (message.failure.attempts() - message.earlierAttempts < ATTEMPTS_PER_WORKER) {
      return;
    } else if (!workerAtFault && mayIsolate(flow)) {
      isolate(flow, message, other);
    } else if (other != 0) {
      term.mark("group.failure_moved");
      feed.move(flow, other);
    }
  }

  /** A worker that has lately been failing gets no other work, but still has its say. */
  private long anotherFor(Flow flow, boolean hasUsedItsAttempts) {
    return feed.team().another(flow.worker, hasUsedItsAttempts, term.node().host().random());
  }

  private boolean hasUsedItsAttempts(Failing message) {
    return message.wasLastRejected()
        && feed.deadLetters
            .policy()
            .filter(
                it ->
                    it.attempts() != DeadLetterPolicy.MANUAL && message.counted() >= it.attempts())
            .isPresent();
  }

  void skip(MessageId id, Consumer<Result> done) {
    withStuck(
        id,
        done,
        (flow, failure) ->
            passOver(flow, failure, flow::skipping, "group.skipped", "an operator skipped", done));
  }

  void deadLetter(MessageId id, Consumer<Result> done) {
    withStuck(
        id,
        done,
        (flow, failure) ->
            feed.deadLetters
                .obstacleTo(failure.subKey())
                .ifPresentOrElse(
                    obstacle -> done.accept(Result.Failed.of(Problem.Code.INVALID, obstacle)),
                    () -> park(flow, failure, "an operator", done)));
  }

  private void withStuck(MessageId id, Consumer<Result> done, BiConsumer<Flow, Failure> action) {
    prune();
    Failing message =
        failing.stream().filter(it -> it.failure.id().equals(id)).findAny().orElse(null);
    Flow flow = message == null ? null : feed.flowAt(message.position);
    if (flow == null) {
      done.accept(notStuck(id));
    } else if (flow.isReplaced() || flow.amendment != null) {
      done.accept(
          Result.Failed.of(Problem.Code.UNAVAILABLE, "the slice of " + id + " is changing hands"));
    } else {
      action.accept(flow, message.failure);
    }
  }

  private void park(Flow flow, Failure failure, String who, Consumer<Result> done) {
    var park = new Parking.Park(failure.subKey(), failure.offset(), failure.error());
    passOver(
        flow,
        failure,
        reslice -> feed.deadLetters.with(reslice, park),
        "group.parked",
        who + " dead-lettered",
        done);
  }

  /** Takes the slice back first, since a last attempt may be under way, and may succeed. */
  private void passOver(
      Flow flow,
      Failure failure,
      Function<Command.Reslice, Command> command,
      String mark,
      String deed,
      Consumer<Result> done) {
    feed.regrant(
        flow,
        reslice -> flow.nextOffset() == failure.offset() ? command.apply(reslice) : reslice,
        () -> {
          if (flow.nextOffset() == failure.offset()) {
            failing.removeIf(it -> it.failure.id().equals(failure.id()));
            term.mark(mark);
            feed.audit(deed + " " + failure);
            done.accept(new Result.Done());
          } else {
            done.accept(notStuck(failure.id()));
          }
        });
  }

  private Result notStuck(MessageId id) {
    return Result.Failed.of(
        Problem.Code.INVALID, "the group is not stuck on " + id + " in lane " + feed.lane.id());
  }

  List<NodeReport.OfStuck> report() {
    prune();
    return failing.stream().filter(this::isStuck).map(this::report).toList();
  }

  private NodeReport.OfStuck report(Failing it) {
    Failure last = it.failure;
    return new NodeReport.OfStuck(
        new Failure(
            last.offset(), last.id(), last.subKey(), last.attempts(), it.counted(), last.error()),
        it.replayed,
        feed.flowAt(it.position).worker,
        (term.nanos() - it.sinceNanos) / Clock.MILLISECOND);
  }
}
