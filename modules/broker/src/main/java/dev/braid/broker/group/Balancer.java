package dev.braid.broker.group;

import static dev.braid.broker.group.Slices.MAX_SLICES;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Cuts;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  static final long FAR_BEHIND_NANOS = 3 * Clock.SECOND;

  private static final long PIECE_NANOS = 100 * Clock.MILLISECOND;
  private static final long CAUGHT_UP_NANOS = 5 * Clock.MILLISECOND;
  private static final long SETTLE_NANOS = 500 * Clock.MILLISECOND;
  static final double IDLE = 0.5;

  /** A slice with more load than this is cut into pieces of {@link #PIECE_LOAD}. */
  private static final double HEAVY = 0.6;

  private static final double PIECE_LOAD = 0.25;

  private final LeaderContext context;
  private final ToDoubleFunction<Lane> messagesPerSecond;

  Balancer(LeaderContext context, ToDoubleFunction<Lane> messagesPerSecond) {
    this.context = context;
    this.messagesPerSecond = messagesPerSecond;
  }

  void tend(LaneDelivery delivery) {
    for (SliceSender sender : delivery.senders()) {
      if (!sender.isActive()) {
        sender.revoke();
        delivery.proceed(sender);
      } else if (shouldChangeWorker(delivery, sender)) {
        delivery.move(sender, 0);
      } else {
        delivery.failures.isolateIfHeldBack(sender);
      }
    }
    if (delivery.isReleased()) {
      cut(delivery);
    }
    if (delivery.hasInheritedInPart()) {
      rejoinAfterReplays(delivery);
    } else if (mayRejoin(delivery)) {
      delivery.rejoin(delivery.senders());
    } else if (delivery.senders().size() > 1 && hasSettled(delivery)) {
      rejoinAroundAnIsolatedSlice(delivery, sender -> isJoinable(delivery, sender));
    } else if (delivery.senders().size() > 1 && delivery.lane.isSealed()) {
      rejoinAroundAnIsolatedSlice(
          delivery, it -> it.isActive() && delivery.isDone(it) && !(it instanceof HeldSender));
    }
  }

  /**
   * A lane that has been passed may stay unfinished for long, so its other slices need no leases.
   */
  private static boolean shouldChangeWorker(LaneDelivery delivery, SliceSender sender) {
    return sender.worker == 0
        ? !delivery.isDone(sender) && !(sender instanceof HeldSender) && delivery.members().isLive()
        : sender.isAbandoned() || (delivery.isDone(sender) && delivery.cursor().passed());
  }

  /** A parent's leader chooses among its own workers, which may not report to the child's. */
  void replaceUnknownWorkers(LaneDelivery delivery) {
    for (SliceSender sender : delivery.senders()) {
      if (sender.worker != 0
          && sender.isVacant()
          && sender.member() == null
          && delivery.members().isLive()) {
        delivery.move(sender, 0);
      }
    }
  }

  /** Slices that have been sent nothing can always join, which makes room for more replays. */
  private static void rejoinAfterReplays(LaneDelivery delivery) {
    List<SliceSender> run = new ArrayList<>();
    for (SliceSender sender : delivery.senders()) {
      if (sender.isActive() && !(sender instanceof ReplaySender || sender instanceof HeldSender)) {
        run.add(sender);
      } else if (run.size() > 1) {
        break;
      } else {
        run.clear();
      }
    }
    if (run.size() > 1) {
      delivery.rejoin(run);
    }
  }

  private boolean hasSettled(LaneDelivery delivery) {
    return !delivery.lane.isSealed() && context.nanos() - delivery.reslicedAt > SETTLE_NANOS;
  }

  /**
   * A slice that was isolated for a failure or a replay counts towards a limit. So once that is
   * over it joins its neighbours, even in a lane that is too busy, or too stuck, to be one slice.
   */
  private void rejoinAroundAnIsolatedSlice(LaneDelivery delivery, Predicate<SliceSender> mayJoin) {
    List<SliceSender> run = new ArrayList<>();
    double load = 0;
    for (SliceSender sender : delivery.senders()) {
      boolean joinable = mayJoin.test(sender);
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
      delivery.rejoin(run);
    }
  }

  private boolean isWorthJoining(List<SliceSender> run) {
    return run.size() > 1
        && run.stream()
            .anyMatch(sender -> sender.range.width() == 1 && loadOf(sender) < PIECE_LOAD / 2);
  }

  private static boolean isJoinable(LaneDelivery delivery, SliceSender sender) {
    return sender.isActive()
        && isCaughtUp(delivery, sender)
        && !sender.hasStraggler()
        && !(sender instanceof ReplaySender)
        && delivery.failures.attemptsOf(sender) == 0;
  }

  /** Its work is estimated from recent pages and typical calls, which miss an old, slow backlog. */
  private static boolean isCaughtUp(LaneDelivery delivery, SliceSender sender) {
    return sender.worker != 0
        && sender.workNanos() < CAUGHT_UP_NANOS
        && sender.serial.isBrief()
        && !delivery.lag.isBehind(sender);
  }

  private boolean mayRejoin(LaneDelivery delivery) {
    List<SliceSender> senders = delivery.senders();
    if (senders.stream().anyMatch(sender -> !sender.isActive() || sender.hasStraggler())
        || delivery.isStuck()) {
      return false;
    } else if (senders.stream().allMatch(delivery::isDone)) {
      return senders.size() > 1 || senders.getFirst().worker != 0;
    }
    return senders.size() > 1
        && hasSettled(delivery)
        && loadOf(delivery.groupLane) < IDLE
        && senders.stream().allMatch(sender -> isCaughtUp(delivery, sender));
  }

  /** What the lane's arrivals alone would make of one worker's time. */
  private double loadOf(GroupLane groupLane) {
    return messagesPerSecond.applyAsDouble(groupLane.lane)
        * groupLane.members().costNanos()
        / Clock.SECOND;
  }

  double rateOf(SliceSender sender) {
    return messagesPerSecond.applyAsDouble(sender.groupLane.lane) * sender.share.value();
  }

  double loadOf(SliceSender sender) {
    return loadOf(sender.groupLane) * sender.share.value();
  }

  private static int piecesFor(double load) {
    return load > HEAVY ? (int) Math.ceil(load / PIECE_LOAD) : 1;
  }

  /** How many slices it would best be. */
  private int piecesFor(SliceSender sender) {
    long work = workOf(sender);
    long forWork = work > BEHIND_NANOS ? Math.min(MAX_SLICES, work / PIECE_NANOS) : 1;
    return Math.max((int) forWork, piecesFor(loadOf(sender)));
  }

  /** The first slices of a new lane, for the workers with the least to do. */
  List<Command.Reader> allot(LaneDelivery parent, Range range, double messagesPerSecond) {
    GroupMembers members = parent.members();
    double load = messagesPerSecond * members.costNanos() / Clock.SECOND;
    Traffic traffic = range.isWithinOneKey() ? Traffic.SURGE : Traffic.USUAL;
    int most =
        range.isWithinOneKey() ? Math.clamp(members.spareWorkers(traffic), 1, MAX_SLICES) : 1;
    return Cuts.evenly(range, Math.min(piecesFor(load), most)).stream()
        .map(
            piece ->
                new Command.Reader(
                    parent.group.id(),
                    piece.range(),
                    members.give(
                        traffic, load * piece.share(), piece.range().start() + context.log(), 0)))
        .toList();
  }

  /**
   * The first slices of a lane that takes over from these senders, with the same workers. Each is
   * stretched over any gap, where a parent is in another log.
   */
  List<Command.Reader> inherit(List<SliceSender> senders, Range range) {
    int group = senders.getFirst().groupLane.group.id();
    if (senders.stream().mapToDouble(this::loadOf).sum() < IDLE || senders.size() > MAX_SLICES) {
      return List.of(new Command.Reader(group, range, senders.getFirst().worker));
    }
    List<Command.Reader> readers = new ArrayList<>();
    for (int i = 0; i < senders.size(); i++) {
      long start = i == 0 ? range.start() : senders.get(i).range.start();
      long end = i == senders.size() - 1 ? range.end() : senders.get(i + 1).range.start();
      readers.add(new Command.Reader(group, new Range(start, end), senders.get(i).worker));
    }
    return readers;
  }

  /** How long its own worker will take over a sender, if that is slower than the typical one. */
  private static long workOf(SliceSender sender) {
    Member member = sender.member();
    long typical = sender.groupLane.members().costNanos();
    return member == null || typical == 0 || member.costNanos() <= typical
        ? sender.workNanos()
        : (long) ((double) sender.workNanos() * member.costNanos() / typical);
  }

  private void cut(LaneDelivery delivery) {
    List<SliceSender> heavy =
        delivery.senders().stream()
            .filter(sender -> mayCut(delivery, sender) && piecesFor(sender) > 1)
            .toList();
    if (heavy.stream().anyMatch(sender -> !childStartsIn(delivery, sender).isEmpty())
        || (!heavy.isEmpty() && !helpers(delivery, heavy).isEmpty())) {
      sample(
          delivery,
          heavy,
          sample -> {
            cut(delivery, heavy.stream().filter(SliceSender::isActive).toList(), sample);
            heavy.stream()
                .filter(SliceSender::isActive)
                .forEach(it -> onUncut(delivery, it, sample));
          });
    }
  }

  /** A group that has opted out of strict order frees each child as soon as its range is done. */
  private static List<Long> childStartsIn(LaneDelivery delivery, SliceSender sender) {
    return delivery.group.settings().strict()
        ? List.of()
        : delivery.lane.seal().stream()
            .flatMap(seal -> seal.children().stream())
            .map(child -> child.range().start())
            .filter(start -> start > sender.range.start() && start < sender.range.end())
            .toList();
  }

  /** It has no helper, or cannot be divided among any. */
  private void onUncut(LaneDelivery delivery, SliceSender sender, long[] sample) {
    Traffic traffic = sender.traffic();
    List<Long> children = childStartsIn(delivery, sender);
    if (!children.isEmpty()) {
      List<Cuts.Piece> pieces = Cuts.of(sender.range, sample, 1, children);
      context.mark("group.sliced_for_children");
      delivery.replace(
          sender, ofLane(pieces, sender), Collections.nCopies(pieces.size(), sender.worker));
    } else if (isCrowdedOut(sender) && context.node().host().random().nextBoolean()) {
      // By chance, or two backlogs of one worker would move together for ever.
      helpers(delivery, List.of(sender)).stream()
          .filter(helper -> helper.fullFor(traffic).busy() < PIECE_LOAD)
          .findFirst()
          .ifPresent(
              helper -> {
                sender.member().promise(traffic, 0, -1, context.nanos());
                helper.promise(traffic, 1, 1, context.nanos());
                context.mark("group.backlog_moved");
                delivery.move(sender, helper.id());
              });
    }
  }

  /**
   * Whether it is far behind, and its worker is full with much else. That may be another leader's,
   * so only the slice's own pace shows it.
   */
  private boolean isCrowdedOut(SliceSender sender) {
    Member member = sender.member();
    long age = context.nanos() - sender.createdAt;
    return member != null
        && member.fullFor(sender.traffic()).slices() > 1
        && member.fullFor(sender.traffic()).load() >= 1
        && sender.workNanos() > FAR_BEHIND_NANOS
        && age > SETTLE_NANOS
        && (sender.handled() - sender.firstOffset) * sender.share.value() * member.costNanos()
            < HEAVY * age;
  }

  /** With their shares of the sender's messages turned into shares of the lane's. */
  private static List<Cuts.Piece> ofLane(List<Cuts.Piece> pieces, SliceSender sender) {
    return pieces.stream()
        .map(piece -> new Cuts.Piece(piece.range(), piece.share() * sender.share.value()))
        .toList();
  }

  /** Begins to give half of a slice to another worker, and says whether it did. */
  boolean halve(LaneDelivery delivery, SliceSender sender, Member helper) {
    if (!mayCut(delivery, sender)) {
      return false;
    }
    sender.member().promise(sender.traffic(), -loadOf(sender) / 2, 0, context.nanos());
    sample(
        delivery,
        List.of(sender),
        sample -> {
          if (sender.isActive()) {
            cut(delivery, sender, sample, List.of(helper));
          }
        });
    return true;
  }

  private boolean mayCut(LaneDelivery delivery, SliceSender sender) {
    return sender.isActive()
        && !sender.hasStraggler()
        && context.nanos() >= sender.cutAgainAt
        && delivery.senders().size() < MAX_SLICES;
  }

  /** Reads the positions of what these senders have yet to consume, or of the latest messages. */
  private void sample(LaneDelivery delivery, List<SliceSender> senders, Consumer<long[]> then) {
    senders.forEach(sender -> sender.cutAgainAt = Long.MAX_VALUE);
    delivery.groupLane.reader.sample(
        delivery.lane,
        senders.stream().mapToLong(SliceSender::consumed).min().orElseThrow(),
        sample -> {
          long again = sample.length > 0 ? 0 : context.nanos() + SETTLE_NANOS;
          senders.forEach(sender -> sender.cutAgainAt = again);
          if (!context.isOver() && sample.length > 0) {
            then.accept(sample);
          }
        });
  }

  /** The helpers are shared out evenly, so that the pieces keep one pace and can share reads. */
  private void cut(LaneDelivery delivery, List<SliceSender> behind, long[] sample) {
    for (SliceSender sender : behind) {
      if (sender.needsDisk()) {
        sender.share.reset(
            (double) Arrays.stream(sample).filter(sender.range::contains).count() / sample.length);
      }
    }
    List<Member> helpers = helpers(delivery, behind);
    helpers =
        helpers.subList(0, Math.clamp(MAX_SLICES - delivery.senders().size(), 0, helpers.size()));
    long wanted = behind.stream().mapToLong(this::piecesFor).sum();
    for (SliceSender sender :
        behind.stream()
            .sorted(Comparator.<SliceSender>comparingInt(this::piecesFor).reversed())
            .toList()) {
      if (helpers.isEmpty()) {
        return; // The rest are first in line for the next to come.
      }
      int due =
          (int)
              Math.max(
                  1, Math.round((double) piecesFor(sender) / Math.max(1, wanted) * helpers.size()));
      wanted -= piecesFor(sender);
      int taken = Math.min(Math.min(due, piecesFor(sender) - 1), helpers.size());
      if (cut(delivery, sender, sample, helpers.subList(0, taken))) {
        helpers = helpers.subList(taken, helpers.size());
      }
    }
  }

  /** Shares a slice between its worker and all these others. False if it cannot be divided. */
  private boolean cut(
      LaneDelivery delivery, SliceSender sender, long[] sample, List<Member> helpers) {
    int ways = helpers.size() + 1;
    sender.cutAgainAt = context.nanos() + SETTLE_NANOS;
    List<Long> children = childStartsIn(delivery, sender);
    List<Cuts.Piece> sampled = ways < 2 ? List.of() : Cuts.of(sender.range, sample, ways, children);
    if (sampled.stream().filter(piece -> piece.share() > 0).count() < 2) {
      return false;
    }
    List<Cuts.Piece> pieces = sender.needsDisk() ? sampled : Cuts.levelled(sampled);
    // The heaviest pieces go one to a worker, its own first; the crumbs go round again.
    List<Long> takers =
        Stream.concat(Stream.of(sender.worker), helpers.stream().map(Member::id)).toList();
    List<Cuts.Piece> byWeight =
        pieces.stream().sorted(Comparator.comparingDouble(Cuts.Piece::share).reversed()).toList();
    double load = workOf(sender) > BEHIND_NANOS ? 1 : loadOf(sender) / ways;
    helpers.forEach(helper -> helper.promise(sender.traffic(), load, 1, context.nanos()));
    context.mark("group.sliced");
    delivery.replace(
        sender,
        ofLane(pieces, sender),
        pieces.stream().map(piece -> takers.get(byWeight.indexOf(piece) % takers.size())).toList());
    return true;
  }

  /** The workers that could take part of these senders, the lightest first. */
  private List<Member> helpers(LaneDelivery delivery, List<SliceSender> behind) {
    Set<Long> occupied =
        delivery.senders().stream()
            .filter(other -> workOf(other) > PIECE_NANOS || behind.contains(other))
            .map(other -> other.worker)
            .collect(Collectors.toSet());
    boolean isAnyUsual = behind.stream().anyMatch(sender -> sender.traffic() == Traffic.USUAL);
    Traffic traffic = isAnyUsual ? Traffic.USUAL : Traffic.SURGE;
    double below = helpsBelow(traffic, behind);
    List<Member> helpers =
        delivery.members().live().stream()
            .filter(
                member -> !occupied.contains(member.id()) && member.fullFor(traffic).busy() < below)
            .collect(Collectors.toCollection(ArrayList::new));
    // Other leaders are choosing too, and must not all choose the same.
    Collections.shuffle(helpers, context.node().host().random());
    helpers.sort(Comparator.comparingInt(member -> (int) (3 * member.fullFor(traffic).busy())));
    return helpers;
  }

  /** A surge gets only what is left, so a worker that is full has nothing for it. */
  private static double helpsBelow(Traffic traffic, List<SliceSender> behind) {
    long work = behind.stream().mapToLong(SliceSender::workNanos).max().orElse(0);
    if (traffic == Traffic.SURGE) {
      return work > BEHIND_NANOS ? Rebalancer.FULL : IDLE;
    }
    return work > FAR_BEHIND_NANOS ? Double.POSITIVE_INFINITY : IDLE;
  }
}
