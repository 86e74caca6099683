package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.Arrears;
import dev.braid.broker.lead.Cuts;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.Backoff;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One group's reading of one lane: a sender for each slice of its cursor, and the changing of those
 * slices.
 */
final class LaneDelivery implements Slices, SliceOwner, BacklogReader.Owner {
  private static final long NO_STOP = Long.MAX_VALUE;

  /** How long the quicker slices may wait for the slower, in order to rejoin. */
  private static final Backoff REJOIN = new Backoff(20 * Clock.MILLISECOND, 10);

  final Lane lane;
  final GroupInfo group;
  final GroupLane groupLane;
  final BacklogReader backlog;
  final Failures failures;
  final DeadLetters deadLetters;
  final Lag lag;
  final PassedParents passedParents;

  /**
   * The parents that the group is not yet known to have finished, or whose parked sub-keys wait for
   * room.
   */
  final Set<Long> waitingFor = new TreeSet<>();

  final Inheritance inheritance = new Inheritance();

  /** If so, it is not released until its cursor says so, and has the list. */
  boolean mayInheritParking;

  boolean passProposed;
  long askParentsAt;
  long reslicedAt;

  private final LeaderContext context;
  private final WorkerRegistry registry;
  private final DeadLetterTopics topics;
  private final Map<Range, Double> plannedShares = new HashMap<>();
  private List<SliceSender> senders = List.of();
  private long stopAt = NO_STOP;

  /** The senders that are to become one at {@link #stopAt}. */
  private List<SliceSender> joining = List.of();

  private long rejoins;
  private long queueUnheardUntil = Long.MIN_VALUE;

  /** How many attempts to rejoin an isolated slice have begun since one last succeeded. */
  private int rejoinAttempts;

  private boolean started;

  LaneDelivery(
      LeaderContext context,
      WorkerRegistry registry,
      BacklogThrottle throttle,
      DeadLetterTopics topics,
      Lane lane,
      GroupInfo group) {
    this.context = context;
    this.registry = registry;
    this.topics = topics;
    this.lane = lane;
    this.group = group;
    this.groupLane = new GroupLane(context, registry, topics, lane, group);
    this.backlog =
        new BacklogReader(
            context, groupLane, this, new StretchReader(context.replica(), registry), throttle);
    this.deadLetters = new DeadLetters(context, groupLane, this, topics);
    this.failures = new Failures(context, groupLane, this, deadLetters, registry);
    this.lag = new Lag(context, groupLane, this, failures, backlog);
    this.passedParents = new PassedParents(context);
    if (!cursor().released()) {
      waitingFor.addAll(lane.info().parents());
      cursor().inheritedFrom().forEach(waitingFor::remove);
      mayInheritParking = hasInheritedInPart();
    }
  }

  GroupMembers members() {
    return groupLane.members();
  }

  Cursor cursor() {
    return groupLane.cursor();
  }

  @Override
  public List<SliceSender> senders() {
    return senders;
  }

  @Override
  public SliceSender senderAt(long position) {
    int index = 0;
    while (senders.get(index).range.end() <= position) {
      index++;
    }
    return senders.get(index);
  }

  @Override
  public long isolatedSlices() {
    boolean isFull = senders.size() >= MAX_SLICES;
    return senders.stream().filter(it -> it.range.width() == 1 && (isFull || !isDone(it))).count();
  }

  /**
   * Whether a slice cannot go on with the lane's messages. A seal would make all the children wait
   * for it.
   */
  boolean isStuck() {
    return failures.isAnyStuck()
        || cursor().isHeld(lane.info().range())
        || senders.stream().anyMatch(ReplaySender.class::isInstance);
  }

  /** Not while it is stuck, or while one sub-key has a long queue. */
  boolean maySeal() {
    return !isStuck()
        && context.nanos() >= queueUnheardUntil
        && senders.stream().noneMatch(it -> it.serial.isLong());
  }

  boolean hasHolds() {
    return !cursor().holds().isEmpty();
  }

  @Override
  public boolean isReleased() {
    return waitingFor.isEmpty() && (!mayInheritParking || cursor().released());
  }

  /**
   * Not before its parents are finished, nor while a group that it replaces may hold leases or have
   * calls under way.
   */
  @Override
  public boolean maySend() {
    return hasStarted() && isReleased() && !passedParents.comeFirst();
  }

  /** Dead letters are older than all of the lane's messages, and replaying them makes room. */
  @Override
  public boolean mayReplay() {
    return hasStarted() && (isReleased() || hasInheritedInPart());
  }

  /** Whether it has some parents' parked sub-keys, and waits for the others or for room. */
  boolean hasInheritedInPart() {
    return cursor() != null && !cursor().inheritedFrom().isEmpty();
  }

  private boolean hasStarted() {
    started =
        started
            || (!registry.mayHaveLostLeases(context.lanes().clock().uptimeMillis())
                && context.metadata().mayStart(group)
                && !registry.isAtWorkBefore(group)
                && !members().earlierCalls.isAnyLostBy(context, group.id()));
    return started && lane.role() != TopicRole.STANDBY;
  }

  @Override
  public boolean hasFinished(Range range) {
    return lane.isSealed()
        && isReleased()
        && cursor().hasReached(lane.end(), range)
        && !cursor().isHeld(range)
        && !groupLane.hasOutputsIn(range);
  }

  @Override
  public long limit() {
    return Math.min(stopAt, lane.end());
  }

  @Override
  public boolean isWaitedOn() {
    return lane.isSealed() || stopAt != NO_STOP;
  }

  @Override
  public boolean isHeldBack(SliceSender sender) {
    return failures.isHeldBack(sender);
  }

  @Override
  public int attemptsOf(SliceSender sender) {
    return failures.attemptsOf(sender);
  }

  @Override
  public long aloneBelow(SliceSender sender) {
    return failures.aloneBelow(sender);
  }

  @Override
  public int mayLeave() {
    return context.node().format().get() >= Remainder.FORMAT ? roomForQueues() : 0;
  }

  @Override
  public void onPagesLost() {
    backlog.onPagesLost();
  }

  /** Brings the senders into line with the cursor. */
  void sync(Map<Long, SliceSender> byGrant, Recalls recalls, boolean inherited) {
    passedParents.sync(cursor());
    List<SliceSender> next =
        cursor().slices().stream()
            .map(
                slice ->
                    byGrant.computeIfAbsent(slice.grant(), grant -> newSender(slice, inherited)))
            .toList();
    if (!next.equals(senders)) {
      end(senders.stream().filter(sender -> !next.contains(sender)).toList(), byGrant, recalls);
      senders = next;
      joining = List.of();
      stopAt = NO_STOP;
      reslicedAt = context.nanos();
    }
  }

  private SliceSender newSender(Slice slice, boolean inherited) {
    if (cursor().isHeld(slice.range()) && cursor().parking().replayingIn(slice.range()).isEmpty()) {
      return new HeldSender(context, groupLane, this, slice);
    }
    Double planned = plannedShares.remove(slice.range());
    double share = planned == null ? 1.0 / cursor().slices().size() : planned;
    Optional<ParkedSubKey> replaying = cursor().parking().replayingIn(slice.range());
    check(replaying.isEmpty() || slice.range().width() == 1, "a replay has a slice of its own");
    return replaying.isPresent()
        ? new ReplaySender(context, groupLane, this, slice, inherited, replaying.get(), topics)
        : new SliceSender(context, groupLane, this, slice, share, inherited);
  }

  static void end(List<SliceSender> ended, Map<Long, SliceSender> byGrant, Recalls recalls) {
    for (SliceSender sender : ended) {
      recalls.add(sender);
      sender.onReplaced();
      sender.revoke();
      byGrant.remove(sender.grant);
    }
  }

  /** Sends what credit allows. */
  @Override
  public void pump() {
    boolean needsDisk = false;
    for (SliceSender sender : senders) {
      sender.pump();
      needsDisk |= sender.needsDisk();
    }
    if (needsDisk) {
      backlog.pump();
    }
  }

  void pump(SliceSender sender) {
    sender.pump();
    if (sender.needsDisk()) {
      backlog.pump();
    }
  }

  /** Makes up for pages that were lost on their way. */
  void chase() {
    backlog.chase();
    senders.forEach(SliceSender::chase);
  }

  /** Proposes whatever progress has not been. */
  void commit(SliceSender sender) {
    if (sender.takeProgress()) {
      Command advance = new Command.Advance(lane.id(), group.id(), sender.grant, sender.handled());
      if (isDone(sender)) {
        context.proposals().hurry(advance, result -> {});
      } else {
        context.proposals().add(advance);
      }
    }
  }

  /**
   * Begins to replace a slice with these pieces of it. A worker of 0 is chosen when the time comes.
   */
  void replace(SliceSender sender, List<Cuts.Piece> pieces, List<Long> workers) {
    if (sender.successors().isEmpty() && !sender.isReplaced()) {
      pieces.forEach(piece -> plannedShares.put(piece.range(), piece.share()));
      stopAt = NO_STOP;
      sender.recall(
          IntStream.range(0, pieces.size())
              .mapToObj(i -> new Slice(0, pieces.get(i).range(), 0, workers.get(i)))
              .toList());
      proceed(sender);
    }
  }

  @Override
  public void move(SliceSender sender, long worker) {
    replace(sender, List.of(new Cuts.Piece(sender.range, sender.share.value())), List.of(worker));
  }

  @Override
  public void isolate(SliceSender sender, Range isolated, long worker) {
    long ofRest = sender.isActive() ? sender.worker : 0;
    List<Cuts.Piece> pieces =
        new Cuts.Piece(sender.range, sender.share.value()).around(List.of(isolated));
    replace(
        sender,
        pieces,
        pieces.stream().map(it -> it.range().overlaps(isolated) ? worker : ofRest).toList());
  }

  @Override
  public void keep(SliceSender sender) {
    List<Slice> planned = sender.successors();
    sender.cancelRecall();
    if (sender.isActive()) {
      context.mark("group.recall_cancelled");
      planned.forEach(slice -> plannedShares.remove(slice.range()));
    }
  }

  @Override
  public void regrant(
      SliceSender sender, Function<Command.Reslice, Command> command, Runnable committed) {
    sender.amendment = new Amendment(command, committed);
    move(sender, 0);
  }

  /**
   * Stops every slice at one offset, where these adjacent ones can become one. Isolated slices
   * count towards a limit, so for those each attempt waits twice as long, until it outlasts a call.
   */
  void rejoin(List<SliceSender> adjacent) {
    if (stopAt != NO_STOP) {
      return;
    }
    long attempt = ++rejoins;
    long patienceNanos = REJOIN.firstNanos();
    if (adjacent.stream().anyMatch(sender -> sender.range.width() == 1)) {
      patienceNanos = REJOIN.nanos(rejoinAttempts++);
    }
    joining = List.copyOf(adjacent);
    stopAt = hasInheritedInPart() ? joining.getFirst().handled() : lane.end();
    reslicedAt = context.nanos();
    context.schedule(
        patienceNanos,
        () -> {
          if (attempt == rejoins && senders.stream().noneMatch(SliceSender::isReplaced)) {
            stopAt = NO_STOP;
            pump();
          }
        });
    pump();
    proceed(joining.getFirst());
  }

  /** Takes whatever step has become possible for a sender. */
  void proceed(SliceSender sender) {
    if (sender.isReplaced()) {
      return;
    } else if (!sender.successors().isEmpty() && sender.isVacant()) {
      failures.onVacant(sender);
      reslice(
          List.of(sender),
          sender.successors().stream().flatMap(it -> succeed(sender, it)).toList());
    } else if (stopAt != NO_STOP
        && joining.stream().allMatch(it -> it.handled() == stopAt && it.isActive())) {
      // They have handled all that they were sent, so their leases need not be waited out.
      context.mark("group.rejoined");
      rejoinAttempts = 0;
      Range joined = new Range(joining.getFirst().range.start(), joining.getLast().range.end());
      reslice(joining, List.of(succeed(joining.getFirst(), joined, 0)));
    }
  }

  /**
   * The queues that were left are cut out of it, unless false returns have made too many slices.
   */
  private Stream<Slice> succeed(SliceSender sender, Slice planned) {
    List<Range> apart = senders.size() < 2 * MAX_SLICES ? sender.remainder.apart() : List.of();
    apart.forEach(_ -> context.mark("group.queue_left"));
    double share = Objects.requireNonNullElse(plannedShares.remove(planned.range()), 0.0);
    List<Cuts.Piece> pieces = new Cuts.Piece(planned.range(), share).around(apart);
    pieces.forEach(piece -> plannedShares.put(piece.range(), piece.share()));
    return pieces.stream().map(piece -> succeed(sender, piece.range(), planned.worker()));
  }

  /**
   * A slice that starts where the sender stopped. A worker of 0 is chosen now, if one is needed.
   */
  private Slice succeed(SliceSender sender, Range range, long worker) {
    long shunned = failures.hasTimedOut(sender) ? sender.worker : 0;
    boolean isChosen = (worker != 0 && worker != shunned) || isDone(sender);
    long chosen =
        isChosen ? worker : members().give(groupLane.trafficIn(range), 0, sender.grant, shunned);
    return new Slice(0, range, sender.remainder.handledIn(range, sender.handled()), chosen);
  }

  /** Whether the sender will never have anything more to send. */
  boolean isDone(SliceSender sender) {
    return lane.isSealed() && sender.handled() == lane.end() && !(sender instanceof ReplaySender);
  }

  private void reslice(List<SliceSender> old, List<Slice> slices) {
    old.forEach(SliceSender::onReplaced);
    if (old.getFirst().serial.isLong() || !old.getFirst().remainder.apart().isEmpty()) {
      queueUnheardUntil = context.nanos() + SerialWork.UNHEARD_NANOS;
    }
    var reslice =
        new Command.Reslice(
            lane.id(), group.id(), old.stream().map(sender -> sender.grant).toList(), slices);
    Amendment amendment = old.getFirst().amendment;
    if (amendment == null) {
      context.proposals().hurry(reslice, _ -> {});
    } else {
      context
          .proposals()
          .hurry(amendment.command().apply(reslice), _ -> amendment.committed().run());
    }
  }

  Arrears arrears() {
    return lag.arrears(causeOfLag());
  }

  private Arrears.Cause causeOfLag() {
    if (lane.role() == TopicRole.STANDBY) {
      return Arrears.Cause.GROUP;
    } else if (!started && !context.metadata().mayStart(group)) {
      return Arrears.Cause.CLUSTER;
    } else if (!members().isLive()) {
      return Arrears.Cause.GROUP;
    } else if (!inheritance.areDeferred(waitingFor) || passedParents.mayHaveSoundMessages()) {
      return Arrears.Cause.PARENTS;
    } else if (failures.isAnyStuck()) {
      boolean holdsChildren =
          lane.isSealed()
              && !cursor().passed()
              && senders.stream().anyMatch(it -> it instanceof ReplaySender && attemptsOf(it) > 0);
      return holdsChildren ? Arrears.Cause.FAILING_REPLAY : Arrears.Cause.GROUP;
    }
    return senders.stream()
            .anyMatch(it -> it instanceof ReplaySender replay && replay.awaitsLetters())
        ? Arrears.Cause.CLUSTER
        : Arrears.Cause.GROUP;
  }

  NodeReport.OfCursor report() {
    long start = groupLane.start.offset();
    List<NodeReport.OfSlice> slices =
        senders.stream()
            .map(it -> new NodeReport.OfSlice(it.range, Math.max(start, it.handled()), it.worker))
            .toList();
    List<NodeReport.OfStuck> stuck = failures.report();
    long messages = lag.messages() + groupLane.unstoredOutputs();
    return new NodeReport.OfCursor(
        group.id(),
        cursor().holdsNothing() ? 0 : Math.max(messages, stuck.size()),
        cursor().holdsNothing() ? 0 : lag.millis(),
        List.copyOf(waitingFor),
        slices,
        stuck,
        deadLetters.report());
  }
}
