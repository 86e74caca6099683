package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.group.Feeds;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Watches a log's open lanes, and seals those that should split, move or merge: by itself, or when
 * asked.
 */
public final class Weaver {
  private static final long MERGE_CHECK_NANOS = 250 * Clock.MILLISECOND;

  /**
   * The unread work that a flooded lane admits. Its lane-mates' children will wait for all of it.
   */
  private static final long ADMITTED_NANOS = 5 * Clock.MILLISECOND;

  private final Term term;
  private final Meters meters;
  private final Feeds feeds;
  private final Splits splits;
  private final Merges merges;
  private final Sealer sealer;
  private final Runnable onSealed;
  private List<Lane> open = List.of();
  private long shape = -1;
  private long mergeCheckAt;

  public Weaver(
      Term term,
      Meters meters,
      Feeds feeds,
      Supplier<List<PeerMessage.Load>> quietestLogs,
      Runnable onSealed) {
    this.term = term;
    this.meters = meters;
    this.feeds = feeds;
    this.splits = new Splits(term, meters, feeds, quietestLogs, this::messagesPerSecond);
    this.merges = new Merges(term, meters, feeds);
    this.sealer = new Sealer(term, feeds, meters::messagesPerSecond, this::messagesPerSecond);
    this.onSealed = onSealed;
  }

  public Sealer sealer() {
    return sealer;
  }

  private List<Lane> open() {
    if (shape != term.lanes().shape()) {
      shape = term.lanes().shape();
      open = term.lanes().all().stream().filter(lane -> !lane.isSealed()).toList();
      meters.retain(open);
    }
    return open;
  }

  public double messagesPerSecond() {
    return open().stream().mapToDouble(meters::messagesPerSecond).sum();
  }

  /** At each step of the meters, while anything is being offered. */
  public void watch() {
    for (Lane lane : open()) {
      if (!sealer.isSealing(lane)) {
        splits.ifHot(lane).ifPresent(plan -> begin(plan, child -> {}));
      }
    }
  }

  public void tick() {
    sealer.tick();
    if (term.nanos() >= mergeCheckAt) {
      mergeCheckAt = term.nanos() + MERGE_CHECK_NANOS;
      merges.due(open()).stream()
          .filter(plan -> plan.parents().stream().noneMatch(sealer::isSealing))
          .forEach(plan -> begin(plan, child -> {}));
    }
  }

  /**
   * Whether the lane's heaviest key should wait for the split that is coming, so that no backlog
   * forms.
   */
  public boolean isHoldingBack(Lane lane, Meter meter, long queuedMessages) {
    boolean coming = sealer.isSealing(lane) || meter.isFlooded();
    return coming && feeds.unreadNanos(lane, queuedMessages) > ADMITTED_NANOS;
  }

  public void rehome(long id, int log) {
    term.lanes()
        .find(id)
        .filter(
            lane ->
                !lane.isSealed()
                    && !sealer.isSealing(lane)
                    && log != term.log()
                    && feeds.areCaughtUp(lane))
        .ifPresent(lane -> begin(merges.move(lane, log, "to even out the logs"), child -> {}));
  }

  public void perform(Operation.OnLane operation, Consumer<Result> done) {
    List<Long> ids = new ArrayList<>(List.of(operation.lane()));
    if (operation instanceof Operation.MergeLanes merge) {
      ids.addAll(merge.others());
    }
    List<Lane> lanes = ids.stream().map(term.lanes()::get).toList();
    if (lanes.stream().anyMatch(lane -> lane == null || lane.isSealed())) {
      boolean soon =
          ids.stream().anyMatch(id -> Ids.logOf(id) == term.log() && term.lanes().mayCome(id));
      done.accept(
          Result.Failed.of(
              soon ? Problem.Code.UNAVAILABLE : Problem.Code.INVALID,
              "not an open lane of log " + term.log() + " among " + ids));
    } else if (lanes.stream().anyMatch(sealer::isSealing)) {
      done.accept(
          Result.Failed.of(Problem.Code.UNAVAILABLE, "a seal is already under way among " + ids));
    } else {
      planFor(operation, lanes)
          .ifPresentOrElse(
              plan ->
                  begin(
                      plan,
                      child ->
                          done.accept(
                              child == 0
                                  ? Result.Failed.of(
                                      Problem.Code.UNAVAILABLE, "the other log is down or too busy")
                                  : operation instanceof Operation.MoveLane
                                      ? new Result.Moved(child)
                                      : new Result.Done())),
              () ->
                  done.accept(
                      Result.Failed.of(
                          Problem.Code.INVALID,
                          "a split is 2 to "
                              + Splits.MAX_WAYS
                              + " ways, of more than one position; a move is to another log; a"
                              + " merge is of adjacent lanes from one starting lane")));
    }
  }

  private Optional<Plan> planFor(Operation.OnLane operation, List<Lane> lanes) {
    String reason = "asked for by an operator";
    return switch (operation) {
      case Operation.SplitLane split when split.ways() >= 2 && split.ways() <= Splits.MAX_WAYS ->
          splits.byHand(lanes.getFirst(), split.ways(), reason);
      case Operation.MoveLane move
          when move.log() != term.log()
              && move.log() != Ids.CONTROLLER_LOG
              && term.directory().log(move.log()).isPresent() ->
          Optional.of(merges.move(lanes.getFirst(), move.log(), reason));
      case Operation.MergeLanes _
          when lanes.size() > 1
              && IntStream.range(1, lanes.size())
                  .allMatch(i -> Merges.adjoins(lanes.get(i - 1), lanes.get(i))) ->
          Optional.of(merges.merge(lanes, reason));
      default -> Optional.empty();
    };
  }

  private void begin(Plan plan, LongConsumer done) {
    sealer.begin(
        plan,
        child -> {
          onSealed.run();
          done.accept(child);
        });
  }

  public NodeReport.OfLane report(Lane lane) {
    Meter meter = lane.isSealed() ? new Meter(0) : meters.of(lane);
    double heat = Heat.of(meter, feeds.readersOf(lane, false).costNanos(), term.tuning()).lately();
    return new NodeReport.OfLane(
        lane.id(),
        lane.info().topic(),
        lane.isSealed(),
        lane.index().start(),
        lane.end(),
        meter.messagesPerSecond(),
        meter.bytesPerSecond(),
        heat,
        meter.hotKeys(),
        feeds.report(lane));
  }
}
