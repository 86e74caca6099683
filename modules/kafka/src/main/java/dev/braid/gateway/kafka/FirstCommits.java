package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.protocol.model.GroupClaim;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A group whose members never committed holds no retention. Before one connection first commits to
 * it as no member, this makes it hold all its partitions, as its coordinator would for a member.
 */
final class FirstCommits {
  private static final Result DONE = new Result.Written();
  private static final Result AGAIN =
      Result.Failed.of(Problem.Code.UNAVAILABLE, "a log has not answered, or has changed");

  private final LeaderCalls leaders;
  private final long id;

  /** By group. A group that holds retention never stops. */
  private final Map<Integer, CompletableFuture<Result>> outcomes = new HashMap<>();

  FirstCommits(LeaderCalls leaders, long id) {
    this.leaders = leaders;
    this.id = id;
  }

  /**
   * Written; Fenced, if it has members; or a failure. A group that never had members needs only
   * this log.
   */
  CompletableFuture<Result> retain(Partition in) {
    int group = in.copy.group().orElseThrow().id();
    if (outcomes.size() > KafkaSession.MAX_TOPICS) {
      outcomes.clear();
    }
    var known = outcomes.get(group);
    if (known == null || !known.getNow(DONE).equals(DONE)) {
      known =
          leaders
              .askLeader(
                  new Operation.FetchHolders(in.lane(), in.topicId(), group, List.of(in.lane())))
              .thenCompose(
                  it ->
                      it instanceof Result.Holders(var holders) && holders.getFirst().isPresent()
                          ? inEveryLog(in.copy, group)
                          : completedFuture(outcomeOf(it)));
      outcomes.put(group, known);
    }
    return known;
  }

  private CompletableFuture<Result> inEveryLog(Result.Copy copy, int group) {
    return copy.lanes().stream().collect(Collectors.groupingBy(Ids::logOf)).values().stream()
        .map(lanes -> inLog(copy.topic().id(), group, lanes))
        .reduce(
            completedFuture(DONE),
            (all, next) -> all.thenCombine(next, (one, other) -> one.equals(DONE) ? other : one));
  }

  private CompletableFuture<Result> inLog(int topic, int group, List<Long> lanes) {
    return leaders
        .askLeader(new Operation.FetchHolders(lanes.getFirst(), topic, group, lanes))
        .thenCompose(
            result -> {
              if (!(result instanceof Result.Holders(var found))) {
                return completedFuture(outcomeOf(result));
              }
              List<PartitionHolder> holders = found.stream().flatMap(Optional::stream).toList();
              if (holders.stream().anyMatch(it -> it.member().isPresent())) {
                return completedFuture(new Result.Fenced());
              } else if (holders.stream().allMatch(PartitionHolder::retains)) {
                return completedFuture(DONE);
              }
              long read = holders.stream().mapToLong(it -> it.claim().serial()).max().orElseThrow();
              var free = new PartitionHolder(new GroupClaim(id, read + 1), true, Optional.empty());
              var all = Collections.nCopies(lanes.size(), free);
              return leaders
                  .askLeader(
                      new Operation.ClaimPartitions(
                          lanes.getFirst(), topic, group, lanes, all, read))
                  .thenApply(it -> it.equals(DONE) ? DONE : AGAIN);
            });
  }

  /** Workers hold retention themselves. */
  private static Result outcomeOf(Result result) {
    return result instanceof Result.Holders
            || (result instanceof Result.Failed(Problem it) && it.code() == Problem.Code.INVALID)
        ? DONE
        : AGAIN;
  }
}
