package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.PageReader;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lane.TimeSearch;
import dev.braid.broker.lead.Cuts;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's reading of one lane: a flow for each slice of its cursor, and the changing of those
 * slices.
 */
final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final long NO_STOP = Long.MAX_VALUE;

  /** How long the quicker slices may wait for the slower, in order to rejoin. */
  private static final long REJOIN_NANOS = 20 * Clock.MILLISECOND;

  private static final int MAX_REJOIN_DOUBLINGS = 10;

  final Lane lane;
  final GroupInfo group;
  final BacklogReader backlog;
  final long sinceMillis;
  final Failures failures;
  final DeadLetters deadLetters;
  final Lag lag;

  /**
   * The parents that the group is not yet known to have finished, or whose parked sub-keys wait for
   * room.
   */
  final Set<Long> waitingFor = new TreeSet<>();

  final Inheritance inheritance = new Inheritance();

  /** If so, it is not released until its cursor says so, and has the list. */
  boolean mayInheritParking;

  long askParentsAt;
  long reslicedAt;

  private final Term term;
  private final Roster roster;
  private final PageReader reader;
  final TimeSearch start;
  private final Map<Range, Double> plannedShares = new HashMap<>();
  private List<Flow> flows = List.of();
  private long stopAt = NO_STOP;

  /** The flows that are to become one at {@link #stopAt}. */
  private List<Flow> joining = List.of();

  private long rejoins;

  /** How many attempts to rejoin an isolated slice have begun since one last succeeded. */
  private int rejoinDoublings;

  private boolean started;

  Feed(
      Term term,
      Roster roster,
      BacklogThrottle throttle,
      DeadLetterTopics topics,
      Lane lane,
      GroupInfo group) {
    this.term = term;
    this.roster = roster;
    this.reader = new PageReader(term.replica());
    this.backlog =
        new BacklogReader(term, this, new StretchReader(term.replica(), roster), throttle);
    this.lane = lane;
    this.group = group;
    this.sinceMillis = cursor().sinceMillis();
    this.start = new TimeSearch(reader, lane, sinceMillis);
    this.failures = new Failures(term, this, roster);
    this.deadLetters = new DeadLetters(term, this, topics);

    this.lag = new Lag(term, this);
    if (!cursor().released()) {
      waitingFor.addAll(lane.info().parents());
      cursor().inheritedFrom().forEach(waitingFor::remove);
      mayInheritParking = awaitsRoom();
    }
  }

  Team team() {
    return roster.team(group);
  }

  PageReader reader() {
    return reader;
  }

  Cursor cursor() {
    return lane.cursor(group.id());
  }

  List<Flow> flows() {
    return flows;
  }

  Flow flowAt(long position) {
    int index = 0;
    while (flows.get(index).range.end() <= position) {
      index++;
    }
    return flows.get(index);
  }

  /** How many slices have a single position. */
  long isolatedSlices() {
    return flows.stream().filter(flow -> flow.range.width() == 1).count();
  }

  /**
   * Whether a slice cannot go on with the lane's messages. A seal would make all the children wait
   * for it.
   */
  boolean isStuck() {
    return failures.isAnyStuck() || flows.stream().anyMatch(ReplayFlow.class::isInstance);
  }

  boolean isReleased() {
    return waitingFor.isEmpty() && (!mayInheritParking || cursor().released());
  }

  /**
   * Not before its parents are finished, nor while a group that it replaces may hold leases or have
   * calls under way.
   */
  boolean maySend() {
    return hasStarted() && isReleased();
  }

  /** Dead letters are older than all of the lane's messages, and replaying them makes room. */
  boolean mayReplay() {
    return hasStarted() && (isReleased() || awaitsRoom());
  }

  /** Whether its parents are finished, but it has room for only some of their parked sub-keys. */
  boolean awaitsRoom() {
    return cursor() != null && !cursor().inheritedFrom().isEmpty();
  }

  private boolean hasStarted() {
    started = started || (term.directory().mayStart(group) && !roster.isAtWorkBefore(group));
    return started;
  }

  /**
   * Whether the group is done, by committed progress, with this range of the lane and with all its
   * ancestors.
   */
  boolean hasFinished(Range range) {
    return lane.isSealed() && isReleased() && cursor().hasReached(lane.end(), range);
  }

  /** The offset up to which slices are sent. */
  long limit() {
    return Math.min(stopAt, lane.end());
  }

  /** Whether something happens as soon as the slices reach {@link #limit}. */
  boolean isWaitedOn() {
    return lane.isSealed() || stopAt != NO_STOP;
  }

  /** Brings the flows into line with the cursor. */
  void sync(Map<Long, Flow> byGrant, Recalls recalls, boolean inherited) {
    List<Flow> next =
        cursor().slices().stream()
            .map(
                slice -> byGrant.computeIfAbsent(slice.grant(), grant -> newFlow(slice, inherited)))
            .toList();
    if (!next.equals(flows)) {
      end(flows.stream().filter(flow -> !next.contains(flow)).toList(), byGrant, recalls);
      flows = next;
      joining = List.of();
      stopAt = NO_STOP;
      reslicedAt = term.nanos();
    }
  }

  private Flow newFlow(Slice slice, boolean inherited) {
    Double planned = plannedShares.remove(slice.range());
    double share = planned == null ? 1.0 / cursor().slices().size() : planned;
    return deadLetters
        .replayFlowOf(slice, inherited)
        .orElseGet(() -> new Flow(term, this, slice, share, inherited));
  }

  static void end(List<Flow> ended, Map<Long, Flow> byGrant, Recalls recalls) {
    for (Flow flow : ended) {
      recalls.add(flow);
      flow.onReplaced();
      flow.revoke();
      byGrant.remove(flow.grant);
    }
  }

  /** Sends what credit allows. */
  void pump() {
    boolean needsDisk = false;
    for (Flow flow : flows) {
      flow.pump();
      needsDisk |= flow.needsDisk();
    }
    if (needsDisk) {
      backlog.pump();
    }
  }

  void pump(Flow flow) {
    flow.pump();
    if (flow.needsDisk()) {
      backlog.pump();
    }
  }

  /** Makes up for pages that were lost on their way. */
  void chase() {
    backlog.chase();
    flows.forEach(Flow::chase);
  }

  /** Proposes whatever progress has not been. */
  void commit(Flow flow) {
    if (flow.takeProgress()) {
      Command advance = new Command.Advance(lane.id(), group.id(), flow.grant, flow.handled());
      if (isDone(flow)) {
        term.proposals().hurry(advance, result -> {});
      } else {
        term.proposals().add(advance);
      }
    }
  }

  /**
   * Begins to replace a slice with these pieces of it. A worker of 0 is chosen when the time comes.
   */
  void replace(Flow flow, List<Cuts.Piece> pieces, List<Long> workers) {
    if (flow.successors().isEmpty() && !flow.isReplaced()) {
      pieces.forEach(piece -> plannedShares.put(piece.range(), piece.share()));
      stopAt = NO_STOP;
      flow.recall(
          IntStream.range(0, pieces.size())
              .mapToObj(i -> new Slice(0, pieces.get(i).range(), 0, workers.get(i)))
              .toList());
      proceed(flow);
    }
  }

  void move(Flow flow, long worker) {
    replace(flow, List.of(new Cuts.Piece(flow.range, flow.share.value())), List.of(worker));
  }

  /**
   * Gives a range a slice of its own, for this worker. The rest stays with the flow's worker,
   * unless that has returned it.
   */
  void isolate(Flow flow, Range isolated, long worker) {
    Range range = flow.range;
    long ofRest = flow.isActive() ? flow.worker : 0;
    long[] bounds =
        LongStream.of(range.start(), isolated.start(), isolated.end(), range.end())
            .map(bound -> Math.clamp(bound, range.start(), range.end()))
            .distinct()
            .toArray();
    List<Cuts.Piece> pieces =
        IntStream.range(1, bounds.length)
            .mapToObj(i -> new Range(bounds[i - 1], bounds[i]))
            .map(part -> new Cuts.Piece(part, flow.share.value() * part.width() / range.width()))
            .toList();
    replace(
        flow,
        pieces,
        pieces.stream().map(it -> it.range().overlaps(isolated) ? worker : ofRest).toList());
  }

  /** Gives up replacing a slice, if its worker still has it. */
  void keep(Flow flow) {
    List<Slice> planned = flow.successors();
    flow.cancelRecall();
    if (flow.isActive()) {
      term.mark("group.recall_cancelled");
      planned.forEach(slice -> plannedShares.remove(slice.range()));
    }
  }

  /** Takes a slice back from its worker, and then proposes a command that includes its reslice. */
  void regrant(Flow flow, Function<Command.Reslice, Command> command, Runnable committed) {
    flow.amendment = new Flow.Amendment(command, committed);
    move(flow, 0);
  }

  /**
   * Stops every slice at one offset, where these adjacent ones can become one. Isolated slices
   * count towards a limit, so for those each attempt waits twice as long, until it outlasts a call.
   */
  void rejoin(List<Flow> adjacent) {
    if (stopAt != NO_STOP) {
      return;
    }
    long attempt = ++rejoins;
    long patienceNanos = REJOIN_NANOS;
    if (adjacent.stream().anyMatch(flow -> flow.range.width() == 1)) {
      patienceNanos <<= rejoinDoublings;
      rejoinDoublings = Math.min(rejoinDoublings + 1, MAX_REJOIN_DOUBLINGS);
    }
    joining = List.copyOf(adjacent);
    stopAt = awaitsRoom() ? joining.getFirst().handled() : lane.end();
    reslicedAt = term.nanos();
    term.schedule(
        patienceNanos,
        () -> {
          if (attempt == rejoins && flows.stream().noneMatch(Flow::isReplaced)) {
            stopAt = NO_STOP;
            pump();
          }
        });
    pump();
    proceed(joining.getFirst());
  }

  /** Takes whatever step has become possible for a flow. */
  void proceed(Flow flow) {
    if (flow.isReplaced()) {
      return;
    } else if (!flow.successors().isEmpty() && flow.isVacant()) {
      reslice(
          List.of(flow),
          flow.successors().stream().map(it -> succeed(flow, it.range(), it.worker())).toList());
    } else if (stopAt != NO_STOP
        && joining.stream().allMatch(it -> it.handled() == stopAt && it.isActive())) {
      // They have handled all that they were sent, so their leases need not be waited out.
      term.mark("group.rejoined");
      rejoinDoublings = 0;
      Range joined = new Range(joining.getFirst().range.start(), joining.getLast().range.end());
      reslice(joining, List.of(succeed(joining.getFirst(), joined, 0)));
    }
  }

  /** A slice that starts where the flow stopped. A worker of 0 is chosen now, if one is needed. */
  private Slice succeed(Flow flow, Range range, long worker) {
    long chosen = worker != 0 || isDone(flow) ? worker : team().give(0, flow.grant);
    return new Slice(0, range, flow.handledIn(range), chosen);
  }

  /** Whether the flow will never have anything more to send. */
  boolean isDone(Flow flow) {
    return lane.isSealed() && flow.handled() == lane.end() && !(flow instanceof ReplayFlow);
  }

  private void reslice(List<Flow> old, List<Slice> slices) {
    old.forEach(Flow::onReplaced);
    var reslice =
        new Command.Reslice(
            lane.id(), group.id(), old.stream().map(flow -> flow.grant).toList(), slices);
    Flow.Amendment amendment = old.getFirst().amendment;
    if (amendment == null) {
      term.proposals().hurry(reslice, _ -> {});
    } else {
      term.proposals().hurry(amendment.command().apply(reslice), _ -> amendment.committed().run());
    }
  }

  /** Logs an exception to the group's promises. Keys and errors come from clients. */
  void audit(String event) {
    LOG.warn(
        "AUDIT: in group {} ({}), lane {}, {}",
        group.name(),
        group.id(),
        lane.id(),
        event.replaceAll("\\p{Cntrl}", " "));
  }

  NodeReport.OfCursor report() {
    List<NodeReport.OfSlice> slices =
        flows.stream()
            .map(flow -> new NodeReport.OfSlice(flow.range, flow.handled(), flow.worker))
            .toList();
    List<NodeReport.OfStuck> stuck = failures.report();
    return new NodeReport.OfCursor(
        group.id(),
        Math.max(lag.messages(), stuck.size()),
        lag.millis(),
        List.copyOf(waitingFor),
        slices,
        stuck,
        deadLetters.report());
  }
}
