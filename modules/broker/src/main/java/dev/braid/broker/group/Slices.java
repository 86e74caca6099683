package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.RangeSplitter;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The senders of one subscription, which tile its lane, and the ways in which they are replaced.
 *
 * <p>A slice is moved or split by revoking it, and proposing its successors once it is vacant.
 * Adjacent slices are joined at a barrier: once all have handled everything that they were sent,
 * their leases need not be waited out.
 */
final class Slices {
  /**
   * Beyond this many slices of one position, a failing message holds up the slice that it is in.
   */
  static final int MAX_ISOLATED_FAILURES = 32;

  private final LeaderContext leader;
  private final Subscription subscription;
  private final DeadLetterTopics topics;

  /** The estimated shares of the lane's messages, for successors that are yet to be committed. */
  private final Map<Range, Double> plannedShares = new HashMap<>();

  /** In range order. */
  private List<SliceSender> senders = List.of();

  /** The senders that are to become one at the subscription's barrier. */
  private List<SliceSender> joining = List.of();

  private long changedAt;

  Slices(LeaderContext leader, Subscription subscription, DeadLetterTopics topics) {
    this.leader = leader;
    this.subscription = subscription;
    this.topics = topics;
  }

  List<SliceSender> all() {
    return senders;
  }

  SliceSender at(long position) {
    int low = 0;
    for (int high = senders.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (senders.get(middle).range().end() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return senders.get(low);
  }

  /** How many slices have a single position. */
  long isolatedCount() {
    return senders.stream().filter(sender -> sender.range().width() == 1).count();
  }

  long nanosSinceChange() {
    return leader.nanos() - changedAt;
  }

  /** Makes the senders match the committed cursor. An earlier leader made those it inherits. */
  void sync(boolean inherited, Consumer<SliceSender> onGranted, Consumer<SliceSender> onEnded) {
    List<Slice> committed = subscription.cursor().slices();
    Map<Long, SliceSender> earlier = new LinkedHashMap<>();
    senders.forEach(sender -> earlier.put(sender.grant(), sender));
    List<SliceSender> next = new ArrayList<>(committed.size());
    for (Slice slice : committed) {
      SliceSender sender = earlier.remove(slice.grant());
      if (sender == null) {
        sender = newSender(slice, inherited);
        onGranted.accept(sender);
      }
      next.add(sender);
    }
    if (!next.equals(senders)) {
      check(
          subscription
              .lane()
              .info()
              .range()
              .isTiledBy(committed.stream().map(Slice::range).toList()),
          "slices tile their lane");
      earlier.values().forEach(onEnded);
      senders = List.copyOf(next);
      joining = List.of();
      subscription.lowerBarrier();
      changedAt = leader.nanos();
    }
  }

  private SliceSender newSender(Slice slice, boolean inherited) {
    Cursor cursor = subscription.cursor();
    Double planned = plannedShares.remove(slice.range());
    double share = planned == null ? 1.0 / cursor.slices().size() : planned;
    return cursor
        .parking()
        .replayingIn(slice.range())
        .<SliceSender>map(
            it -> new ReplaySender(leader, subscription, slice, inherited, it, topics))
        .orElseGet(() -> new SliceSender(leader, subscription, slice, share, inherited));
  }

  /** Proposes whatever progress has not been. Children may be waiting for a slice that is done. */
  void commit(SliceSender sender) {
    if (sender.window().hasProgressToPropose()) {
      Command advance =
          new Command.Advance(
              subscription.lane().id(),
              subscription.group().id(),
              sender.grant(),
              sender.window().takeProgress());
      if (sender.isDone()) {
        leader.proposals().proposeNow(advance, _ -> {});
      } else {
        leader.proposals().add(advance);
      }
    }
  }

  /** Begins to replace a slice with these pieces. A worker of 0 is chosen once it is vacant. */
  void split(SliceSender sender, List<RangeSplitter.Piece> pieces, List<Long> workers) {
    if (sender.successors().isEmpty() && !sender.isReplaced()) {
      pieces.forEach(piece -> plannedShares.put(piece.range(), piece.share()));
      subscription.lowerBarrier();
      sender.revoke(
          IntStream.range(0, pieces.size())
              .mapToObj(i -> new Slice(0, pieces.get(i).range(), 0, workers.get(i)))
              .toList());
      proceed(sender);
    }
  }

  void move(SliceSender sender, long worker) {
    var whole = new RangeSplitter.Piece(sender.range(), sender.share().value());
    split(sender, List.of(whole), List.of(worker));
  }

  /** Gives a position a slice of its own, for one worker, and the rest of the range to another. */
  void isolate(SliceSender sender, long position, long worker, long workerOfRest) {
    Range range = sender.range();
    double sharePerPosition = sender.share().value() / range.width();
    long[] bounds =
        LongStream.of(range.start(), position, position + 1, range.end()).distinct().toArray();
    List<RangeSplitter.Piece> pieces =
        IntStream.range(1, bounds.length)
            .mapToObj(i -> new Range(bounds[i - 1], bounds[i]))
            .map(part -> new RangeSplitter.Piece(part, sharePerPosition * part.width()))
            .toList();
    split(
        sender,
        pieces,
        pieces.stream().map(it -> it.range().contains(position) ? worker : workerOfRest).toList());
  }

  /** Takes a slice back from its worker, and then proposes a command that includes its reslice. */
  void regrant(SliceSender sender, Function<Command.Reslice, Command> command, Runnable committed) {
    sender.amend(new SliceSender.Amendment(command, committed));
    move(sender, 0);
  }

  /** Begins to join adjacent slices, and returns the offset of the barrier. */
  long join(List<SliceSender> adjacent) {
    joining = List.copyOf(adjacent);
    changedAt = leader.nanos();
    return subscription.raiseBarrier();
  }

  /**
   * Gives up on the join at this barrier, unless it is over or proposed. Returns whether it did.
   */
  boolean abandonJoin(long barrier) {
    boolean waiting =
        subscription.hasBarrierAt(barrier) && senders.stream().noneMatch(SliceSender::isReplaced);
    if (waiting) {
      subscription.lowerBarrier();
    }
    return waiting;
  }

  /** Proposes the replacement of a sender, if that has become possible. */
  void proceed(SliceSender sender) {
    if (sender.isReplaced()) {
      return;
    } else if (!sender.successors().isEmpty() && sender.isVacant()) {
      reslice(
          List.of(sender),
          sender.successors().stream()
              .map(it -> successor(sender, it.range(), it.worker()))
              .toList());
    } else if (subscription.hasBarrier() && joining.stream().allMatch(this::isAtBarrier)) {
      leader.mark("group.rejoined");
      Range joined = new Range(joining.getFirst().range().start(), joining.getLast().range().end());
      reslice(joining, List.of(successor(joining.getFirst(), joined, 0)));
    }
  }

  private boolean isAtBarrier(SliceSender sender) {
    return sender.isActive() && subscription.hasBarrierAt(sender.window().handled());
  }

  /**
   * A slice that starts where the sender stopped. A worker of 0 is chosen now, if one is needed.
   */
  private Slice successor(SliceSender sender, Range range, long worker) {
    long chosen =
        worker != 0 || sender.isDone() ? worker : subscription.members().assign(0, sender.grant());
    return new Slice(0, range, sender.handledIn(range), chosen);
  }

  private void reslice(List<SliceSender> old, List<Slice> next) {
    old.forEach(SliceSender::replace);
    var reslice =
        new Command.Reslice(
            subscription.lane().id(),
            subscription.group().id(),
            old.stream().map(SliceSender::grant).toList(),
            next);
    SliceSender.Amendment amendment =
        old.getFirst().amendment().orElse(new SliceSender.Amendment(it -> it, () -> {}));
    leader
        .proposals()
        .proposeNow(amendment.command().apply(reslice), _ -> amendment.committed().run());
  }
}
