package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.LaneMeters;
import dev.braid.broker.load.LogDelay;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The delivery of one log's lanes to every group, for one term. */
public final class DeliveryManager {
  /** How often progress is committed and leases are renewed. */
  private static final long ROUND_NANOS = 200 * Clock.MILLISECOND;

  /** A group that is further behind than this is not keeping up. */
  private static final long KEEPING_UP_NANOS = 100 * Clock.MILLISECOND;

  /**
   * The capacity of the slowest live group that reads a lane.
   *
   * @param spareWorkers how many of its workers could take more
   */
  public record Readers(long costNanos, int spareWorkers) {
    public static final Readers NONE = new Readers(0, Integer.MAX_VALUE);
  }

  private final LeaderContext leader;
  private final WorkerRegistry registry;
  private final LogDelay delay;
  private final ParentGate gate;
  private final Balancer balancer;
  private final Rebalancer rebalancer;
  private final LeaseRenewer leases;
  private final RevokedSlices revoked;
  private final BacklogThrottle throttle;
  private final DeadLetterTopics deadLetterTopics;
  private final Frontier frontier = new Frontier();

  /** By lane, and then by group. */
  private final Map<Long, Map<Integer, LaneDelivery>> deliveries = new HashMap<>();

  private final Map<Long, Grant> grants = new HashMap<>();

  /** The deliveries that have parked sub-keys, which are not yet their children's. */
  private final Set<LaneDelivery> parking = new LinkedHashSet<>();

  private long nextRoundAt;

  public DeliveryManager(LeaderContext leader, WorkerRegistry registry, LaneMeters meters) {
    this.delay = meters.delay();
    this.leader = leader;
    this.registry = registry;
    this.gate = new ParentGate(leader, this::deliveryOf);
    this.revoked = new RevokedSlices(leader);
    this.throttle = new BacklogThrottle(leader, this::hasSeveralLiveGroups);
    this.deadLetterTopics = new DeadLetterTopics(leader);
    this.balancer = new Balancer(leader, meters::messagesPerSecond);
    this.leases = new LeaseRenewer(leader, frontier, balancer);
    this.rebalancer = new Rebalancer(leader, balancer, frontier);
  }

  private LaneDelivery deliveryOf(long lane, int group) {
    return deliveries.getOrDefault(lane, Map.of()).get(group);
  }

  private Collection<LaneDelivery> deliveriesOf(long lane) {
    return deliveries.getOrDefault(lane, Map.of()).values();
  }

  private boolean hasSeveralLiveGroups() {
    return Stream.concat(frontier.busy().stream(), frontier.idle().stream())
            .map(LaneDelivery::members)
            .distinct()
            .filter(GroupMembers::isLive)
            .count()
        > 1;
  }

  /** The term has begun. */
  public void start() {
    sync(leader.lanes().all().stream().map(Lane::id).toList(), true);
    advance();
    send();
  }

  /** In each period: the delay that this log's producers see outside its commits. */
  public void onQueueing(int millis) {
    throttle.onQueueing(millis);
  }

  /** The entry in flight has just been committed. */
  public void onCommitted() {
    throttle.onCommit(leader.nanos() - leader.proposals().confirmedAt());
  }

  public void onApplied() {
    Set<Long> changed = leader.lanes().changedLanes();
    sync(changed, false);
    for (Lane lane : leader.lanes().appendedLanes()) {
      for (LaneDelivery delivery : frontier.attended(lane)) {
        frontier.wake(delivery);
      }
    }
    for (LaneDelivery delivery : frontier.busy()) {
      if (delivery.lane().isSealed()) {
        gate.answer(delivery.lane().id(), delivery.group());
      }
    }
    if (!changed.isEmpty()) {
      advance();
    }
    send();
  }

  /** Makes the deliveries of these lanes match their committed cursors. */
  private void sync(Collection<Long> lanes, boolean inherited) {
    for (long id : lanes) {
      Lane lane = leader.lanes().get(id);
      for (LaneDelivery delivery : List.copyOf(deliveriesOf(id))) {
        if (lane == null || delivery.subscription().cursor() == null) {
          remove(delivery);
        }
      }
      if (lane != null) {
        addDeliveriesOf(lane);
        deliveriesOf(id).forEach(delivery -> sync(delivery, inherited));
      }
      gate.answer(id);
    }
  }

  private void addDeliveriesOf(Lane lane) {
    for (GroupInfo group : leader.lanes().catalog().groups()) {
      if (group.topic() == lane.info().topic()
          && lane.cursor(group.id()) != null
          && deliveryOf(lane.id(), group.id()) == null) {
        var delivery = new LaneDelivery(leader, registry, throttle, deadLetterTopics, lane, group);
        deliveries.computeIfAbsent(lane.id(), _ -> new TreeMap<>()).put(group.id(), delivery);
        frontier.add(delivery);
      }
    }
  }

  private void sync(LaneDelivery delivery, boolean inherited) {
    Consumer<SliceSender> onGranted =
        sender -> {
          Grant earlier = grants.put(sender.grant(), new Grant(delivery, sender));
          check(earlier == null, "a grant is given once");
        };
    if (delivery.sync(inherited, onGranted, this::end)) {
      frontier.update(delivery);
      if (delivery.subscription().cursor().parking().awaitsChildren()) {
        parking.add(delivery);
      } else {
        parking.remove(delivery);
      }
    }
  }

  private void remove(LaneDelivery delivery) {
    delivery.senders().forEach(this::end);
    frontier.remove(delivery);
    parking.remove(delivery);
    deliveries.get(delivery.lane().id()).remove(delivery.group());
    deliveries.remove(delivery.lane().id(), Map.of());
  }

  private void end(SliceSender sender) {
    grants.remove(sender.grant());
    revoked.add(sender);
  }

  private void advance() {
    frontier.advance();
    leases.renewBusy();
    for (LaneDelivery delivery : frontier.busy()) {
      gate.ask(delivery);
      balancer.replaceUnknownWorkers(delivery);
      for (SliceSender sender : delivery.senders()) {
        if (sender.isDone()) {
          delivery.slices().commit(sender);
        }
      }
    }
  }

  private void send() {
    leases.onCommitted();
    for (LaneDelivery delivery : frontier.busy()) {
      delivery.pump();
    }
    for (LaneDelivery delivery : parking) {
      if (delivery.subscription().isLimitAwaited()) {
        delivery.deadLetters().pump();
      }
    }
  }

  public void tick() {
    boolean round = leader.nanos() >= nextRoundAt;
    revoked.tick();
    frontier.takeTurns(gate::ask);
    frontier.wakeAttended();
    if (round) {
      nextRoundAt = leader.nanos() + ROUND_NANOS;
      frontier.idle().forEach(this::tickIdle);
    }
    balancer.furthestBehindFirst(frontier.busy()).forEach(delivery -> tickBusy(delivery, round));
    parking.forEach(delivery -> delivery.deadLetters().pump());
    leases.askForCommit();
    rebalancer.tick();
  }

  private void tickIdle(LaneDelivery delivery) {
    SliceSender sender = delivery.senders().getFirst();
    sender.checkWorker();
    gate.ask(delivery);
    if (sender.worker() == 0 ? delivery.members().isLive() : !delivery.isIdle()) {
      frontier.wake(delivery);
    }
    if (sender.member() != null) {
      leases.renewAll();
    }
  }

  private void tickBusy(LaneDelivery delivery, boolean round) {
    delivery.senders().forEach(SliceSender::checkWorker);
    gate.ask(delivery);
    balancer.reconcile(delivery);
    delivery.retryStalled();
    delivery.pump();

    for (SliceSender sender : delivery.senders()) {
      if (round) {
        sender.sendSkippedIfIdle();
        delivery.slices().commit(sender);
      }
      if (round && sender.member() != null) {
        leases.renewAll(); // It may be idle by the next commit.
      } else if (sender.awaitsFirstLease()) {
        leases.renewBusy();
      }
    }
    frontier.restIfQuiet(delivery);
  }

  public void onProgress(long worker, Request.Progress progress) {
    Grant grant = heldBy(worker, progress.grant());
    if (grant != null) {
      // A worker that is catching up has queued its own pages ahead of its leases.
      if (progress.delayMillis() > 0
          && grant.sender().member() != null
          && !grant.sender().needsDisk()) {
        delay.onWorkerReport(
            grant.delivery().lane().info().topic(),
            grant.sender().member().connection().memory().principal(),
            progress.delayMillis());
      }
      grant.delivery().onProgress(grant.sender(), progress);
    }
  }

  public void onReturn(long worker, Request.Return returned) {
    revoked.onReturn(worker, returned.grant());
    Grant grant = heldBy(worker, returned.grant());
    if (grant != null) {
      grant.delivery().onReturn(grant.sender(), returned);
    }
  }

  public void onFailed(long worker, Request.Failed failed) {
    Grant grant = heldBy(worker, failed.grant());
    if (grant != null) {
      frontier.wake(grant.delivery());
      grant.delivery().onFailure(grant.sender(), failed.failure());
    }
  }

  /** Null unless the grant is current, and is that worker's. */
  private Grant heldBy(long worker, long id) {
    Grant grant = grants.get(id);
    return grant != null && grant.sender().worker() == worker && !grant.sender().isReplaced()
        ? grant
        : null;
  }

  public void perform(Operation.OnCursor operation, Consumer<Result> done) {
    LaneDelivery delivery = deliveryOf(operation.lane(), operation.group());
    if (delivery == null) {
      done.accept(
          Result.Failed.of(
              ErrorCode.UNKNOWN_GROUP,
              "group " + operation.group() + " does not read lane " + operation.lane()));
    } else {
      frontier.wake(delivery);
      delivery.perform(operation, done);
    }
  }

  /**
   * The topics in which a worker may still be handling a slice of a group that this log has
   * dropped; or empty, if this leader is too new to know.
   */
  public Optional<List<Integer>> drainingTopics() {
    IntPredicate dropped = leader.lanes().catalog()::hasDropped;
    return Optional.of(
            Stream.concat(revoked.topicsHeldFor(dropped), registry.topicsAtWorkFor(dropped))
                .distinct()
                .toList())
        .filter(_ -> revoked.hasOutlastedEarlierLeases());
  }

  public void onAwait(int from, PeerMessage.Await question) {
    gate.onAwait(from, question);
  }

  public void onFinished(PeerMessage.Finished finished) {
    gate.onFinished(finished);
  }

  /**
   * Dead letters for this log's lanes go to its {@code intake}, and are read by its {@code reader}.
   */
  public void onDeadLetters(
      int from,
      PeerMessage.OfDeadLetters message,
      BiConsumer<ReplyTarget, Request.Append> intake,
      BiConsumer<Operation.ReadLane, Consumer<Result>> reader) {
    switch (message) {
      case PeerMessage.AwaitInherited question -> gate.onAwaitInherited(from, question);
      case PeerMessage.Inherited it ->
          Optional.ofNullable(deliveryOf(it.parent(), it.group()))
              .ifPresent(delivery -> delivery.deadLetters().onInherited(it.child()));
      case PeerMessage.AppendDeadLetters append -> deadLetterTopics.onAppend(from, append, intake);
      case PeerMessage.ReadDeadLetters read -> deadLetterTopics.onRead(from, read, reader);
      case PeerMessage.DeadLettersAnswer it -> deadLetterTopics.end(it.call(), it.result());
    }
  }

  public void onWasRead(PeerMessage.WasRead read) {
    LaneDelivery delivery = deliveryOf(read.lane(), read.group());
    if (delivery != null) {
      delivery.onWasRead(read);
    }
  }

  /** Of the slowest live group; with {@code ifHelped}, only of those that more lanes would help. */
  public Readers readersOf(Lane lane, boolean ifHelped) {
    Readers slowest = Readers.NONE;
    for (LaneDelivery delivery : frontier.attended(lane)) {
      GroupMembers members = delivery.members();
      if (members.lastingCostNanos() > slowest.costNanos()
          && (!ifHelped || (members.couldRead(extraLanes(lane)) && !delivery.isStuck()))) {
        slowest = new Readers(members.lastingCostNanos(), members.spareWorkers());
      }
    }
    return slowest;
  }

  /** How many more open lanes the lane's topic has than it started with. */
  private int extraLanes(Lane lane) {
    int topic = lane.info().topic();
    return leader.metadata().lineage().openLanes(topic).size()
        - leader.metadata().topic(topic).map(TopicInfo::startingLanes).orElse(0);
  }

  /**
   * Whether a group that is keeping up would have more than this much work queued ahead of a
   * position, with {@code more} messages. One message in a call is no queue.
   */
  public boolean hasQueue(Lane lane, long position, long more, long nanos) {
    for (LaneDelivery delivery : frontier.attended(lane)) {
      long costNanos = delivery.members().costNanos();
      long work = delivery.slices().at(position).workNanos();
      if (work < KEEPING_UP_NANOS
          && costNanos < KEEPING_UP_NANOS / 4
          && work + more * costNanos > Math.max(nanos, costNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Whether every live group is at the lane's end, or nearly. */
  public boolean areCaughtUp(Lane lane) {
    return liveDeliveriesOf(lane).allMatch(DeliveryManager::isCaughtUp);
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
        liveDeliveriesOf(lane)
            .filter(DeliveryManager::isCaughtUp)
            .map(LaneDelivery::members)
            .toList();
    boolean mayMerge =
        areCaughtUp(lane)
            || 2 * extra >= mostExtraLanes
            || keepingUp.stream().anyMatch(members -> members.isShortOfLanes(extra));
    return mayMerge
        ? OptionalLong.of(
            keepingUp.stream().mapToLong(GroupMembers::lastingCostNanos).max().orElse(0))
        : OptionalLong.empty();
  }

  private Stream<LaneDelivery> liveDeliveriesOf(Lane lane) {
    return frontier.attended(lane).stream().filter(delivery -> delivery.members().isLive());
  }

  private static boolean isCaughtUp(LaneDelivery delivery) {
    return delivery.subscription().isReleased()
        && !delivery.isStuck()
        && delivery.senders().stream()
            .allMatch(it -> it.workNanos() < KEEPING_UP_NANOS / 4 && !it.hasStraggler());
  }

  /** A child's first slices, for the workers that read its range of its parents. */
  public List<Command.Reader> sameReaders(List<Lane> parents, Range range) {
    List<Command.Reader> readers = new ArrayList<>();
    for (LaneDelivery first : frontier.attended(parents.getFirst())) {
      List<SliceSender> senders =
          parents.stream()
              .flatMap(parent -> Stream.ofNullable(deliveryOf(parent.id(), first.group())))
              .flatMap(delivery -> delivery.senders().stream())
              .filter(sender -> sender.range().overlaps(range))
              .sorted(Comparator.comparingLong(sender -> sender.range().start()))
              .toList();
      readers.addAll(balancer.inherit(senders, range));
    }
    return readers;
  }

  /** A child's first slices, for workers that can take this many messages a second. */
  public List<Command.Reader> newReaders(Lane parent, Range range, double messagesPerSecond) {
    return frontier.attended(parent).stream()
        .flatMap(delivery -> balancer.allot(delivery, range, messagesPerSecond).stream())
        .toList();
  }

  public List<NodeReport.OfCursor> report(Lane lane) {
    return deliveriesOf(lane.id()).stream().map(LaneDelivery::report).toList();
  }
}
