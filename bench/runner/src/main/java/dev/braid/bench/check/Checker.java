package dev.braid.bench.check;

import dev.braid.bench.history.History;
import dev.braid.bench.history.Timeline;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Holds a history to the promises, every message and not a sample. It uses none of the broker's
 * code, and holds only a few shards in memory at once.
 */
public final class Checker {
  /**
   * What a message takes in memory while its shard is checked, for each group, with room to spare.
   */
  private static final long BYTES_PER_SIGHTING = 400;

  private Checker() {}

  /** Checks a whole history that lies on this machine. */
  public static Tally check(Timeline timeline, History history) {
    IntFunction<List<byte[]>> parts = shard -> List.of(history.shard(shard));
    CatchUps catchUps = new CatchUps(timeline, List.of(surveyShards(timeline, _ -> true, parts)));
    return conclude(timeline, catchUps, List.of(checkShards(timeline, catchUps, _ -> true, parts)));
  }

  /** The first pass over some shards, which only a run with a paused or late group needs. */
  public static CatchUps.Part surveyShards(
      Timeline timeline, IntPredicate chosen, IntFunction<List<byte[]>> parts) {
    AtomicReference<CatchUps.Part> all = new AtomicReference<>(CatchUps.merge(List.of()));
    if (!Backlog.of(timeline.workload()).isEmpty()) {
      inParallel(
          timeline,
          chosen,
          shard ->
              all.accumulateAndGet(
                  CatchUps.survey(timeline, parts.apply(shard)),
                  (one, other) -> CatchUps.merge(List.of(one, other))));
    }
    return all.get();
  }

  /** Checks some shards, each given as the parts that the run's machines hold of it. */
  public static Tally.Part checkShards(
      Timeline timeline, CatchUps catchUps, IntPredicate chosen, IntFunction<List<byte[]>> parts) {
    Tally tally = new Tally();
    Stopwatch stopwatch = new Stopwatch(timeline, catchUps, tally);
    inParallel(
        timeline,
        chosen,
        shard -> new ShardCheck(timeline, tally, stopwatch).run(parts.apply(shard)));
    return tally.part();
  }

  /** Merges what was found in all the shards, and checks what spans them. */
  public static Tally conclude(Timeline timeline, CatchUps catchUps, List<Tally.Part> parts) {
    Tally tally = new Tally();
    parts.forEach(tally::add);
    Backlog.of(timeline.workload())
        .forEach(backlog -> tally.excused(backlog, catchUps.excusedUntil(backlog)));
    new LineageCheck(timeline, tally).run();
    return tally;
  }

  private static void inParallel(Timeline timeline, IntPredicate chosen, IntConsumer perShard) {
    try (ExecutorService threads = Executors.newFixedThreadPool(parallelism(timeline))) {
      IntStream.range(0, History.SHARDS)
          .filter(chosen)
          .mapToObj(shard -> CompletableFuture.runAsync(() -> perShard.accept(shard), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static int parallelism(Timeline timeline) {
    Runtime runtime = Runtime.getRuntime();
    long shardBytes =
        (1 + timeline.totals().sent() / History.SHARDS)
            * (timeline.rereadGroup() + 1)
            * BYTES_PER_SIGHTING;
    return Math.clamp(
        runtime.maxMemory() / 2 / shardBytes, 1, Math.min(8, runtime.availableProcessors()));
  }
}
