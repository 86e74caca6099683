package dev.braid.sim.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** A run of consecutive seeds, each on a thread to itself, and what they found between them. */
public final class Campaign {
  private final List<Outcome> failures = new ArrayList<>();
  private final Map<String, Long> seedsByMark = new TreeMap<>();
  private final Map<Long, Long> traces = new TreeMap<>();
  private long simulatedNanos;

  private Campaign() {}

  public static Campaign run(
      Scenario scenario, long firstSeed, int seeds, int threads, Consumer<Outcome> onFailure) {
    Campaign campaign = new Campaign();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < seeds; i++) {
        long seed = firstSeed + i;
        pool.execute(() -> campaign.add(Outcome.of(scenario, seed), onFailure));
      }
    }
    return campaign;
  }

  private synchronized void add(Outcome outcome, Consumer<Outcome> onFailure) {
    simulatedNanos += outcome.nanos();
    traces.put(outcome.seed(), outcome.trace());
    outcome.marks().keySet().forEach(mark -> seedsByMark.merge(mark, 1L, Long::sum));
    if (outcome.failure().isPresent()) {
      failures.add(outcome);
      onFailure.accept(outcome);
    }
  }

  public synchronized List<Outcome> failures() {
    return List.copyOf(failures);
  }

  /** For each coverage mark that was reached, how many seeds reached it. */
  public synchronized Map<String, Long> seedsByMark() {
    return new TreeMap<>(seedsByMark);
  }

  /** For each seed, the digest of all that happened in it. */
  public synchronized Map<Long, Long> traces() {
    return new TreeMap<>(traces);
  }

  public synchronized long simulatedNanos() {
    return simulatedNanos;
  }
}
