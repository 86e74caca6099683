package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lead.LeaderContext;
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
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The messages that one delivery's slices are stuck on, and what is done about each.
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
  /** No failing key is cut out of a lane that has this many slices of several keys. */
  private static final int MAX_SHARED_SLICES = 64;

  /** After this many attempts a message is stuck, and after each as many it changes workers. */
  private static final int ATTEMPTS_PER_WORKER = 3;

  /** So is one whose calls are too slow to reach that many in this time. */
  private static final long STUCK_NANOS = Clock.SECOND;

  /** The longest that a message which keeps ending its handler waits for its lane's backlog. */
  private static final long MOST_YIELD_NANOS = 30 * Clock.SECOND;

  final Removals removals;

  private final LeaderContext context;
  private final GroupLane groupLane;
  private final Slices slices;
  private final DeadLetters deadLetters;
  private final WorkerRegistry registry;

  /** At most one for each slice, and some that have since been handled. */
  private final List<FailingMessage> failing = new ArrayList<>();

  private final TimedOutCalls timedOut;
  private long tellFollowersAt;

  /** The senders that were recalled to isolate a message, and its offset. */
  private final Map<SliceSender, Long> isolating = new LinkedHashMap<>();

  Failures(
      LeaderContext context,
      GroupLane groupLane,
      Slices slices,
      DeadLetters deadLetters,
      WorkerRegistry registry) {
    this.registry = registry;
    this.context = context;
    this.groupLane = groupLane;
    this.slices = slices;
    this.deadLetters = deadLetters;
    this.removals = new Removals(context, groupLane, slices, deadLetters, this::find, this::forget);
    this.timedOut = new TimedOutCalls(groupLane, slices);
  }

  private Optional<FailingMessage> of(SliceSender sender) {
    return failing.stream().filter(it -> it.holdsUp(sender)).findAny();
  }

  /** How often the sender's next message has failed. */
  int attemptsOf(SliceSender sender) {
    return of(sender).map(it -> it.failure.attempts()).orElse(0);
  }

  void onReturn(SliceSender sender, Request.Return returned) {
    sender.onReturn(returned);
    if (returned.timedOutBelow() > sender.nextOffset()) {
      timedOut.add(sender, returned.timedOutBelow(), context.nanos());
      of(sender).ifPresent(it -> it.onAbandoned(sender, returned.timedOutBelow()));
    }
    if (sender.successors().isEmpty()) {
      onReturnedUnasked(sender);
    }
  }

  /** Whether a call that may have held the sender's next message has timed out on its worker. */
  boolean hasTimedOut(SliceSender sender) {
    return timedOut.workersAheadOf(sender).containsKey(sender.worker);
  }

  /**
   * As when a message times out, ends its handler, or fails and takes too much of a buffer. That
   * may be before its attempts there are up, every time, so it changes workers now.
   */
  private void onReturnedUnasked(SliceSender sender) {
    of(sender)
        .ifPresent(
            message -> {
              long other = anotherFor(sender, hasUsedItsAttempts(message));
              if (mayIsolate(sender)) {
                isolate(sender, message, other);
              } else {
                slices.move(sender, other);
              }
            });
  }

  /** Below this offset, the sender's messages must each have a call of their own. */
  long aloneBelow(SliceSender sender) {
    return timedOut.aloneBelow(sender);
  }

  /**
   * Whether the sender's next message has hung at least two workers and half of the group, and so
   * is sent to no other until one of those recovers or is replaced. One proves nothing against it.
   * Or whether it would end its worker or its handler before other sub-keys have had their turn.
   */
  boolean isHeldBack(SliceSender sender) {
    return !failing.isEmpty()
        && of(sender)
            .filter(it -> mustSpareWorkers(it) || hidesAHungMessage(sender) || yields(sender, it))
            .isPresent();
  }

  /**
   * A worker whose handler has ended is leaving, so its slice may have been recalled whole before
   * the failure was heard of. And only the leader knows whether the other slices have more to come.
   */
  private boolean yields(SliceSender sender, FailingMessage message) {
    if (message.endedHandlerAt == 0) {
      return false;
    }
    return mayIsolate(sender)
        || (message.failure.attempts() > 1
            && context.nanos() - sender.createdAt < MOST_YIELD_NANOS
            && slices.senders().stream().anyMatch(it -> isSoundBelow(it, message.endedHandlerAt)));
  }

  private boolean isSoundBelow(SliceSender sender, long offset) {
    return !(sender instanceof ReplaySender || sender instanceof HeldSender)
        && sender.handled() < offset
        && of(sender).isEmpty();
  }

  /** Workers report no message behind a failing one, so the slice waits until that is isolated. */
  private boolean hidesAHungMessage(SliceSender sender) {
    return sender.range.width() > 1 && areEnoughHung(hungInBatchesAhead(sender).keySet());
  }

  /** Those that are still hung, or have stopped and not been replaced; and since when. */
  private Map<Long, Long> hungInBatchesAhead(SliceSender sender) {
    GroupMembers members = groupLane.members();
    Map<Long, Long> hung = timedOut.workersAheadOf(sender);
    hung.entrySet()
        .removeIf(
            it -> members.isTaking(it.getKey()) || members.hasReplaced(it.getKey(), it.getValue()));
    return hung;
  }

  private boolean mustSpareWorkers(FailingMessage message) {
    GroupMembers members = groupLane.members();
    message.stopped.review(members, context.nanos());
    Set<Long> hung = new HashSet<>(message.stopped.missing(members));
    message.hungWorkers.stream()
        .filter(it -> members.isConnected(it) && !members.isTaking(it))
        .forEach(hung::add);
    return message.stopped.isPaused(context.nanos()) || areEnoughHung(hung);
  }

  private boolean areEnoughHung(Set<Long> workers) {
    return workers.size() >= Math.max(2, groupLane.members().live().size());
  }

  /** Lets the rest of a slice go on without a message that is held back. */
  void isolateIfHeldBack(SliceSender sender) {
    if (isHeldBack(sender) && mayIsolate(sender)) {
      isolate(sender, of(sender).orElseThrow(), 0);
    }
  }

  private boolean mayIsolate(SliceSender sender) {
    return sender.range.width() > 1 && slices.isolatedSlices() < Slices.MAX_ISOLATED;
  }

  private void isolate(SliceSender sender, FailingMessage message, long worker) {
    context.mark("group.failure_isolated");
    if (sender.isActive()) {
      isolating.put(sender, sender.nextOffset());
    }
    slices.isolate(sender, Range.only(message.position), worker);
  }

  /** A recall pauses all of a slice for its slowest call, so it ends with its reason. */
  void onProgress(SliceSender sender) {
    if (!isolating.isEmpty()
        && sender.nextOffset() > isolating.getOrDefault(sender, Long.MAX_VALUE)) {
      isolating.remove(sender);
      slices.keep(sender);
    }
  }

  boolean isAnyStuck() {
    prune();
    return !failing.isEmpty() && failing.stream().anyMatch(this::isStuck);
  }

  /** Whether the sender is stuck on a message that is as isolated as it can be. */
  boolean isStuckAlone(SliceSender sender) {
    return of(sender).filter(this::isStuck).isPresent() && !mayIsolate(sender);
  }

  private boolean isStuck(FailingMessage message) {
    return message.failure.attempts() >= ATTEMPTS_PER_WORKER
        || context.nanos() - message.sinceNanos > STUCK_NANOS;
  }

  private void prune() {
    isolating.keySet().removeIf(SliceSender::isReplaced);
    if (!failing.isEmpty()) {
      failing.removeIf(it -> !it.holdsUp(slices.senderAt(it.position)));
    }
  }

  void onFailure(SliceSender sender, Request.Failed report) {
    Failure failure = report.failure();
    SubKey subKey = failure.subKey();
    sender.reports.onStamp(report.held());
    sender.onProgress(failure.offset(), failure.offset() + 1, failure.offset() + 1);
    if (sender.reports.hasFailed()
        || sender.nextOffset() != failure.offset()
        || !couldBeIn(sender, failure)
        || Math.max(subKey.key().length(), subKey.subKey().length()) > Limits.KEY_BYTES) {
      return;
    }
    prune();
    FailingMessage message = of(sender).orElse(null);
    if (message == null) {
      message = new FailingMessage(sender, subKey.position(), failure, context.nanos());
      failing.add(message);
    }
    message.update(sender, failure, context.nanos());
    if (failure.error().equals(Failure.TIMEOUT)) {
      message.hungWorkers.add(sender.worker);
      message.hungWorkers.addAll(timedOut.workersAheadOf(sender).keySet());
      message.stopped.onHung(sender.worker, context.nanos());
      hungInBatchesAhead(sender).forEach(message.stopped::onHung);
      for (long worker : message.hungWorkers) {
        registry.onHung(toHung(message, worker));
      }
    }
    if (sender.isActive() && sender.member() != null) {
      Optional<Long> key = report.failingKey().filter(position -> mayIsolateKey(sender, position));
      if (key.isPresent()) {
        isolateKey(sender, key.get());
      } else {
        decide(sender, message);
      }
    }
  }

  /**
   * The slice is about to be replaced. Copiers are left out: they never look at a message, and
   * report progress only as they commit.
   */
  void onVacant(SliceSender sender) {
    long below = sender.lease.lostBelow();
    if (below > sender.nextOffset() && !groupLane.group.mayBeOfCopiers()) {
      groupLane.lostWorkers.add(sender.place(), below);
      sender.steps.aloneAt(sender.nextOffset()).ifPresent(message -> onLostWith(sender, message));
    }
  }

  private void onLostWith(SliceSender sender, DeadLetterRecord.Item alone) {
    FailingMessage message = of(sender).orElse(null);
    boolean wasOutlived = message != null && message.wasReportedUnder(sender);
    int blame =
        wasOutlived ? 0 : groupLane.lostWorkers.blameOf(sender.place(), alone.position()) + 1;
    groupLane.lostWorkers.setBlame(sender.place(), alone.position(), blame);
    if (blame >= LostWorkers.TO_BE_STUCK) {
      context.mark("group.worker_killed");
      int attempts = Math.max(blame, attemptsOf(sender) + 1);
      var failure =
          new Failure(alone.offset(), alone.id(), alone.subKey(), attempts, 0, Failure.CRASH);
      if (message == null) {
        message = new FailingMessage(sender, alone.position(), failure, context.nanos());
        failing.add(message);
      }
      message.update(sender, failure, context.nanos());
      message.stopped.onKilled(context.nanos(), context.node().host().random());
    }
  }

  void tick() {
    if (groupLane.lostWorkers.areAny()) {
      groupLane.lostWorkers.forgetWhatIsPassedBy(slices.places());
    }
    if (!failing.isEmpty() && context.nanos() >= tellFollowersAt) {
      tellFollowersAt = context.nanos() + Casualties.REPEAT_NANOS;
      prune();
      for (FailingMessage it : failing) {
        it.stopped.missing(groupLane.members()).forEach(gone -> registry.tell(toHung(it, gone)));
        if (it.stopped.haveAnyEnded()) {
          registry.tell(toHung(it, Casualties.UNNAMED));
        }
      }
    }
  }

  private PeerMessage.Hung toHung(FailingMessage it, long worker) {
    return new PeerMessage.Hung(
        groupLane.group, worker, groupLane.lane.id(), it.replayed, it.position, it.failure);
  }

  /** What an earlier leader had found, unless the group has passed that message since. */
  void inherit(Casualties.News news) {
    PeerMessage.Hung hung = news.hung();
    SliceSender sender = slices.senderAt(hung.position());
    Failure it = hung.failure();
    // A slice stays at a message that has been parked, until a worker passes it.
    boolean parked = !hung.replayed() && groupLane.parkedIn(sender.range).contains(it.subKey());
    if (sender.nextOffset() == it.offset()
        && hung.replayed() == sender instanceof ReplaySender
        && !parked) {
      if (of(sender).isEmpty()) {
        var uncounted =
            new Failure(it.offset(), it.id(), it.subKey(), it.attempts(), 0, it.error());
        failing.add(new FailingMessage(sender, hung.position(), uncounted, context.nanos()));
      }
      FailingMessage message = of(sender).orElseThrow();
      if (hung.worker() != Casualties.UNNAMED) {
        message.hungWorkers.add(hung.worker());
        message.stopped.onHung(hung.worker(), news.at());
      } else if (it.error().equals(Failure.CRASH)) {
        message.stopped.inherit(it.attempts() - LostWorkers.TO_BE_STUCK + 1);
        groupLane.lostWorkers.inherit(sender.place(), hung.position());
      } else {
        message.stopped.inherit(it.attempts());
      }
    }
  }

  private boolean mayIsolateKey(SliceSender sender, long position) {
    return sender.range.contains(position)
        && !sender.range.isWithinOneKey()
        && slices.senders().stream().filter(it -> !it.range.isWithinOneKey()).count()
            < MAX_SHARED_SLICES;
  }

  /** Its failures would stop the slice from reading on, and so its other keys. */
  private void isolateKey(SliceSender sender, long position) {
    context.mark("group.failing_key_isolated");
    slices.isolate(sender, Position.keyRange(position), 0);
  }

  /** A report may be false, and whatever is parked or skipped for it is committed. */
  private boolean couldBeIn(SliceSender sender, Failure failure) {
    SubKey subKey = failure.subKey();
    return sender instanceof ReplaySender replay
        ? replay.parked().subKey().equals(subKey)
        : failure.offset() < groupLane.lane.end()
            && (!subKey.isExact() || sender.range.contains(subKey.position()));
  }

  private void decide(SliceSender sender, FailingMessage message) {
    boolean workerAtFault = sender.member().health() == HandlerHealth.FAILING;
    boolean used = hasUsedItsAttempts(message);
    long other = anotherFor(sender, used);
    boolean believedAlone =
        groupLane.members().isAlone(sender.worker)
            && !workerAtFault
            && sender.member().hasEverSucceeded();
    if (used
        && (message.rejecters.size() > 1 || believedAlone)
        && deadLetters.obstacleTo(message.failure.subKey()).isEmpty()) {
      removals.park(sender, message.failure, "the group's policy", _ -> {});
    } else if (message.failure.attempts() - message.earlierAttempts < ATTEMPTS_PER_WORKER) {
      return;
    } else if ((!workerAtFault || groupLane.mayPass()) && mayIsolate(sender)) {
      isolate(sender, message, other);
    } else if (other != 0) {
      context.mark("group.failure_moved");
      slices.move(sender, other);
    }
  }

  /** A worker that has lately been failing gets no other work, but still has its say. */
  private long anotherFor(SliceSender sender, boolean hasUsedItsAttempts) {
    return groupLane
        .members()
        .another(sender.worker, hasUsedItsAttempts, context.node().host().random());
  }

  private boolean hasUsedItsAttempts(FailingMessage message) {
    return message.wasLastRejected()
        && groupLane
            .deadLetterPolicy()
            .filter(
                it ->
                    it.attempts() != DeadLetterPolicy.MANUAL && message.counted() >= it.attempts())
            .isPresent();
  }

  /** The message with this ID, if a slice is stuck on it. */
  private Optional<FailingMessage> find(MessageId id) {
    prune();
    return failing.stream().filter(it -> it.failure.id().equals(id)).findAny();
  }

  private void forget(MessageId id) {
    failing.removeIf(it -> it.failure.id().equals(id));
  }

  List<NodeReport.OfStuck> report() {
    prune();
    return failing.stream().filter(this::isStuck).map(this::report).toList();
  }

  private NodeReport.OfStuck report(FailingMessage it) {
    Failure last = it.failure;
    return new NodeReport.OfStuck(
        new Failure(
            last.offset(), last.id(), last.subKey(), last.attempts(), it.counted(), last.error()),
        it.replayed,
        slices.senderAt(it.position).worker,
        (context.nanos() - it.sinceNanos) / Clock.MILLISECOND,
        groupLane.cursor().passed() && groupLane.mayPass());
  }
}
