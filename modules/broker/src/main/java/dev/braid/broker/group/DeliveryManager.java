package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Arrears;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.Trace;
import dev.braid.broker.load.Meters;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** All the reading of one log's lanes, for one term. */
public final class DeliveryManager {
  private static final long COMMIT_NANOS = 200 * Clock.MILLISECOND;

  /** A group that is further behind than this is not keeping up. */
  static final long KEEPING_UP_NANOS = 100 * Clock.MILLISECOND;

  private final LeaderContext context;
  private final WorkerRegistry registry;
  private final ParentGate gate;
  private final Balancer balancer;
  private final SurgeSlices surges;
  private final Rebalancer rebalancer;
  private final Recalls recalls;
  private final LeaseRenewer leases;
  private final BacklogThrottle throttle;
  private final DeadLetterTopics deadLetterTopics;
  private final Map<Long, Map<Integer, LaneDelivery>> byLane = new TreeMap<>();
  private final Map<Long, SliceSender> byGrant = new LinkedHashMap<>();

  private final Frontier frontier = new Frontier();

  /** The deliveries that have parked sub-keys, which are not yet their children's. */
  private final Set<LaneDelivery> parking = new LinkedHashSet<>();

  private long commitAt;

  public DeliveryManager(
      LeaderContext context, WorkerRegistry registry, Meters meters, Executor afterProofOfLead) {
    this.context = context;
    this.registry = registry;
    this.gate = new ParentGate(context, this::deliveryOf);
    this.recalls = new Recalls(context, registry);
    this.throttle = new BacklogThrottle(context);
    this.deadLetterTopics = new DeadLetterTopics(context);
    this.balancer = new Balancer(context, meters::messagesPerSecond);
    this.surges = new SurgeSlices(context, meters);
    this.rebalancer = new Rebalancer(context, balancer);
    this.leases = new LeaseRenewer(context, balancer, frontier, afterProofOfLead);
  }

  LaneDelivery deliveryOf(long lane, int group) {
    return byLane.getOrDefault(lane, Map.of()).get(group);
  }

  /** For a sender whose grant is still in a cursor. */
  LaneDelivery deliveryOf(SliceSender sender) {
    return deliveryOf(sender.groupLane.lane.id(), sender.groupLane.group.id());
  }

  private Collection<LaneDelivery> deliveriesOf(long lane) {
    return byLane.getOrDefault(lane, Map.of()).values();
  }

  /** At each tick: the delay that this log's producers see outside its commits. */
  public void onQueueing(int millis) {
    throttle.onQueueing(millis);
  }

  /** The entry in flight has just been committed. */
  public void onCommitted() {
    throttle.onCommit(context.nanos() - context.proposals().confirmedAt());
  }

  /**
   * A sampled message has just become the lane's last. The live groups take turns to follow one, so
   * that more groups cost no more. The copiers' time would pass for that of the topic's workers.
   */
  public void onTraced(Lane lane, Trace trace) {
    List<LaneDelivery> live = new ArrayList<>(deliveriesOf(lane.id()));
    live.removeIf(it -> !it.members().isLive() || it.group.name().equals(Partitioning.COPIERS));
    if (live.isEmpty()) {
      context.traces().finish(trace);
    } else {
      live.get(Math.floorMod(lane.end(), live.size()))
          .groupLane
          .traces
          .onSaved(trace, lane.end() - 1);
    }
  }

  /** The term has begun. */
  public void start() {
    sync(context.lanes().all().stream().map(Lane::id).toList(), true);
    for (Casualties.News news : registry.hungIn(context.log())) {
      LaneDelivery delivery = deliveryOf(news.hung().lane(), news.hung().group().id());
      if (delivery != null) {
        delivery.failures.inherit(news);
      }
    }
    advance();
    send();
  }

  public void onApplied() {
    Set<Long> changed = context.lanes().changedLanes();
    sync(changed, false);
    // Before the frontier drops them: this entry may be the one that finished them.
    Lane answered = null;
    for (LaneDelivery delivery : frontier.active()) {
      if (delivery.lane.isSealed() && delivery.lane != answered) { // Once for all its groups.
        answered = delivery.lane;
        gate.answer(delivery.lane.id());
      }
    }
    if (!changed.isEmpty()) {
      advance();
    }
    if (context.proposals().hasFullEntry()) {
      context.schedule(0, this::send); // Pages are made while the next entry is on its way.
    } else {
      send();
    }
  }

  private void send() {
    leases.onCommitted();
    for (LaneDelivery delivery : frontier.active()) {
      delivery.pump();
    }
    for (LaneDelivery delivery : parking) {
      if (delivery.isWaitedOn()) {
        delivery.deadLetters.pump();
      }
    }
  }

  private void sync(Collection<Long> lanes, boolean inherited) {
    for (long lane : lanes) {
      endDeliveriesOf(lane);
      context.lanes().find(lane).ifPresent(it -> syncDeliveriesOf(it, inherited));
      gate.answer(lane);
    }
  }

  private void endDeliveriesOf(long lane) {
    for (LaneDelivery delivery : List.copyOf(deliveriesOf(lane))) {
      if (context.lanes().get(lane) == null || delivery.cursor() == null) {
        LaneDelivery.end(delivery.senders(), byGrant, recalls);
        frontier.remove(delivery);
        parking.remove(delivery);
        byLane.get(lane).remove(delivery.group.id());
      }
    }
    byLane.remove(lane, Map.of());
  }

  private void syncDeliveriesOf(Lane lane, boolean inherited) {
    for (GroupInfo group : context.lanes().catalog().groupsOf(lane.info().topic())) {
      if (lane.cursor(group.id()) != null && deliveryOf(lane.id(), group.id()) == null) {
        LaneDelivery delivery =
            new LaneDelivery(context, registry, throttle, deadLetterTopics, lane, group);
        byLane.computeIfAbsent(lane.id(), _ -> new LinkedHashMap<>()).put(group.id(), delivery);
        frontier.add(delivery);
      }
    }
    for (LaneDelivery delivery : deliveriesOf(lane.id())) {
      delivery.groupLane.followStart();
      delivery.sync(byGrant, recalls, inherited);
      frontier.update(delivery);
      if (delivery.cursor().parking().awaitsChildren()) {
        parking.add(delivery);
      } else {
        parking.remove(delivery);
      }
    }
  }

  private void advance() {
    frontier.advance();
    leases.renewAtNextCommit();
    for (LaneDelivery delivery : frontier.active()) {
      gate.ask(delivery);
      surges.review(delivery);
      delivery.senders().stream().filter(delivery::isDone).forEach(delivery::commit);
      balancer.replaceUnknownWorkers(delivery);
    }
  }

  public void tick() {
    long now = context.nanos();
    boolean commit = now >= commitAt;
    commitAt = commit ? now + COMMIT_NANOS : commitAt;
    recalls.tick();
    frontier.takeTurns(gate::ask);
    frontier.active().forEach(it -> it.senders().forEach(SliceSender::watchWorker));
    for (LaneDelivery delivery : frontier.takeTurnsToTend()) {
      gate.ask(delivery);
      gate.passIfStuck(delivery);
      surges.review(delivery);
      surges.setApart(delivery);
      balancer.tend(delivery);
      delivery.lag.tick();
      delivery.failures.tick();
      delivery.chase();
      delivery.pump();
    }
    for (LaneDelivery delivery : frontier.active()) {
      for (SliceSender sender : delivery.senders()) {
        if (commit) {
          sender.flushIfIdle();
          delivery.commit(sender);
        }
        if (sender.worker != 0
            && sender.member() != null
            && (commit || sender.awaitsFirstLease())) {
          leases.renewAtNextCommit();
        }
      }
    }
    parking.forEach(delivery -> delivery.deadLetters.pump());
    leases.askForCommit();
    rebalancer.tick(frontier.active());
  }

  /**
   * The slice under a grant, if the worker holds it in the group that its status names; or null.
   * Its rights have been checked for that group only.
   */
  SliceSender heldBy(Request.Status joined, long grant) {
    SliceSender sender = byGrant.get(grant);
    boolean isHeld =
        sender != null
            && sender.worker == joined.worker()
            && sender.groupLane.group.topic() == joined.topic()
            && sender.groupLane.group.name().equals(joined.group())
            && !sender.isReplaced();
    return isHeld ? sender : null;
  }

  public void onProgress(Request.Status joined, Request.Progress progress) {
    SliceSender sender = heldBy(joined, progress.grant());
    if (sender != null) {
      LaneDelivery delivery = deliveryOf(sender);
      sender.onProgress(progress);
      delivery.failures.onProgress(sender);
      sender.groupLane.traces.onProgress(sender.range, sender.handled(), progress.traced());
      if (progress.received() == Request.Progress.SEND_AGAIN) {
        sender.resendTimer.onAskedFor(sender.credit.endOfFirstInFlight());
      }
      proceed(delivery, sender);
    }
  }

  public void onReturn(Request.Status joined, Request.Return returned) {
    recalls.onReturn(joined.worker(), returned.grant());
    SliceSender sender = heldBy(joined, returned.grant());
    if (sender != null) {
      LaneDelivery delivery = deliveryOf(sender);
      delivery.failures.onReturn(sender, returned);
      delivery.move(sender, 0);
      proceed(delivery, sender);
    }
  }

  public void onFailed(Request.Status joined, Request.Failed failed) {
    SliceSender sender = heldBy(joined, failed.grant());
    if (sender != null) {
      deliveryOf(sender).failures.onFailure(sender, failed);
    }
  }

  public void perform(Operation.OnCursor operation, Consumer<Result> done) {
    LaneDelivery delivery = deliveryOf(operation.lane(), operation.group());
    if (delivery == null) {
      done.accept(
          Result.Failed.of(
              Problem.Code.UNKNOWN_GROUP,
              "group " + operation.group() + " does not read lane " + operation.lane()));
      return;
    }
    switch (operation) {
      case Operation.SkipMessage skip -> delivery.failures.removals.skip(skip.id(), done);
      case Operation.DeadLetterMessage it -> delivery.failures.removals.deadLetter(it.id(), done);
      case Operation.ReleaseSubKey release -> delivery.deadLetters.release(release, done);
    }
  }

  static void proceed(LaneDelivery delivery, SliceSender sender) {
    if (delivery.isDone(sender)) {
      delivery.commit(sender);
    }
    delivery.proceed(sender);
    delivery.pump(sender);
  }

  /** The versions of the departures whose workers can no longer be handling a slice of this log. */
  public List<Long> recalled() {
    return recalls.ended();
  }

  public void onAwait(int from, PeerMessage.Await question) {
    gate.onAwait(from, question);
  }

  public void onFinished(PeerMessage.Finished finished) {
    LaneDelivery child = deliveryOf(finished.child(), finished.group());
    if (child != null) {
      gate.onFinished(child, finished);
    }
  }

  /**
   * Dead letters for this log's lanes go to its {@code intake}, and are read by its {@code reader}.
   */
  public void onDeadLetters(
      int from,
      PeerMessage.OfDeadLetters message,
      BiConsumer<Client, AppendsReader> intake,
      BiConsumer<Operation.ReadLane, Consumer<Result>> reader) {
    switch (message) {
      case PeerMessage.AwaitInherited question -> gate.onAwaitInherited(from, question);
      case PeerMessage.Inherited it ->
          Optional.ofNullable(deliveryOf(it.parent(), it.group()))
              .ifPresent(delivery -> delivery.deadLetters.onInherited(it.child()));
      case PeerMessage.AppendDeadLetters append -> deadLetterTopics.onAppend(from, append, intake);
      case PeerMessage.ReadDeadLetters read -> deadLetterTopics.onRead(from, read, reader);
      case PeerMessage.DeadLettersAnswer it -> deadLetterTopics.end(it.call(), it.result());
    }
  }

  /** Reads a lane of any log, through its leader. It calls back once, if only with a timeout. */
  public void readLane(Operation.ReadLane read, Consumer<Result> done) {
    deadLetterTopics.read(read, done);
  }

  public void onWasRead(PeerMessage.WasRead read) {
    Optional.ofNullable(deliveryOf(read.lane(), read.group()))
        .ifPresent(delivery -> delivery.backlog.onWasRead(read));
  }

  /**
   * Of the slowest live group; with {@code ifHelped}, only among those that more lanes would help.
   */
  public Readers readersOf(Lane lane, boolean ifHelped) {
    return Readers.slowest(deliveriesOf(lane.id()), it -> !ifHelped || isHelpedByLanes(it));
  }

  /**
   * Of the slowest group that more lanes would help; or that keeps up, however full it is, and so
   * would spare a key's lane-mates if that key left now.
   */
  public Readers readersToShield(Lane lane) {
    return Readers.slowest(
        deliveriesOf(lane.id()), it -> isHelpedByLanes(it) || SealRisk.sparesLaneMates(it));
  }

  private boolean isHelpedByLanes(LaneDelivery delivery) {
    return delivery
            .members()
            .couldRead(delivery.groupLane.spareWorkers(), extraLanes(delivery.lane))
        && delivery.maySeal();
  }

  /** How many more open lanes its topic has than it started with. */
  private int extraLanes(Lane lane) {
    int topic = lane.info().topic();
    return context.metadata().lineage().openLanes(topic).size()
        - context.metadata().topic(topic).map(TopicInfo::startingLanes).orElse(0);
  }

  /**
   * Whether a group that is keeping up would have more than this much work queued ahead of a
   * position, with {@code more} messages. One message in hand is no queue.
   */
  public boolean hasQueue(Lane lane, long position, long more, long nanos) {
    for (LaneDelivery delivery : deliveriesOf(lane.id())) {
      long costNanos = delivery.members().costNanos();
      long work = delivery.senderAt(position).workNanos();
      if (work < KEEPING_UP_NANOS
          && costNanos < KEEPING_UP_NANOS / 4
          && work + more * costNanos > Math.max(nanos, costNanos)) {
        return true;
      }
    }
    return false;
  }

  public SealRisk riskOfSealing(Lane lane) {
    return new SealRisk(deliveriesOf(lane.id()));
  }

  /**
   * What a message costs the slowest group that a merge of this lane must respect; or empty, if the
   * merge must wait for a group to catch up.
   *
   * <p>A merge puts a lagging group's other keys behind its backlog, so it waits for that group;
   * but only until the topic is short of lanes to split into, for its brokers or for a group that
   * keeps up.
   */
  public OptionalLong mergeCostNanos(Lane lane, int mostExtraLanes) {
    int extra = extraLanes(lane);
    List<GroupMembers> keepingUp =
        liveDeliveriesOf(lane).filter(SealRisk::isCaughtUp).map(LaneDelivery::members).toList();
    boolean mayMerge =
        riskOfSealing(lane).isLow()
            || 2 * extra >= mostExtraLanes
            || keepingUp.stream().anyMatch(members -> members.isShortOfLanes(extra));
    return mayMerge
        ? OptionalLong.of(
            keepingUp.stream().mapToLong(GroupMembers::lastingCostNanos).max().orElse(0))
        : OptionalLong.empty();
  }

  private Stream<LaneDelivery> liveDeliveriesOf(Lane lane) {
    return deliveriesOf(lane.id()).stream().filter(delivery -> delivery.members().isLive());
  }

  /** A child's first slices, for the workers that read its range of its parents. */
  public List<Command.Reader> sameReaders(List<Lane> parents, Range range) {
    List<Command.Reader> readers = new ArrayList<>();
    for (LaneDelivery first : deliveriesOf(parents.getFirst().id())) {
      List<SliceSender> senders =
          parents.stream()
              .flatMap(parent -> deliveriesOf(parent.id()).stream())
              .filter(delivery -> delivery.group.id() == first.group.id())
              .flatMap(delivery -> delivery.senders().stream())
              .filter(sender -> sender.range.overlaps(range))
              .sorted(Comparator.comparingLong(sender -> sender.range.start()))
              .toList();
      readers.addAll(balancer.inherit(senders, range));
    }
    return readers;
  }

  /** A child's first slices, for workers that can take this many messages a second. */
  public List<Command.Reader> newReaders(Lane parent, Range range, double messagesPerSecond) {
    return deliveriesOf(parent.id()).stream()
        .flatMap(delivery -> balancer.allot(delivery, range, messagesPerSecond).stream())
        .toList();
  }

  /** The group skips all before this offset. It is exact soon after it is first asked for. */
  public long startOf(Lane lane, Cursor cursor) {
    return deliveriesOf(lane.id()).stream()
        .filter(it -> it.group.id() == cursor.group())
        .mapToLong(it -> it.groupLane.start.offset())
        .sum();
  }

  public List<NodeReport.OfCursor> report(Lane lane) {
    return deliveriesOf(lane.id()).stream().map(LaneDelivery::report).toList();
  }

  /** Of a group that has a cursor in the lane. */
  public Arrears arrearsOf(Lane lane, GroupInfo group) {
    return deliveryOf(lane.id(), group.id()).arrears();
  }
}
