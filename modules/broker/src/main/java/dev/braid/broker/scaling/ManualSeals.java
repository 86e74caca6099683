package dev.braid.broker.scaling;

import dev.braid.api.ErrorCode;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.seal.SealPlan;
import dev.braid.broker.seal.Sealer;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The splits, moves and merges that an operator asks for. */
public final class ManualSeals {
  private static final String RULES =
      "a split is 2 to "
          + SplitPolicy.MAX_WAYS
          + " ways, of more than one position; a move is to another log; a"
          + " merge is of 2 to "
          + Limits.MERGE_LANES
          + " adjacent lanes from one starting lane";

  private final LeaderContext leader;
  private final SplitPolicy splits;
  private final MergePolicy merges;
  private final Sealer sealer;

  ManualSeals(LeaderContext leader, SplitPolicy splits, MergePolicy merges, Sealer sealer) {
    this.leader = leader;
    this.splits = splits;
    this.merges = merges;
    this.sealer = sealer;
  }

  public void perform(Operation.OnLane operation, Consumer<Result> done) {
    List<Long> ids = new ArrayList<>(List.of(operation.lane()));
    if (operation instanceof Operation.MergeLanes merge) {
      ids.addAll(merge.others());
    }
    List<Lane> lanes = ids.stream().map(leader.lanes()::get).toList();
    if (lanes.stream().anyMatch(lane -> lane == null || lane.isSealed())) {
      done.accept(notOpen(ids));
    } else if (lanes.stream().anyMatch(sealer::isSealing)) {
      done.accept(
          Result.Failed.of(ErrorCode.UNAVAILABLE, "a seal is already under way among " + ids));
    } else {
      planFor(operation, lanes)
          .ifPresentOrElse(
              plan -> sealer.begin(plan, child -> done.accept(resultOf(operation, child))),
              () -> done.accept(Result.Failed.of(ErrorCode.INVALID, RULES)));
    }
  }

  private Optional<SealPlan> planFor(Operation.OnLane operation, List<Lane> lanes) {
    String reason = "asked for by an operator";
    return switch (operation) {
      case Operation.SplitLane split
          when split.ways() >= 2 && split.ways() <= SplitPolicy.MAX_WAYS ->
          splits.byHand(lanes.getFirst(), split.ways(), reason);
      case Operation.MoveLane move
          when move.log() != leader.log()
              && move.log() != Ids.CONTROLLER_LOG
              && leader.metadata().log(move.log()).isPresent() ->
          Optional.of(merges.move(lanes.getFirst(), move.log(), reason));
      case Operation.MergeLanes _
          when lanes.size() > 1
              && lanes.size() <= Limits.MERGE_LANES
              && IntStream.range(1, lanes.size())
                  .allMatch(
                      i -> MergeCandidates.adjoins(lanes.get(i - 1).info(), lanes.get(i).info())) ->
          Optional.of(merges.mergeByHand(lanes, reason));
      default -> Optional.empty();
    };
  }

  private Result notOpen(List<Long> ids) {
    boolean soon =
        ids.stream().anyMatch(id -> Ids.logOf(id) == leader.log() && leader.lanes().mayCome(id));
    return Result.Failed.of(
        soon ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID,
        "not an open lane of log " + leader.log() + " among " + ids);
  }

  private static Result resultOf(Operation.OnLane operation, long firstChild) {
    if (firstChild == 0) {
      return Result.Failed.of(ErrorCode.UNAVAILABLE, "the other log is down or too busy");
    }
    return operation instanceof Operation.MoveLane
        ? new Result.Moved(firstChild)
        : new Result.Done();
  }
}
