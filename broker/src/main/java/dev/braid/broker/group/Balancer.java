package dev.braid.broker.group;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Cuts;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides who reads what, for one log: it finds workers for slices that have none, cuts a slice
 * that is behind among workers that can help, rejoins slices that have caught up, and evens out the
 * load. Each leader decides alone from what workers say of themselves, and moves as little as it
 * can.
 */
final class Balancer {
  private static final long BEHIND_NANOS = 300 * Clock.MILLISECOND;

  /** So far behind that even busy workers should share it. */
  private static final long FAR_BEHIND_NANOS = 3 * Clock.SECOND;

  private static final long PIECE_NANOS = 100 * Clock.MILLISECOND;
  private static final long CAUGHT_UP_NANOS = 5 * Clock.MILLISECOND;
  private static final long SETTLE_NANOS = 500 * Clock.MILLISECOND;
  private static final int MAX_SLICES = 256;
  private static final double IDLE = 0.5;
  private static final double STRAINED = 0.65;
  private static final double WORTH_MOVING = 0.15;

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
      }
    }
    if (feed.isReleased()) {
      cut(feed);
    }
    if (mayRejoin(feed)) {
      feed.rejoin();
    }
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
        && !feed.lane.isSealed()
        && term.nanos() - feed.reslicedAt > SETTLE_NANOS
        && loadOf(feed) < IDLE
        && flows.stream().allMatch(flow -> flow.worker != 0 && flow.workNanos() < CAUGHT_UP_NANOS);
  }

  /** What the lane's arrivals alone would make of one worker's time. */
  private double loadOf(Feed feed) {
    return messagesPerSecond.applyAsDouble(feed.lane) * feed.team().costNanos() / Clock.SECOND;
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
    List<Flow> behind =
        feed.flows().stream()
            .filter(flow -> flow.isActive() && workOf(flow) > BEHIND_NANOS)
            .filter(flow -> term.nanos() >= flow.cutAgainAt)
            .toList();
    if (behind.isEmpty() || feed.flows().size() >= MAX_SLICES || helpers(feed, behind).isEmpty()) {
      return;
    }
    behind.forEach(flow -> flow.cutAgainAt = Long.MAX_VALUE);
    feed.reader()
        .sample(
            feed.lane,
            behind.stream().mapToLong(Flow::consumed).min().orElseThrow(),
            sample -> {
              long again = sample.length > 0 ? 0 : term.nanos() + SETTLE_NANOS;
              behind.forEach(flow -> flow.cutAgainAt = again);
              if (!term.isOver() && sample.length > 0) {
                cut(feed, behind.stream().filter(Flow::isActive).toList(), sample);
              }
            });
  }

  /** The helpers are shared out evenly, so that the pieces keep one pace and can share reads. */
  private void cut(Feed feed, List<Flow> behind, long[] sample) {
    for (Flow flow : behind) {
      flow.share =
          (double) Arrays.stream(sample).filter(flow.range::contains).count() / sample.length;
    }
    List<Member> helpers = helpers(feed, behind);
    helpers = helpers.subList(0, Math.clamp(MAX_SLICES - feed.flows().size(), 0, helpers.size()));
    long work = behind.stream().mapToLong(Balancer::workOf).sum();
    for (Flow flow :
        behind.stream().sorted(Comparator.comparingLong(Balancer::workOf).reversed()).toList()) {
      if (helpers.isEmpty()) {
        return; // The rest are first in line for the next to come.
      }
      flow.cutAgainAt = term.nanos() + SETTLE_NANOS;
      int due =
          (int) Math.max(1, Math.round((double) workOf(flow) / Math.max(1, work) * helpers.size()));
      work -= workOf(flow);
      int taken = cut(feed, flow, sample, helpers.subList(0, Math.min(due, helpers.size())));
      helpers = helpers.subList(taken, helpers.size());
    }
  }

  /** Returns how many of the helpers it took. */
  private int cut(Feed feed, Flow flow, long[] sample, List<Member> helpers) {
    int ways = (int) Math.min(helpers.size() + 1, workOf(flow) / PIECE_NANOS);
    // A group that has opted out of strict order frees each child as soon as its range is done.
    List<Long> children =
        feed.group.settings().strict()
            ? List.of()
            : feed.lane.seal().stream()
                .flatMap(seal -> seal.children().stream())
                .map(child -> child.range().start())
                .toList();
    List<Cuts.Piece> pieces = ways < 2 ? List.of() : Cuts.of(flow.range, sample, ways, children);
    if (pieces.stream().filter(piece -> piece.share() > 0).count() < 2) {
      return 0;
    }
    // The heaviest pieces go one to a worker, its own first; the crumbs go round again.
    List<Long> takers =
        Stream.concat(Stream.of(flow.worker), helpers.stream().map(Member::id))
            .limit(ways)
            .toList();
    List<Cuts.Piece> byWeight =
        pieces.stream().sorted(Comparator.comparingDouble(Cuts.Piece::share).reversed()).toList();
    helpers.stream().limit(ways - 1).forEach(helper -> helper.promise(1, 1, term.nanos()));
    term.mark("group.sliced");
    feed.replace(
        flow,
        pieces.stream()
            .map(piece -> new Cuts.Piece(piece.range(), piece.share() * flow.share))
            .toList(),
        pieces.stream().map(piece -> takers.get(byWeight.indexOf(piece) % takers.size())).toList());
    return ways - 1;
  }

  /** The workers that could take part of these flows, the lightest first. */
  private List<Member> helpers(Feed feed, List<Flow> behind) {
    Set<Long> occupied =
        feed.flows().stream()
            .filter(other -> workOf(other) > PIECE_NANOS)
            .map(other -> other.worker)
            .collect(Collectors.toSet());
    boolean anyone = behind.stream().anyMatch(flow -> flow.workNanos() > FAR_BEHIND_NANOS);
    List<Member> helpers =
        feed.team().live().stream()
            .filter(member -> !occupied.contains(member.id()) && (anyone || member.busy() < IDLE))
            .collect(Collectors.toCollection(ArrayList::new));
    // Other leaders are choosing too, and must not all choose the same.
    Collections.shuffle(helpers, term.node().host().random());
    helpers.sort(Comparator.comparingInt(member -> (int) (5 * member.busy())));
    return helpers;
  }

  /** Whether several workers share its backlog. They look idle while they wait for each other. */
  private static boolean isShared(Feed feed) {
    return feed.flows().size() > 1
        && feed.flows().stream().anyMatch(flow -> flow.workNanos() > BEHIND_NANOS);
  }

  /**
   * Makes one move at most, so a strained worker's slices come before those that are only uneven.
   */
  void moveOne(List<Feed> feeds) {
    List<Feed> order = new ArrayList<>(feeds);
    Collections.shuffle(order, term.node().host().random());
    order.sort(Comparator.comparing(feed -> feed.flows().stream().noneMatch(Balancer::isStrained)));
    var _ = order.stream().anyMatch(this::rebalance);
  }

  private static boolean isStrained(Flow flow) {
    return flow.member() != null && flow.member().busy() > STRAINED;
  }

  /**
   * Moves one of the feed's slices to a worker that is clearly better placed, and says whether it
   * did.
   */
  private boolean rebalance(Feed feed) {
    if (feed.lane.isSealed() || isShared(feed) || term.nanos() - feed.reslicedAt < SETTLE_NANOS) {
      return false;
    }
    Random random = term.node().host().random();
    for (Flow flow : feed.flows()) {
      Member from = flow.member();
      Member to =
          from == null || from.slices() < 2 || !flow.isActive() || flow.hasStraggler()
              ? null
              : feed.team().light(term.directory().logs().size(), random).orElse(null);
      if (to == null) {
        continue;
      }
      double load = loadOf(feed) * flow.share;
      boolean relieves =
          isStrained(flow) && load > 0 && to.busy() + load < from.busy() - WORTH_MOVING;
      // The leaders of its other slices see the same excess, so each sheds only by chance.
      boolean evens =
          random.nextInt(from.slices()) < (from.slices() - to.slices()) / 2
              && to.busy() < Math.min(IDLE, from.busy() - load + WORTH_MOVING / 3);
      if (relieves || evens) {
        from.promise(-load, -1, term.nanos());
        to.promise(load, 1, term.nanos());
        term.mark("group.moved");
        feed.move(flow, to.id());
        return true;
      }
    }
    return false;
  }
}
