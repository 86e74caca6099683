package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Cuts;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides how many workers read each of a log's lanes: it finds workers for slices that have none,
 * cuts a slice that is behind or too heavy among workers that can help, and rejoins slices that one
 * worker can take. Each leader decides alone, from what workers say of themselves.
 *
 * <p>A slice's load is the utilisation that its arrivals alone would cause in one worker. Its work
 * is its queueing delay: the time that one worker would take over its backlog.
 */
final class Balancer {
  private static final long BEHIND_NANOS = 300 * Clock.MILLISECOND;

  /** So far behind that even busy workers should share it. */
  private static final long FAR_BEHIND_NANOS = 3 * Clock.SECOND;

  private static final long PIECE_NANOS = 100 * Clock.MILLISECOND;
  private static final long CAUGHT_UP_NANOS = 5 * Clock.MILLISECOND;
  private static final long SETTLE_NANOS = 500 * Clock.MILLISECOND;
  private static final int MAX_SLICES = 256;
  static final double IDLE = 0.5;

  /** A slice with more load than this is cut into pieces of {@link #PIECE_LOAD}. */
  private static final double HEAVY = 0.6;

  private static final double PIECE_LOAD = 0.25;

  private final Term term;
  private final ToDoubleFunction<Lane> messagesPerSecond;

  Balancer(Term term, ToDoubleFunction<Lane> messagesPerSecond) {
    this.term = term;
    this.messagesPerSecond = messagesPerSecond;
  }

  void tend(Feed feed) {
    for (Flow flow : feed.flows()) {
      boolean wanted =
          flow.worker == 0 ? !feed.isDone(flow) && feed.team().isLive() : flow.isAbandoned();
      if (!flow.isActive()) {
        flow.revoke();
        feed.proceed(flow);
      } else if (wanted) {
        feed.move(flow, 0);
      } else {
        feed.failures.isolateIfHeldBack(flow);
      }
    }
    if (feed.isReleased()) {
      cut(feed);
    }
    if (feed.awaitsRoom()) {
      rejoinAfterReplays(feed);
    } else if (mayRejoin(feed)) {
      feed.rejoin(feed.flows());
    } else if (feed.flows().size() > 1 && hasSettled(feed)) {
      rejoinAroundAnIsolatedSlice(feed);
    }
  }

  /** Slices that have been sent nothing can always join, which makes room for more replays. */
  private static void rejoinAfterReplays(Feed feed) {
    List<Flow> run = new ArrayList<>();
    for (Flow flow : feed.flows()) {
      if (flow.isActive() && !(flow instanceof ReplayFlow)) {
        run.add(flow);
      } else if (run.size() > 1) {
        break;
      } else {
        run.clear();
      }
    }
    if (run.size() > 1) {
      feed.rejoin(run);
    }
  }

  private boolean hasSettled(Feed feed) {
    return !feed.lane.isSealed() && term.nanos() - feed.reslicedAt > SETTLE_NANOS;
  }

  /**
   * A slice that was isolated for a failure or a replay counts towards a limit. So once that is
   * over it joins its neighbours, even in a lane that is too busy, or too stuck, to be one slice.
   */
  private void rejoinAroundAnIsolatedSlice(Feed feed) {
    List<Flow> run = new ArrayList<>();
    double load = 0;
    for (Flow flow : feed.flows()) {
      boolean joinable = isJoinable(flow);
      if (!joinable || load + loadOf(flow) > HEAVY) {
        if (isWorthJoining(run)) {
          break;
        }
        run.clear();
        load = 0;
      }
      if (joinable) {
        run.add(flow);
        load += loadOf(flow);
      }
    }
    if (isWorthJoining(run)) {
      feed.rejoin(run);
    }
  }

  private boolean isWorthJoining(List<Flow> run) {
    return run.size() > 1
        && run.stream().anyMatch(flow -> flow.range.width() == 1 && loadOf(flow) < PIECE_LOAD / 2);
  }

  private static boolean isJoinable(Flow flow) {
    return flow.isActive()
        && isCaughtUp(flow)
        && !flow.hasStraggler()
        && !(flow instanceof ReplayFlow)
        && flow.feed.failures.attemptsOf(flow) == 0;
  }

  private static boolean isCaughtUp(Flow flow) {
    return flow.worker != 0 && flow.workNanos() < CAUGHT_UP_NANOS;
  }

  private boolean mayRejoin(Feed feed) {
    List<Flow> flows = feed.flows();
    if (flows.stream().anyMatch(flow -> !flow.isActive() || flow.hasStraggler())
        || feed.isStuck()) {
      return false;
    } else if (flows.stream().allMatch(feed::isDone)) {
      return flows.size() > 1 || flows.getFirst().worker != 0;
    }
    return flows.size() > 1
        && hasSettled(feed)
        && loadOf(feed) < IDLE
        && flows.stream().allMatch(Balancer::isCaughtUp);
  }

  /** What the lane's arrivals alone would make of one worker's time. */
  private double loadOf(Feed feed) {
    return messagesPerSecond.applyAsDouble(feed.lane) * feed.team().costNanos() / Clock.SECOND;
  }

  double rateOf(Flow flow) {
    return messagesPerSecond.applyAsDouble(flow.feed.lane) * flow.share.value();
  }

  double loadOf(Flow flow) {
    return loadOf(flow.feed) * flow.share.value();
  }

  private static int piecesFor(double load) {
    return load > HEAVY ? (int) Math.ceil(load / PIECE_LOAD) : 1;
  }

  /** How many slices it would best be. */
  private int piecesFor(Flow flow) {
    long work = workOf(flow);
    long forWork = work > BEHIND_NANOS ? Math.min(MAX_SLICES, work / PIECE_NANOS) : 1;
    return Math.max((int) forWork, piecesFor(loadOf(flow)));
  }

  /** The first slices of a new lane, for the workers with the least to do. */
  List<Command.Reader> allot(Feed parent, Range range, double messagesPerSecond) {
    Team team = parent.team();
    double load = messagesPerSecond * team.costNanos() / Clock.SECOND;
    int most = range.isWithinOneKey() ? Math.clamp(team.spareWorkers(), 1, MAX_SLICES) : 1;
    return Cuts.evenly(range, Math.min(piecesFor(load), most)).stream()
        .map(
            piece ->
                new Command.Reader(
                    parent.group.id(),
                    piece.range(),
                    team.give(load * piece.share(), piece.range().start() + term.log())))
        .toList();
  }

  /**
   * The first slices of a lane that takes over from these flows, with the same workers. Each is
   * stretched over any gap, where a parent is in another log.
   */
  List<Command.Reader> inherit(List<Flow> flows, Range range) {
    int group = flows.getFirst().feed.group.id();
    if (flows.stream().mapToDouble(this::loadOf).sum() < IDLE || flows.size() > MAX_SLICES) {
      return List.of(new Command.Reader(group, range, flows.getFirst().worker));
    }
    List<Command.Reader> readers = new ArrayList<>();
    for (int i = 0; i < flows.size(); i++) {
      long start = i == 0 ? range.start() : flows.get(i).range.start();
      long end = i == flows.size() - 1 ? range.end() : flows.get(i + 1).range.start();
      readers.add(new Command.Reader(group, new Range(start, end), flows.get(i).worker));
    }
    return readers;
  }

  /** How long its own worker will take over a flow, if that is slower than the typical one. */
  private static long workOf(Flow flow) {
    Member member = flow.member();
    long typical = flow.feed.team().costNanos();
    return member == null || typical == 0 || member.costNanos() <= typical
        ? flow.workNanos()
        : (long) ((double) flow.workNanos() * member.costNanos() / typical);
  }

  private void cut(Feed feed) {
    List<Flow> heavy =
        feed.flows().stream().filter(flow -> mayCut(flow) && piecesFor(flow) > 1).toList();
    if (!heavy.isEmpty() && !helpers(feed, heavy).isEmpty()) {
      sample(
          feed, heavy, sample -> cut(feed, heavy.stream().filter(Flow::isActive).toList(), sample));
    }
  }

  /** Begins to give half of a slice to another worker, and says whether it did. */
  boolean halve(Flow flow, Member helper) {
    if (!mayCut(flow)) {
      return false;
    }
    flow.member().promise(-loadOf(flow) / 2, 0, term.nanos());
    sample(
        flow.feed,
        List.of(flow),
        sample -> {
          if (flow.isActive()) {
            cut(flow, sample, List.of(helper));
          }
        });
    return true;
  }

  private boolean mayCut(Flow flow) {
    return flow.isActive()
        && !flow.hasStraggler()
        && term.nanos() >= flow.cutAgainAt
        && flow.feed.flows().size() < MAX_SLICES;
  }

  /** Reads the positions of what these flows have yet to consume, or of the latest messages. */
  private void sample(Feed feed, List<Flow> flows, Consumer<long[]> then) {
    flows.forEach(flow -> flow.cutAgainAt = Long.MAX_VALUE);
    feed.reader()
        .sample(
            feed.lane,
            flows.stream().mapToLong(Flow::consumed).min().orElseThrow(),
            sample -> {
              long again = sample.length > 0 ? 0 : term.nanos() + SETTLE_NANOS;
              flows.forEach(flow -> flow.cutAgainAt = again);
              if (!term.isOver() && sample.length > 0) {
                then.accept(sample);
              }
            });
  }

  /** The helpers are shared out evenly, so that the pieces keep one pace and can share reads. */
  private void cut(Feed feed, List<Flow> behind, long[] sample) {
    for (Flow flow : behind) {
      if (flow.needsDisk()) {
        flow.share.reset(
            (double) Arrays.stream(sample).filter(flow.range::contains).count() / sample.length);
      }
    }
    List<Member> helpers = helpers(feed, behind);
    helpers = helpers.subList(0, Math.clamp(MAX_SLICES - feed.flows().size(), 0, helpers.size()));
    long wanted = behind.stream().mapToLong(this::piecesFor).sum();
    for (Flow flow :
        behind.stream()
            .sorted(Comparator.<Flow>comparingInt(this::piecesFor).reversed())
            .toList()) {
      if (helpers.isEmpty()) {
        return; // The rest are first in line for the next to come.
      }
      int due =
          (int)
              Math.max(
                  1, Math.round((double) piecesFor(flow) / Math.max(1, wanted) * helpers.size()));
      wanted -= piecesFor(flow);
      int taken = Math.min(Math.min(due, piecesFor(flow) - 1), helpers.size());
      if (cut(flow, sample, helpers.subList(0, taken))) {
        helpers = helpers.subList(taken, helpers.size());
      }
    }
  }

  /** Shares a slice between its worker and all these others. False if it cannot be divided. */
  private boolean cut(Flow flow, long[] sample, List<Member> helpers) {
    Feed feed = flow.feed;
    int ways = helpers.size() + 1;
    flow.cutAgainAt = term.nanos() + SETTLE_NANOS;
    // A group that has opted out of strict order frees each child as soon as its range is done.
    List<Long> children =
        feed.group.settings().strict()
            ? List.of()
            : feed.lane.seal().stream()
                .flatMap(seal -> seal.children().stream())
                .map(child -> child.range().start())
                .toList();
    List<Cuts.Piece> sampled = ways < 2 ? List.of() : Cuts.of(flow.range, sample, ways, children);
    if (sampled.stream().filter(piece -> piece.share() > 0).count() < 2) {
      return false;
    }
    List<Cuts.Piece> pieces = flow.needsDisk() ? sampled : Cuts.levelled(sampled);
    // The heaviest pieces go one to a worker, its own first; the crumbs go round again.
    List<Long> takers =
        Stream.concat(Stream.of(flow.worker), helpers.stream().map(Member::id)).toList();
    List<Cuts.Piece> byWeight =
        pieces.stream().sorted(Comparator.comparingDouble(Cuts.Piece::share).reversed()).toList();
    double load = workOf(flow) > BEHIND_NANOS ? 1 : loadOf(flow) / ways;
    helpers.forEach(helper -> helper.promise(load, 1, term.nanos()));
    term.mark("group.sliced");
    feed.replace(
        flow,
        pieces.stream()
            .map(piece -> new Cuts.Piece(piece.range(), piece.share() * flow.share.value()))
            .toList(),
        pieces.stream().map(piece -> takers.get(byWeight.indexOf(piece) % takers.size())).toList());
    return true;
  }

  /** The workers that could take part of these flows, the lightest first. */
  private List<Member> helpers(Feed feed, List<Flow> behind) {
    Set<Long> occupied =
        feed.flows().stream()
            .filter(other -> workOf(other) > PIECE_NANOS || behind.contains(other))
            .map(other -> other.worker)
            .collect(Collectors.toSet());
    boolean anyone = behind.stream().anyMatch(flow -> flow.workNanos() > FAR_BEHIND_NANOS);
    List<Member> helpers =
        feed.team().live().stream()
            .filter(member -> !occupied.contains(member.id()) && (anyone || member.busy() < IDLE))
            .collect(Collectors.toCollection(ArrayList::new));
    // Other leaders are choosing too, and must not all choose the same.
    Collections.shuffle(helpers, term.node().host().random());
    helpers.sort(Comparator.comparingInt(member -> (int) (3 * member.busy())));
    return helpers;
  }
}
