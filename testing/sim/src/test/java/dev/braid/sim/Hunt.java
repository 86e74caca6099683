package dev.braid.sim;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.braid.sim.raft.LogScenario;
import dev.braid.sim.run.Outcome;
import dev.braid.sim.run.Scenario;
import dev.braid.sim.system.SystemScenario;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs ordinary seeds on a {@link Mutant}, in order, until one finds its bug. */
final class Hunt {
  /** Most bugs show in the first few seeds, and a seed that has begun runs to its end. */
  private static final int CORES = Math.min(12, Runtime.getRuntime().availableProcessors());

  private final BiFunction<Boolean, Long, String> mutated;
  private final boolean logOnly;
  private final Pattern symptom;

  /** The symptom is a pattern for the start of a failure's message, such as a promise's name. */
  Hunt(Mutant mutant, boolean logOnly, String symptom) throws ReflectiveOperationException {
    this.mutated = mutant.create(Player.class);
    this.logOnly = logOnly;
    this.symptom = Pattern.compile("trace \\w+: (?!passed)(" + symptom + ")");
  }

  /** The outcome of one of the first seeds that find the bug, of those that are worth running. */
  Optional<String> search(long lastSeed, LongPredicate worthRunning) {
    AtomicLong next = new AtomicLong(1);
    // Not a parallel stream, which would have only the four threads of JUnit's pool.
    try (ExecutorService threads = Executors.newFixedThreadPool(CORES)) {
      List<CompletableFuture<Optional<String>>> searches =
          Stream.generate(
                  () -> supplyAsync(() -> searchFrom(next, lastSeed, worthRunning), threads))
              .limit(CORES)
              .toList();
      return searches.stream().flatMap(search -> search.join().stream()).findFirst();
    }
  }

  private Optional<String> searchFrom(AtomicLong next, long lastSeed, LongPredicate worthRunning) {
    for (long seed = next.getAndIncrement(); seed <= lastSeed; seed = next.getAndIncrement()) {
      Optional<String> found = worthRunning.test(seed) ? trySeed(seed) : Optional.empty();
      if (found.isPresent()) {
        next.set(lastSeed + 1);
        return found;
      }
    }
    return Optional.empty();
  }

  /** A seed finds the bug only if it passes without it. */
  Optional<String> trySeed(long seed) {
    return Optional.of(mutated.apply(logOnly, seed))
        .filter(outcome -> symptom.matcher(outcome).find())
        .filter(_ -> Outcome.of(Player.scenario(logOnly), seed).failure().isEmpty());
  }

  /** Runs within a mutant. */
  public static final class Player implements BiFunction<Boolean, Long, String> {
    static Scenario scenario(boolean logOnly) {
      return logOnly ? LogScenario::play : SystemScenario::play;
    }

    @Override
    public String apply(Boolean logOnly, Long seed) {
      return Outcome.of(scenario(logOnly), seed).toString();
    }
  }
}
