package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** All the reading of one log's lanes, for one term. */
public final class Feeds {
  private static final long COMMIT_NANOS = 200 * Clock.MILLISECOND;

  /** A group that is further behind than this is not keeping up. */
  private static final long KEEPING_UP_NANOS = 100 * Clock.MILLISECOND;

  /**
   * What the slowest live group makes of a lane.
   *
   * @param spareWorkers how many of its workers could take more
   */
  public record Readers(long costNanos, int spareWorkers) {
    public static final Readers NONE = new Readers(0, Integer.MAX_VALUE);
  }

  private final Term term;
  private final Roster roster;
  private final ParentGate gate;
  private final Balancer balancer;
  private final Rebalancer rebalancer;
  private final Recalls recalls;
  private final BacklogThrottle throttle;
  private final DeadLetterTopics deadLetterTopics;
  private final Map<Long, Map<Integer, Feed>> byLane = new TreeMap<>();
  private final Map<Long, Flow> byGrant = new LinkedHashMap<>();

  private final Frontier frontier = new Frontier();

  /** The feeds that have parked sub-keys, which are not yet their children's. */
  private final Set<Feed> parking = new LinkedHashSet<>();

  private long commitAt;
  private boolean leasesDue;

  public Feeds(Term term, Roster roster, ToDoubleFunction<Lane> messagesPerSecond) {
    this.term = term;
    this.roster = roster;
    this.gate = new ParentGate(term, this::feedOf);
    this.recalls = new Recalls(term);
    this.throttle = new BacklogThrottle(term);
    this.deadLetterTopics = new DeadLetterTopics(term);
    this.balancer = new Balancer(term, messagesPerSecond);
    this.rebalancer = new Rebalancer(term, balancer);
  }

  private Feed feedOf(long lane, int group) {
    return byLane.getOrDefault(lane, Map.of()).get(group);
  }

  private Collection<Feed> feedsOf(long lane) {
    return byLane.getOrDefault(lane, Map.of()).values();
  }

  /** At each tick: the delay that this log's producers see outside its commits. */
  public void onQueueing(int millis) {
    throttle.onQueueing(millis);
  }

  /** The entry in flight has just been committed. */
  public void onCommitted() {
    throttle.onCommit(term.nanos() - term.proposals().confirmedAt());
  }

  /** The term has begun. */
  public void start() {
    sync(term.lanes().all().stream().map(Lane::id).toList(), true);
    for (PeerMessage.Hung hung : roster.hungIn(term.log())) {
      Feed feed = feedOf(hung.lane(), hung.group().id());
      if (feed != null) {
        feed.failures.inherit(hung);
      }
    }
    advance();
    send();
  }

  public void onApplied() {
    Set<Long> changed = term.lanes().changedLanes();
    sync(changed, false);
    // Before the frontier drops them: this entry may be the one that finished them.
    Lane answered = null;
    for (Feed feed : frontier.active()) {
      if (feed.lane.isSealed() && feed.lane != answered) { // Once for all its groups.
        answered = feed.lane;
        gate.answer(feed.lane.id());
      }
    }
    if (!changed.isEmpty()) {
      advance();
    }
    send();
  }

  private void send() {
    if (leasesDue) {
      renewLeases();
    }
    for (Feed feed : frontier.active()) {
      feed.pump();
    }
    for (Feed feed : parking) {
      if (feed.isWaitedOn()) {
        feed.deadLetters.pump();
      }
    }
  }

  private void sync(Collection<Long> lanes, boolean inherited) {
    for (long lane : lanes) {
      endFeedsOf(lane);
      term.lanes().find(lane).ifPresent(it -> syncFeedsOf(it, inherited));
      gate.answer(lane);
    }
  }

  private void endFeedsOf(long lane) {
    for (Feed feed : List.copyOf(feedsOf(lane))) {
      if (term.lanes().get(lane) == null || feed.cursor() == null) {
        Feed.end(feed.flows(), byGrant, recalls);
        frontier.remove(feed);
        parking.remove(feed);
        byLane.get(lane).remove(feed.group.id());
      }
    }
    byLane.remove(lane, Map.of());
  }

  private void syncFeedsOf(Lane lane, boolean inherited) {
    for (GroupInfo group : term.lanes().catalog().groups()) {
      if (lane.cursor(group.id()) != null && feedOf(lane.id(), group.id()) == null) {
        Feed feed = new Feed(term, roster, throttle, deadLetterTopics, lane, group);
        byLane.computeIfAbsent(lane.id(), _ -> new LinkedHashMap<>()).put(group.id(), feed);
        frontier.add(feed);
      }
    }
    for (Feed feed : feedsOf(lane.id())) {
      feed.sync(byGrant, recalls, inherited);
      frontier.update(feed);
      if (feed.cursor().parking().awaitsChildren()) {
        parking.add(feed);
      } else {
        parking.remove(feed);
      }
    }
  }

  private void advance() {
    frontier.advance();
    leasesDue = true;
    for (Feed feed : frontier.active()) {
      gate.ask(feed);
      feed.flows().stream().filter(feed::isDone).forEach(feed::commit);
    }
  }

  private void renewLeases() {
    Map<Member, Reply.Lease> leases = new LinkedHashMap<>();
    leasesDue = false;
    for (Feed feed : frontier.active()) {
      for (Flow flow : feed.flows()) {
        long stamp = flow.renew();
        if (stamp != 0) {
          Reply.Lease lease =
              leases.computeIfAbsent(
                  flow.member(), _ -> new Reply.Lease(stamp, new ArrayList<>(), new ArrayList<>()));
          lease.grants().add(flow.grant);
          lease.rates().add((int) Math.round(balancer.rateOf(flow)));
        }
        leasesDue |= flow.awaitsFirstLease();
      }
    }
    leases.forEach((member, lease) -> member.client().send(lease));
    if (leasesDue) {
      term.proposals().want();
    }
  }

  public void tick() {
    long now = term.nanos();
    boolean commit = now >= commitAt;
    commitAt = commit ? now + COMMIT_NANOS : commitAt;
    List<Feed> byWork = frontier.byWork(); // The furthest behind chooses its helpers first.
    recalls.tick();
    frontier.takeTurns(gate::ask);
    for (Feed feed : byWork) {
      feed.flows().forEach(Flow::watchWorker);
      gate.ask(feed);
      balancer.tend(feed);
      feed.lag.tick();
      feed.chase();
      feed.pump();
      for (Flow flow : feed.flows()) {
        if (commit) {
          flow.flushIfIdle();
          feed.commit(flow);
        }
        leasesDue |=
            flow.worker != 0 && flow.member() != null && (commit || flow.awaitsFirstLease());
      }
    }
    parking.forEach(feed -> feed.deadLetters.pump());
    if (leasesDue) {
      term.proposals().want(); // A commit shows that this node still leads.
    }
    rebalancer.tick(frontier.active());
  }

  /**
   * The slice under a grant, if the worker holds it in the group that its status names; or null.
   * Its rights have been checked for that group only.
   */
  private Flow heldBy(Request.Status joined, long grant) {
    Flow flow = byGrant.get(grant);
    boolean isHeld =
        flow != null
            && flow.worker == joined.worker()
            && flow.feed.group.topic() == joined.topic()
            && flow.feed.group.name().equals(joined.group())
            && !flow.isReplaced();
    return isHeld ? flow : null;
  }

  public void onProgress(Request.Status joined, Request.Progress progress) {
    Flow flow = heldBy(joined, progress.grant());
    if (flow != null) {
      flow.onProgress(progress.handled(), progress.consumed(), progress.received());
      flow.feed.failures.onProgress(flow);
      if (progress.received() == Request.Progress.SEND_AGAIN) {
        flow.resendTimer.onAskedFor(flow.credit.endOfFirstInFlight());
      }
      proceed(flow);
    }
  }

  public void onReturn(Request.Status joined, Request.Return returned) {
    recalls.onReturn(joined.worker(), returned.grant());
    Flow flow = heldBy(joined, returned.grant());
    if (flow != null) {
      flow.onReturn(returned);
      if (returned.timedOutBelow() > flow.nextOffset()) {
        flow.feed.failures.onTimeout(flow, returned.timedOutBelow());
      } else if (flow.successors().isEmpty()) {
        flow.feed.failures.onEviction(flow);
      }
      flow.feed.move(flow, 0);
      proceed(flow);
    }
  }

  public void onFailed(Request.Status joined, Request.Failed failed) {
    Flow flow = heldBy(joined, failed.grant());
    if (flow != null) {
      flow.feed.failures.onFailure(flow, failed);
    }
  }

  public void perform(Operation.OnCursor operation, Consumer<Result> done) {
    Feed feed = feedOf(operation.lane(), operation.group());
    if (feed == null) {
      done.accept(
          Result.Failed.of(
              Problem.Code.UNKNOWN_GROUP,
              "group " + operation.group() + " does not read lane " + operation.lane()));
      return;
    }
    switch (operation) {
      case Operation.SkipMessage skip -> feed.failures.skip(skip.id(), done);
      case Operation.DeadLetterMessage it -> feed.failures.deadLetter(it.id(), done);
      case Operation.ReleaseSubKey release -> feed.deadLetters.release(release, done);
    }
  }

  private void proceed(Flow flow) {
    if (flow.feed.isDone(flow)) {
      flow.feed.commit(flow);
    }
    flow.feed.proceed(flow);
    flow.feed.pump(flow);
  }

  /** The versions of the departures whose workers can no longer be handling a slice of this log. */
  public List<Long> recalled() {
    return recalls.ended();
  }

  public void onAwait(int from, PeerMessage.Await question) {
    gate.onAwait(from, question);
  }

  public void onFinished(PeerMessage.Finished finished) {
    Feed child = feedOf(finished.child(), finished.group());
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
      BiConsumer<Client, Request.Append> intake,
      BiConsumer<Operation.ReadLane, Consumer<Result>> reader) {
    switch (message) {
      case PeerMessage.AwaitInherited question -> gate.onAwaitInherited(from, question);
      case PeerMessage.Inherited it ->
          Optional.ofNullable(feedOf(it.parent(), it.group()))
              .ifPresent(feed -> feed.deadLetters.onInherited(it.child()));
      case PeerMessage.AppendDeadLetters append -> deadLetterTopics.onAppend(from, append, intake);
      case PeerMessage.ReadDeadLetters read -> deadLetterTopics.onRead(from, read, reader);
      case PeerMessage.DeadLettersAnswer it -> deadLetterTopics.end(it.call(), it.result());
    }
  }

  public void onWasRead(PeerMessage.WasRead read) {
    Feed feed = feedOf(read.lane(), read.group());
    if (feed != null) {
      feed.backlog.onWasRead(read);
    }
  }

  /**
   * Of the slowest live group; with {@code ifHelped}, only among those that more lanes would help.
   */
  public Readers readersOf(Lane lane, boolean ifHelped) {
    Readers slowest = Readers.NONE;
    for (Feed feed : feedsOf(lane.id())) {
      Team team = feed.team();
      if (team.lastingCostNanos() > slowest.costNanos()
          && (!ifHelped || (team.couldRead(extraLanes(lane)) && !feed.isStuck()))) {
        slowest = new Readers(team.lastingCostNanos(), team.spareWorkers());
      }
    }
    return slowest;
  }

  /** How many more open lanes its topic has than it started with. */
  private int extraLanes(Lane lane) {
    int topic = lane.info().topic();
    return term.directory().lineage().openLanes(topic).size()
        - term.directory().topic(topic).map(TopicInfo::startingLanes).orElse(0);
  }

  /**
   * Whether a group that is keeping up would have more than this much work queued ahead of a
   * position, with {@code more} messages. One message in hand is no queue.
   */
  public boolean hasQueue(Lane lane, long position, long more, long nanos) {
    for (Feed feed : feedsOf(lane.id())) {
      long costNanos = feed.team().costNanos();
      long work = feed.flowAt(position).workNanos();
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
    return liveFeedsOf(lane).allMatch(Feeds::isCaughtUp);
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
    List<Team> keepingUp = liveFeedsOf(lane).filter(Feeds::isCaughtUp).map(Feed::team).toList();
    boolean mayMerge =
        areCaughtUp(lane)
            || 2 * extra >= mostExtraLanes
            || keepingUp.stream().anyMatch(team -> team.isShortOfLanes(extra));
    return mayMerge
        ? OptionalLong.of(keepingUp.stream().mapToLong(Team::lastingCostNanos).max().orElse(0))
        : OptionalLong.empty();
  }

  private Stream<Feed> liveFeedsOf(Lane lane) {
    return feedsOf(lane.id()).stream().filter(feed -> feed.team().isLive());
  }

  private static boolean isCaughtUp(Feed feed) {
    return feed.isReleased()
        && !feed.isStuck()
        && feed.flows().stream()
            .allMatch(flow -> flow.workNanos() < KEEPING_UP_NANOS / 4 && !flow.hasStraggler());
  }

  /** A child's first slices, for the workers that read its range of its parents. */
  public List<Command.Reader> sameReaders(List<Lane> parents, Range range) {
    List<Command.Reader> readers = new ArrayList<>();
    for (Feed first : feedsOf(parents.getFirst().id())) {
      List<Flow> flows =
          parents.stream()
              .flatMap(parent -> feedsOf(parent.id()).stream())
              .filter(feed -> feed.group.id() == first.group.id())
              .flatMap(feed -> feed.flows().stream())
              .filter(flow -> flow.range.overlaps(range))
              .sorted(Comparator.comparingLong(flow -> flow.range.start()))
              .toList();
      readers.addAll(balancer.inherit(flows, range));
    }
    return readers;
  }

  /** A child's first slices, for workers that can take this many messages a second. */
  public List<Command.Reader> newReaders(Lane parent, Range range, double messagesPerSecond) {
    return feedsOf(parent.id()).stream()
        .flatMap(feed -> balancer.allot(feed, range, messagesPerSecond).stream())
        .toList();
  }

  public List<NodeReport.OfCursor> report(Lane lane) {
    return feedsOf(lane.id()).stream().map(Feed::report).toList();
  }
}
