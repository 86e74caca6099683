package dev.braid.broker.intake;

import static dev.braid.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.cluster.SharedLimit;
import dev.braid.broker.lane.AppendResult;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.Proposals;
import dev.braid.broker.load.LaneMeter;
import dev.braid.broker.load.LaneMeters;
import dev.braid.broker.scaling.SealPlanner;
import dev.braid.log.Counters;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Admits appends to the log, holds them back, or refuses them; and answers each.
 *
 * <p>It answers without a log entry only from committed facts that never change: a lane is sealed,
 * a sequence number is saved. All else is decided as the entry is applied.
 */
public final class Intake {
  private static final long HELD_BYTES = 24 << 20;

  /** What an append holds besides its record. */
  private static final int ARRIVAL_BYTES = 128;

  /** The charge for opening a lane's queue of held appends, which is revisited until it drains. */
  private static final int HOLDING_LANE_BYTES = 8 << 10;

  /** How long an append waits for a lane that is about to open, or is frozen. */
  private static final long HOLD_TIMEOUT_NANOS = 200 * Clock.MILLISECOND;

  /**
   * A save slower than this is reported to the producer, which would otherwise read the delay as
   * network congestion.
   */
  private static final long SLOW_NANOS = 50 * Clock.MILLISECOND;

  /** A lone sub-key, which no split can help, may have this many times a lane's limit. */
  private static final int RUNAWAY_FACTOR = 2;

  /** What one lane has in the log's queue, and what is waiting to join it. */
  private static final class Queue {
    final ArrayDeque<Arrival> held = new ArrayDeque<>();

    /** Whatever these producers send next must wait too, to stay in sequence. */
    final LongHashSet heldProducers = new LongHashSet();

    long heldAt;
    long messages;
  }

  private final LeaderContext leader;
  private final LaneMeters meters;
  private final SealPlanner planner;
  private final Supplier<Routes> leaderHint;
  private final Redirects redirects;
  private final RetiredLanes retiredLanes;
  private final TopicQuotas quotas;
  private final NamedAppends namedAppends;
  private final Map<Long, Queue> queues = new LinkedHashMap<>();
  private final Counters.Durations saves;
  private final Counters.Tally savedBytes;
  private final SharedLimit heldBytes = new SharedLimit(HELD_BYTES);

  public Intake(
      LeaderContext leader, LaneMeters meters, SealPlanner planner, Supplier<Routes> leaderHint) {
    this.leader = leader;
    this.meters = meters;
    this.planner = planner;
    this.leaderHint = leaderHint;
    this.redirects = new Redirects(leader);
    this.retiredLanes = new RetiredLanes(leader);
    this.quotas = new TopicQuotas(leader);
    this.namedAppends = new NamedAppends(leader);
    this.saves = leader.node().counters().durations("intake.save");
    this.savedBytes = leader.node().counters().tally("intake.saved_bytes");
  }

  /** The append's record must have been validated. */
  public void onAppend(ReplyTarget client, Request.Append append) {
    admit(new Arrival(client, append));
  }

  private void admit(Arrival arrival) {
    Request.Append append = arrival.append;
    Lane lane = leader.lanes().get(append.lane());
    if (lane != null
        && (lane.info().topic() != append.topic()
            || !lane.info().range().contains(arrival.position))) {
      arrival.refuse(
          new Refusal.Rejected(
              new Problem(ErrorCode.INVALID, "the message does not belong in lane " + lane.id())));
    } else if (lane == null
        ? leader.lanes().isGone(append.lane()) || leader.lanes().isDeleted(append.topic())
        : lane.isSealed()) {
      refuseEnded(arrival);
    } else if (lane == null) {
      hold(arrival);
    } else if (append.numbering().isPresent()) {
      admitNamed(arrival, lane);
    } else if (append.resent() && append.sequence() < lane.nextSequence(arrival.producer)) {
      arrival.onVerdict(AppendResult.ALREADY_SAVED);
    } else if (isStampedAhead(append) && append.sequence() >= lane.nextSequence(arrival.producer)) {
      arrival.refuseStamp();
    } else {
      admitWithinQuota(arrival, lane);
    }
  }

  private void admitNamed(Arrival arrival, Lane lane) {
    Refusal refusal = namedAppends.check(lane, arrival.append);
    if (refusal == null) {
      admitWithinQuota(arrival, lane);
    } else {
      arrival.refuse(refusal);
    }
  }

  /**
   * A lane remembers a producer until its latest timestamp expires, so timestamps far in the future
   * are refused.
   */
  private boolean isStampedAhead(Request.Append append) {
    long limit = append.stampMillis() - quotas.windowMillisOf(append.topic());
    return limit > leader.lanes().clock().timeMillis() && limit > leader.logMillis();
  }

  /**
   * Appends that a quota refuses are not metered: a split would only spread the topic to more logs.
   */
  private void admitWithinQuota(Arrival arrival, Lane lane) {
    String objection = quotas.objection(lane, arrival.append, arrival.producer);
    if (objection == null) {
      admit(arrival, lane);
    } else {
      arrival.refuse(new Refusal.Busy(objection));
    }
  }

  private void admit(Arrival arrival, Lane lane) {
    LaneMeter meter = meters.onArrival(lane);
    arrival.meter = meter;
    Queue queue = queueOf(lane.id());
    if (!arrival.metered && !arrival.append.resent()) {
      arrival.metered = true;
      meter.offer(
          arrival.position,
          arrival.append.record(),
          arrival.append.ageMillis() * Clock.MILLISECOND);
    }
    if (planner.sealer().isClosing(lane)
        || queue.heldProducers.contains(arrival.producer)
        || planner.isHoldingBack(lane, meter, arrival.position, queue.messages)) {
      hold(arrival);
    } else if (leader.replica().availableBytes() <= leader.proposals().queuedBytes()) {
      arrival.pushBack("the disks of log " + leader.log() + " are full");
    } else if (!leader.proposals().hasRoomFor(arrival)) {
      arrival.pushBack("log " + leader.log() + " is overloaded");
    } else if (lane.info().range().width() == 1
        && meter.savedPerSecond() > RUNAWAY_FACTOR * leader.tuning().laneMessagesPerSecond()) {
      arrival.pushBack("one sub-key is sending more than a lane can take");
    } else {
      check(!lane.isSealed() && !lane.isFrozen(), "only an open lane admits appends");
      quotas.onAdmitted(lane, arrival.append.record().length);
      arrival.enqueue(queue);
    }
  }

  private Queue queueOf(long lane) {
    return queues.computeIfAbsent(lane, id -> new Queue());
  }

  private void hold(Arrival arrival) {
    boolean opens = !queues.containsKey(arrival.append.lane());
    arrival.heldBytes = arrival.bytes() + (opens ? HOLDING_LANE_BYTES : 0);
    if (!heldBytes.tryCharge(arrival.client.memory(), arrival.heldBytes)) {
      arrival.pushBack("lane " + arrival.append.lane() + " is being sealed or opened");
      return;
    }
    Queue queue = queueOf(arrival.append.lane());
    queue.heldAt = queue.held.isEmpty() ? leader.nanos() : queue.heldAt;
    queue.held.add(arrival);
    queue.heldProducers.add(arrival.producer);
  }

  public boolean isHolding() {
    return !heldBytes.isEmpty();
  }

  /** Retries the held appends. Called after an entry that changed lanes, and periodically. */
  public void release() {
    if (isHolding()) {
      for (Map.Entry<Long, Queue> entry : List.copyOf(queues.entrySet())) {
        release(leader.lanes().get(entry.getKey()), entry.getValue());
      }
    }
  }

  private void release(@Nullable Lane lane, Queue queue) {
    if (queue.held.isEmpty()) {
      return;
    } else if ((lane == null || lane.isFrozen())
        && leader.nanos() - queue.heldAt > HOLD_TIMEOUT_NANOS) {
      drain(queue).forEach(arrival -> arrival.refuseUnopened());
    } else if (lane != null
        && (lane.isSealed()
            || !(planner.sealer().isClosing(lane)
                || planner.isHoldingBack(
                    lane, meters.of(lane), queue.held.peek().position, queue.messages)))) {
      leader.mark("intake.released");
      drain(queue).forEach(this::admit);
    }
  }

  private List<Arrival> drain(Queue queue) {
    List<Arrival> arrivals = List.copyOf(queue.held);
    queue.held.clear();
    queue.heldProducers.clear();
    arrivals.forEach(arrival -> heldBytes.release(arrival.client.memory(), arrival.heldBytes));
    return arrivals;
  }

  public void tick() {
    quotas.tick();
    release();
    queues.values().removeIf(queue -> queue.messages == 0 && queue.held.isEmpty());
  }

  public List<NodeReport.OfUsage> storage() {
    return quotas.storage();
  }

  public Stream<NodeReport.OfQuota> report() {
    return quotas.report();
  }

  public void close() {
    queues.values().forEach(queue -> drain(queue).forEach(arrival -> arrival.onLost(false)));
    check(heldBytes.isEmpty(), "every held append is answered when the leader ends");
    redirects.close();
  }

  private void refuseEnded(Arrival arrival) {
    Lane lane = leader.lanes().get(arrival.append.lane());
    if (lane == null) {
      arrival.refuse(retiredLanes.refuse(arrival.client, arrival.append, arrival.producer));
    } else if (arrival.append.stampMillis()
            < leader.lanes().deduplication().forgottenBeforeMillis(lane.info().topic())
        && arrival.append.sequence() >= lane.nextSequence(arrival.producer)) {
      // One redirect answers many appends, and would leave those this old in doubt.
      arrival.refuseStamp();
    } else {
      redirects.add(arrival.client, lane, arrival.producer, arrival.position, arrival.append);
    }
  }

  /** An append, and whom to answer. */
  private final class Arrival implements Proposals.Pending {
    final ReplyTarget client;
    final Request.Append append;
    final long producer;
    final long position;
    final long arrivedAt = leader.nanos();
    long queuedAt;
    int heldBytes;
    boolean metered;
    boolean answered;
    @Nullable Queue queue;
    @Nullable LaneMeter meter;

    Arrival(ReplyTarget client, Request.Append append) {
      this.client = client;
      this.append = append;
      this.producer = Records.producer(append.record(), 0);
      this.position = Records.position(append.record(), 0, append.record().length);
    }

    @Override
    public Request.Append append() {
      return append;
    }

    @Override
    public String principal() {
      return client.memory().principal();
    }

    @Override
    public boolean isOfHeaviestKey() {
      return requireNonNull(meter).isHeaviest(position);
    }

    @Override
    public int bytes() {
      return append.record().length + ARRIVAL_BYTES;
    }

    void enqueue(Queue into) {
      check(queue == null && !answered, "an append is queued once, and before its answer");
      queuedAt = leader.nanos();
      queue = into;
      queue.messages++;
      client.memory().charge(bytes());
      leader.proposals().add(this);
    }

    @Override
    public void onVerdict(AppendResult verdict) {
      dequeue();
      switch (verdict) {
        case SAVED -> {
          requireNonNull(meter).onSaved();
          meters
              .delay()
              .onSaved(
                  append.topic(),
                  principal(),
                  leader.nanos() - queuedAt,
                  append.delayMillis(),
                  append.round() > 0);
          saves.add(leader.nanos() - arrivedAt);
          savedBytes.add(append.record().length);
          acknowledge(verdict, append.sequence(), append.digest());
        }
        case ALREADY_SAVED -> acknowledgeDuplicate();
        case ENDED -> refuseEnded(this);
        case FROZEN -> refuseUnopened();
        case OUT_OF_ORDER -> {
          leader.mark("intake.out_of_order");
          refuse(new Refusal.OutOfOrder());
        }
        case TOO_OLD -> refuseStamp();
      }
    }

    private void dequeue() {
      if (queue != null) {
        check(--queue.messages >= 0, "no more appends leave a queue than entered it");
        client.memory().release(bytes());
        queue = null;
      }
    }

    /** Only the producer can tell whether the appends saved under its numbers are its own. */
    private void acknowledgeDuplicate() {
      leader.mark("intake.duplicate");
      Lane lane = leader.lanes().get(append.lane());
      long next = lane == null ? 0 : lane.nextSequence(producer);
      if (append.sequence() < next || append.numbering().isPresent()) {
        acknowledge(
            AppendResult.ALREADY_SAVED, next - 1, requireNonNull(lane).lastDigest(producer));
      } else {
        onLost(true); // The same entry has since forgotten the producer, or removed the lane.
      }
    }

    private void acknowledge(AppendResult result, long sequence, int digest) {
      markAnswered();
      long took = leader.nanos() - arrivedAt;
      if (took > SLOW_NANOS) {
        client.send(new Reply.Took(append.lane(), took / Clock.MILLISECOND));
      }
      int lingerMillis = meters.delay().lingerMillisOf(append.topic());
      client.send(
          append.numbering().isPresent()
              ? namedAppends.answer(append, result, lingerMillis)
              : new Reply.Saved(append.lane(), sequence, digest, lingerMillis));
    }

    @Override
    public void onLost(boolean mayBeWritten) {
      dequeue();
      refuse(
          mayBeWritten
              ? new Refusal.InDoubt(leaderHint.get())
              : new Refusal.NotLeader(leaderHint.get()));
    }

    void refuseStamp() {
      leader.mark("intake.bad_stamp");
      refuse(new Refusal.BadStamp(leader.logMillis()));
    }

    void refuseUnopened() {
      refuse(new Refusal.Busy("lane " + append.lane() + " is waiting for another log's seal"));
    }

    void pushBack(String reason) {
      leader.mark("intake.pushed_back");
      refuse(new Refusal.Busy(reason));
    }

    private void markAnswered() {
      check(!answered && queue == null, "an append is answered once, and not while it is queued");
      answered = true;
    }

    void refuse(Refusal refusal) {
      markAnswered();
      client.send(Reply.Refused.of(append, refusal));
    }
  }
}
