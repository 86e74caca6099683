package dev.braid.bench.check;

import dev.braid.bench.history.History;
import dev.braid.bench.history.Timeline;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
    return conclude(
        timeline,
        List.of(checkShards(timeline, _ -> true, shard -> List.of(history.shard(shard)))));
  }

  /** Checks some shards, each given as the parts that the run's machines hold of it. */
  public static Tally.Part checkShards(
      Timeline timeline, IntPredicate chosen, IntFunction<List<byte[]>> parts) {
    Tally tally = new Tally();
    Stopwatch stopwatch = new Stopwatch(timeline, tally);
    try (ExecutorService threads = Executors.newFixedThreadPool(parallelism(timeline))) {
      IntStream.range(0, History.SHARDS)
          .filter(chosen)
          .mapToObj(
              shard ->
                  CompletableFuture.runAsync(
                      () -> new ShardCheck(timeline, tally, stopwatch).run(parts.apply(shard)),
                      threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return tally.part();
  }

  /** Merges what was found in all the shards, and checks what spans them. */
  public static Tally conclude(Timeline timeline, List<Tally.Part> parts) {
    Tally tally = new Tally();
    parts.forEach(tally::add);
    new LineageCheck(timeline, tally).run();
    return tally;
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
