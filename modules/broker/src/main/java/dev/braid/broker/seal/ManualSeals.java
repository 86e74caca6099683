package dev.braid.broker.seal;

import dev.braid.broker.cluster.Tenant;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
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

  private final LeaderContext context;
  private final SplitPolicy splitPolicy;
  private final MergePolicy mergePolicy;
  private final Sealer sealer;
  private final LaneRoom room;

  ManualSeals(
      LeaderContext context,
      SplitPolicy splitPolicy,
      MergePolicy mergePolicy,
      Sealer sealer,
      LaneRoom room) {
    this.context = context;
    this.splitPolicy = splitPolicy;
    this.mergePolicy = mergePolicy;
    this.sealer = sealer;
    this.room = room;
  }

  public void perform(Operation.OnLane operation, Tenant tenant, Consumer<Result> done) {
    List<Long> ids = new ArrayList<>(List.of(operation.lane()));
    if (operation instanceof Operation.MergeLanes merge) {
      ids.addAll(merge.others());
    }
    List<Lane> lanes = ids.stream().map(context.lanes()::get).toList();
    if (lanes.stream().anyMatch(lane -> lane == null || lane.isSealed())) {
      done.accept(notOpen(ids));
    } else if (lanes.stream().anyMatch(lane -> lane.role() == TopicRole.PARTITIONED)) {
      done.accept(
          Result.Failed.of(Problem.Code.INVALID, "a partition never splits, moves or merges"));
    } else if (operation instanceof Operation.MergeLanes
        && lanes.stream().map(Lane::info).anyMatch(new AnnouncedKeys(context)::hold)) {
      done.accept(
          Result.Failed.of(
              Problem.Code.INVALID, "an announced key is among them: release it first"));
    } else if (lanes.stream().anyMatch(sealer::isSealing)) {
      done.accept(
          Result.Failed.of(Problem.Code.UNAVAILABLE, "a seal is already under way among " + ids));
    } else {
      planFor(operation, lanes)
          .ifPresentOrElse(
              plan -> begin(plan, operation, tenant, done),
              () -> done.accept(Result.Failed.of(Problem.Code.INVALID, RULES)));
    }
  }

  private void begin(Plan plan, Operation.OnLane operation, Tenant tenant, Consumer<Result> done) {
    Optional<String> objection = objectionTo(plan, tenant);
    objection.ifPresentOrElse(
        why ->
            done.accept(
                Result.Failed.of(
                    Problem.Code.INVALID,
                    why + ": merge some, delete a topic or group, or add nodes")),
        () -> sealer.begin(plan, true, child -> done.accept(resultOf(operation, child))));
  }

  private Optional<String> objectionTo(Plan plan, Tenant tenant) {
    if (plan.kind() == Seal.Kind.MERGE) {
      return Optional.empty();
    }
    Lane parent = plan.parents().getFirst();
    return plan.kind() == Seal.Kind.MOVE && !room.isLeftIn(plan.candidates().getFirst(), parent)
        ? Optional.of("log " + plan.candidates().getFirst() + " has no room for more lanes")
        : room.objectionToCommand(parent, plan.pieces().size(), tenant);
  }

  private Optional<Plan> planFor(Operation.OnLane operation, List<Lane> lanes) {
    String reason = "asked for by an operator";
    return switch (operation) {
      case Operation.SplitLane split
          when split.ways() >= 2 && split.ways() <= SplitPolicy.MAX_WAYS ->
          splitPolicy.byHand(lanes.getFirst(), split.ways(), reason);
      case Operation.MoveLane move
          when move.log() != context.log()
              && move.log() != Ids.CONTROLLER_LOG
              && context.metadata().log(move.log()).isPresent() ->
          Optional.of(mergePolicy.move(lanes.getFirst(), move.log(), reason));
      case Operation.MergeLanes _
          when lanes.size() > 1
              && lanes.size() <= Limits.MERGE_LANES
              && IntStream.range(1, lanes.size())
                  .allMatch(i -> MergeRows.adjoins(lanes.get(i - 1).info(), lanes.get(i).info())) ->
          Optional.of(mergePolicy.mergeByHand(lanes, reason));
      default -> Optional.empty();
    };
  }

  private Result notOpen(List<Long> ids) {
    boolean soon =
        ids.stream().anyMatch(id -> Ids.logOf(id) == context.log() && context.lanes().mayCome(id));
    return Result.Failed.of(
        soon ? Problem.Code.UNAVAILABLE : Problem.Code.INVALID,
        "not an open lane of log " + context.log() + " among " + ids);
  }

  private static Result resultOf(Operation.OnLane operation, long firstChild) {
    if (firstChild == 0) {
      return Result.Failed.of(Problem.Code.UNAVAILABLE, "the other log is down or too busy");
    }
    return operation instanceof Operation.MoveLane
        ? new Result.Moved(firstChild)
        : new Result.Done();
  }
}
