package dev.braid.client;

import dev.braid.client.core.Call;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An admin's splits and merges. If a leader seals a lane and loses the lead before it answers, the
 * next one refuses to seal it again. A lane is sealed only once, so its children tell the outcome.
 */
final class SealsByHand {
  private static final Duration POLL = Duration.ofMillis(50);

  private final Function<Operation, Result> calls;
  private final Supplier<ClusterView> directory;
  private final Duration timeout;

  SealsByHand(
      Function<Operation, Result> calls, Supplier<ClusterView> directory, Duration timeout) {
    this.calls = calls;
    this.directory = directory;
    this.timeout = timeout;
  }

  void split(long lane, int ways) {
    Result result = calls.apply(new Operation.SplitLane(lane, ways));
    if (!(result instanceof Result.Done)) {
      findOut(result, List.of(lane), children -> children.size() == ways);
    }
  }

  void merge(List<Long> lanes) {
    if (lanes.size() < 2 || lanes.size() > Limits.MERGE_LANES || !areAdjacent(lanes)) {
      throw invalid(
          "a merge needs 2 to "
              + Limits.MERGE_LANES
              + " adjacent open lanes of one starting lane, in range order");
    }
    int log = Ids.logOf(lanes.get(0));
    List<Long> parents = new ArrayList<>();
    lanes.forEach(lane -> parents.add(Ids.logOf(lane) == log ? lane : move(lane, log)));
    Result result =
        calls.apply(new Operation.MergeLanes(lanes.get(0), parents.subList(1, parents.size())));
    if (!(result instanceof Result.Done)) {
      findOut(result, parents, children -> children.size() == 1);
    }
  }

  private long move(long lane, int log) {
    Result result = calls.apply(new Operation.MoveLane(lane, log));
    return result instanceof Result.Moved moved
        ? moved.child()
        : findOut(result, List.of(lane), it -> it.size() == 1 && it.get(0).log() == log).id();
  }

  /** Checked first, so that a merge that cannot be done moves nothing. */
  private boolean areAdjacent(List<Long> lanes) {
    ClusterView view = directory.get();
    return view.lanes().stream()
        .filter(lane -> lane.id() == lanes.get(0))
        .anyMatch(
            first -> {
              List<Long> family =
                  view.openLanes(first.topic()).stream()
                      .filter(lane -> lane.origin().root().equals(first.origin().root()))
                      .map(LaneInfo::id)
                      .toList();
              return Collections.indexOfSubList(family, lanes) >= 0;
            });
  }

  /** Returns the first child, if the seal that was refused had been made. Otherwise it throws. */
  private LaneInfo findOut(Result refusal, List<Long> parents, Predicate<List<LaneInfo>> isAsked) {
    Problem problem = Result.problemOf(refusal);
    List<LaneInfo> children =
        problem.code() == Problem.Code.INVALID && problem.message().endsWith(Call.IN_DOUBT)
            ? awaitChildrenOf(parents)
            : List.of();
    if (children.isEmpty()) {
      throw new BraidException(problem);
    } else if (!children.get(0).parents().equals(parents) || !isAsked.test(children)) {
      throw invalid("another split, move or merge came first among lanes " + parents);
    }
    return children.get(0);
  }

  /** The directory hears of a seal after its log. Empty if it has not in time, or cannot say. */
  private List<LaneInfo> awaitChildrenOf(List<Long> parents) {
    long began = System.nanoTime();
    try {
      do {
        List<LaneInfo> children =
            directory.get().lanes().stream()
                .filter(it -> !Collections.disjoint(it.parents(), parents))
                .toList();
        if (!children.isEmpty()) {
          return children;
        }
        LockSupport.parkNanos(POLL.toNanos());
      } while (System.nanoTime() - began < Waits.nanos(timeout));
      return List.of();
    } catch (BraidException noDirectory) {
      return List.of();
    }
  }

  private static BraidException invalid(String message) {
    return new BraidException(new Problem(Problem.Code.INVALID, message));
  }
}
