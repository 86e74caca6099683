package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.RangeSplitter;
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
 * Decides how many workers read each of a log's lanes. It finds workers for slices that have none,
 * splits a slice that is behind or too heavy among workers that can help, and joins slices that one
 * worker can take. Each leader decides alone, from the statuses of workers.
 *
 * <p>A slice's <em>load</em> is the utilisation that its arrivals alone would cause in one worker.
 * Its <em>work</em> is its queueing delay: the time that one worker would take over its backlog.
 */
final class Balancer {
  /** A worker, or a lane, with less load than this has room for as much again. */
  static final double LIGHT = 0.5;

  /** A slice with more load than this is split into pieces of {@link #PIECE_LOAD}. */
  private static final double HEAVY = 0.6;

  private static final double PIECE_LOAD = LIGHT / 2;

  /** A slice with more work than this is split into pieces of {@link #PIECE_NANOS}. */
  private static final long BEHIND_NANOS = 300 * Clock.MILLISECOND;

  private static final long PIECE_NANOS = SliceSender.STALLED_NANOS;

  /** With this much work, a slice is shared even with workers that are busy. */
  private static final long FAR_BEHIND_NANOS = 3 * Clock.SECOND;

  private static final long CAUGHT_UP_NANOS = 5 * Clock.MILLISECOND;

  /** The pause after a lane's slices have changed, or a split has failed. */
  private static final long SETTLE_NANOS = 500 * Clock.MILLISECOND;

  private static final int MAX_SLICES = 256;

  private final LeaderContext leader;
  private final ToDoubleFunction<Lane> messagesPerSecond;

  Balancer(LeaderContext leader, ToDoubleFunction<Lane> messagesPerSecond) {
    this.leader = leader;
    this.messagesPerSecond = messagesPerSecond;
  }

  /**
   * The order in which to {@link #reconcile} them, since the first have the pick of the helpers.
   */
  List<LaneDelivery> furthestBehindFirst(List<LaneDelivery> deliveries) {
    record Ranked(LaneDelivery delivery, long work) {}
    List<Ranked> ranked = new ArrayList<>(deliveries.size());
    for (LaneDelivery delivery : deliveries) {
      long work = 0;
      for (SliceSender sender : delivery.senders()) {
        work = Math.max(work, sender.workNanos());
      }
      ranked.add(new Ranked(delivery, work));
    }
    ranked.sort((one, other) -> Long.compare(other.work, one.work));
    return ranked.stream().map(Ranked::delivery).toList();
  }

  void reconcile(LaneDelivery delivery) {
    for (SliceSender sender : delivery.senders()) {
      if (!sender.isActive()) {
        sender.sendRevoke();
        delivery.slices().proceed(sender);
      } else if (needsWorker(sender)) {
        delivery.slices().move(sender, 0);
      }
    }
    if (delivery.subscription().isReleased()) {
      splitHeavySlices(delivery);
    }
    if (mayJoinAll(delivery)) {
      delivery.join(delivery.senders());
    } else if (delivery.senders().size() > 1 && hasSettled(delivery)) {
      joinAroundAnIsolatedSlice(delivery);
    }
  }

  /**
   * A lane that was born in another log's seal may name workers that do not report to this node.
   * They are replaced at once, while the lane still waits for its parents.
   */
  void replaceUnknownWorkers(LaneDelivery delivery) {
    for (SliceSender sender : delivery.senders()) {
      if (sender.isActive()
          && sender.worker() != 0
          && sender.member() == null
          && sender.isVacant()
          && !sender.isDone()) {
        delivery.slices().move(sender, delivery.members().assign(PIECE_LOAD, sender.grant()));
      }
    }
  }

  private static boolean needsWorker(SliceSender sender) {
    return sender.worker() == 0
        ? !sender.isDone() && sender.subscription().members().isLive()
        : sender.isAbandoned();
  }

  // Load.

  /** The messages a second that the slice is getting. */
  double rateOf(SliceSender sender) {
    return messagesPerSecond.applyAsDouble(sender.subscription().lane()) * sender.share().value();
  }

  double loadOf(SliceSender sender) {
    return loadOf(sender.subscription()) * sender.share().value();
  }

  private double loadOf(Subscription subscription) {
    return messagesPerSecond.applyAsDouble(subscription.lane())
        * subscription.members().costNanos()
        / Clock.SECOND;
  }

  /** The slice's work at the speed of its own worker, if that is slower than the typical one. */
  private static long workOf(SliceSender sender) {
    Member member = sender.member();
    long typical = sender.subscription().members().costNanos();
    return member == null || typical == 0 || member.costNanos() <= typical
        ? sender.workNanos()
        : (long) ((double) sender.workNanos() * member.costNanos() / typical);
  }

  private static int piecesFor(double load) {
    return load > HEAVY ? (int) Math.ceil(load / PIECE_LOAD) : 1;
  }

  /** How many slices this one would best be. */
  private int piecesFor(SliceSender sender) {
    long work = workOf(sender);
    long forWork = work > BEHIND_NANOS ? Math.min(MAX_SLICES, work / PIECE_NANOS) : 1;
    return Math.max((int) forWork, piecesFor(loadOf(sender)));
  }

  // New lanes.

  /** The first slices of a new lane, for the workers with the least to do. */
  List<Command.Reader> allot(LaneDelivery parent, Range range, double messagesPerSecond) {
    GroupMembers members = parent.members();
    double load = messagesPerSecond * members.costNanos() / Clock.SECOND;
    int most =
        leader.tuning().slicing() && range.isWithinOneKey()
            ? Math.clamp(members.spareWorkers(), 1, MAX_SLICES)
            : 1;
    return RangeSplitter.evenly(range, Math.min(piecesFor(load), most)).stream()
        .map(
            piece ->
                new Command.Reader(
                    parent.group(),
                    piece.range(),
                    members.assign(load * piece.share(), piece.range().start() + leader.log())))
        .toList();
  }

  /**
   * The first slices of a lane that takes over from these senders, with the same workers. Each is
   * stretched over any gap, where a parent is in another log.
   */
  List<Command.Reader> inherit(List<SliceSender> senders, Range range) {
    int group = senders.getFirst().subscription().group().id();
    if (senders.stream().mapToDouble(this::loadOf).sum() < LIGHT || senders.size() > MAX_SLICES) {
      return List.of(new Command.Reader(group, range, senders.getFirst().worker()));
    }
    List<Command.Reader> readers = new ArrayList<>();
    for (int i = 0; i < senders.size(); i++) {
      long start = i == 0 ? range.start() : senders.get(i).range().start();
      long end = i == senders.size() - 1 ? range.end() : senders.get(i + 1).range().start();
      readers.add(new Command.Reader(group, new Range(start, end), senders.get(i).worker()));
    }
    return readers;
  }

  // Joining.

  private boolean hasSettled(LaneDelivery delivery) {
    return !delivery.lane().isSealed() && delivery.slices().nanosSinceChange() > SETTLE_NANOS;
  }

  private boolean mayJoinAll(LaneDelivery delivery) {
    List<SliceSender> senders = delivery.senders();
    boolean wanted =
        delivery.lane().isSealed()
            ? senders.stream().allMatch(SliceSender::isDone)
                && (senders.size() > 1 || senders.getFirst().worker() != 0)
            : senders.size() > 1
                && hasSettled(delivery)
                && loadOf(delivery.subscription()) < LIGHT
                && senders.stream().allMatch(Balancer::isCaughtUp);
    return wanted
        && senders.stream().allMatch(sender -> sender.isActive() && !sender.hasStraggler())
        && !delivery.isStuck();
  }

  /**
   * A slice that was isolated for a failure or a replay counts towards a limit. So once that is
   * over it joins its neighbours, even in a lane that is too busy, or too stuck, to be one slice.
   */
  private void joinAroundAnIsolatedSlice(LaneDelivery delivery) {
    if (delivery.slices().isolatedCount() == 0) {
      return;
    }
    List<SliceSender> run = new ArrayList<>();
    double load = 0;
    for (SliceSender sender : delivery.senders()) {
      boolean joinable = isJoinable(sender);
      if (!joinable || load + loadOf(sender) > HEAVY) {
        if (isWorthJoining(run)) {
          break;
        }
        run.clear();
        load = 0;
      }
      if (joinable) {
        run.add(sender);
        load += loadOf(sender);
      }
    }
    if (isWorthJoining(run)) {
      delivery.join(run);
    }
  }

  private boolean isWorthJoining(List<SliceSender> run) {
    return run.size() > 1
        && run.stream().anyMatch(it -> it.range().width() == 1 && loadOf(it) < PIECE_LOAD / 2);
  }

  private static boolean isJoinable(SliceSender sender) {
    return sender.isActive()
        && isCaughtUp(sender)
        && !sender.hasStraggler()
        && !sender.isReplay()
        && sender.subscription().failures().attemptsAt(sender.head()) == 0;
  }

  private static boolean isCaughtUp(SliceSender sender) {
    return sender.worker() != 0 && sender.workNanos() < CAUGHT_UP_NANOS;
  }

  // Splitting.

  private void splitHeavySlices(LaneDelivery delivery) {
    List<SliceSender> heavy =
        delivery.senders().stream()
            .filter(it -> maySplit(delivery, it) && piecesFor(it) > 1)
            .toList();
    if (!heavy.isEmpty() && !helpers(delivery, heavy).isEmpty()) {
      samplePositions(
          heavy,
          sample -> split(delivery, heavy.stream().filter(SliceSender::isActive).toList(), sample));
    }
  }

  /** Begins to give half of a slice to another worker, and returns whether it did. */
  boolean halve(LaneDelivery delivery, SliceSender sender, Member helper) {
    if (!maySplit(delivery, sender)) {
      return false;
    }
    sender.member().expect(-loadOf(sender) / 2, 0, leader.nanos());
    samplePositions(
        List.of(sender),
        sample -> {
          if (sender.isActive()) {
            split(delivery, sender, sample, List.of(helper));
          }
        });
    return true;
  }

  private boolean maySplit(LaneDelivery delivery, SliceSender sender) {
    return leader.tuning().slicing() && sender.maySplit() && delivery.senders().size() < MAX_SLICES;
  }

  /** Reads the positions of what these slices have yet to consume, or of the latest messages. */
  private void samplePositions(List<SliceSender> senders, Consumer<long[]> then) {
    Subscription subscription = senders.getFirst().subscription();
    senders.forEach(sender -> sender.splitNoSoonerThan(Long.MAX_VALUE));
    subscription
        .reader()
        .sample(
            subscription.lane(),
            senders.stream().mapToLong(sender -> sender.window().consumed()).min().orElseThrow(),
            sample -> {
              long again = sample.length > 0 ? 0 : leader.nanos() + SETTLE_NANOS;
              senders.forEach(sender -> sender.splitNoSoonerThan(again));
              if (!leader.isOver() && sample.length > 0) {
                then.accept(sample);
              }
            });
  }

  /** Shares the helpers out evenly, so that the pieces keep one pace and can share reads. */
  private void split(LaneDelivery delivery, List<SliceSender> heavy, long[] sample) {
    for (SliceSender sender : heavy) {
      if (sender.needsDisk()) {
        long found = Arrays.stream(sample).filter(sender.range()::contains).count();
        sender.share().reset((double) found / sample.length);
      }
    }
    List<Member> helpers = helpers(delivery, heavy);
    int room = MAX_SLICES - delivery.senders().size();
    helpers = helpers.subList(0, Math.clamp(room, 0, helpers.size()));
    long wanted = heavy.stream().mapToLong(this::piecesFor).sum();
    Comparator<SliceSender> byPieces = Comparator.comparingInt(this::piecesFor);
    for (SliceSender sender : heavy.stream().sorted(byPieces.reversed()).toList()) {
      if (helpers.isEmpty()) {
        return; // The other slices are first in line for the next helpers.
      }
      int pieces = piecesFor(sender);
      long fair = Math.round((double) pieces / Math.max(1, wanted) * helpers.size());
      int taken = Math.min(Math.clamp(fair, 1, helpers.size()), pieces - 1);
      wanted -= pieces;
      if (split(delivery, sender, sample, helpers.subList(0, taken))) {
        helpers = helpers.subList(taken, helpers.size());
      }
    }
  }

  /** Shares a slice between its worker and all these others. False if it cannot be divided. */
  private boolean split(
      LaneDelivery delivery, SliceSender sender, long[] sample, List<Member> helpers) {
    int ways = helpers.size() + 1;
    sender.splitNoSoonerThan(leader.nanos() + SETTLE_NANOS);
    List<RangeSplitter.Piece> sampled =
        ways < 2 ? List.of() : RangeSplitter.of(sender.range(), sample, ways, gatesIn(delivery));
    if (sampled.stream().filter(piece -> piece.share() > 0).count() < 2) {
      return false;
    }
    List<RangeSplitter.Piece> pieces =
        sender.needsDisk() ? sampled : RangeSplitter.levelled(sampled);
    // The pieces are dealt out round robin, the heaviest first, beginning with the present worker.
    List<Long> workers =
        Stream.concat(Stream.of(sender.worker()), helpers.stream().map(Member::id)).toList();
    List<RangeSplitter.Piece> byWeight =
        pieces.stream()
            .sorted(Comparator.comparingDouble(RangeSplitter.Piece::share).reversed())
            .toList();
    double load = workOf(sender) > BEHIND_NANOS ? 1 : loadOf(sender) / ways;
    helpers.forEach(helper -> helper.expect(load, 1, leader.nanos()));
    leader.mark("group.sliced");
    delivery
        .slices()
        .split(
            sender,
            pieces.stream()
                .map(it -> new RangeSplitter.Piece(it.range(), it.share() * sender.share().value()))
                .toList(),
            pieces.stream().map(it -> workers.get(byWeight.indexOf(it) % workers.size())).toList());
    return true;
  }

  /**
   * A group that is not strict starts each child once its range is done, so slices end there too.
   */
  private static List<Long> gatesIn(LaneDelivery delivery) {
    return delivery.subscription().group().settings().strict()
        ? List.of()
        : delivery.lane().seal().stream()
            .flatMap(seal -> seal.children().stream())
            .map(child -> child.range().start())
            .toList();
  }

  /** The workers that could take part of these slices, the least busy first. */
  private List<Member> helpers(LaneDelivery delivery, List<SliceSender> heavy) {
    Set<Long> occupied =
        delivery.senders().stream()
            .filter(other -> workOf(other) > PIECE_NANOS || heavy.contains(other))
            .map(SliceSender::worker)
            .collect(Collectors.toSet());
    boolean anyone = heavy.stream().anyMatch(sender -> sender.workNanos() > FAR_BEHIND_NANOS);
    List<Member> helpers =
        delivery.members().live().stream()
            .filter(member -> !occupied.contains(member.id()) && (anyone || member.busy() < LIGHT))
            .collect(Collectors.toCollection(ArrayList::new));
    // Other leaders are choosing too, and must not all choose the same: so the order is coarse.
    Collections.shuffle(helpers, leader.node().host().random());
    helpers.sort(Comparator.comparingInt(member -> (int) (3 * member.busy())));
    return helpers;
  }
}
