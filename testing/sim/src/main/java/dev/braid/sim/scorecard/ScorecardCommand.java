package dev.braid.sim.scorecard;

import dev.braid.sim.run.Campaign;
import dev.braid.sim.run.Outcome;
import dev.braid.sim.run.Scenario;
import dev.braid.sim.world.Dice;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a row for each load: the median and the worst of each {@link Score} over the seeds. */
@Command(
    name = "scorecard",
    description = "Judges splitting, merging and admission on scripted and random loads.",
    showDefaultValues = true,
    mixinStandardHelpOptions = true)
public final class ScorecardCommand implements Callable<Integer> {
  private static final String ROW =
      "| %-24s | %15s | %15s | %7s | %12s | %11s | %13s | %9s | %9s | %9s | %9s | %15s |%n";

  @Parameters(
      paramLabel = "LOADS",
      arity = "0..1",
      description = "A regular expression for the loads' names.")
  private String pattern = ".*";

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds each load runs on.")
  private int seeds = 30;

  @Option(names = "--from", paramLabel = "S", description = "The first of them.")
  private long from = 1;

  @Option(names = "--each", description = "Also print each seed's load and score.")
  private boolean each;

  @Option(names = "--seed", paramLabel = "S", description = "Replay one seed, with its logs.")
  private Long replayed;

  @Override
  public Integer call() {
    List<String> names =
        Loads.all().keySet().stream().filter(name -> name.matches(pattern)).toList();
    if (names.isEmpty()) {
      System.err.println("no load matches '" + pattern + "'; there are " + Loads.all().keySet());
      return 2;
    }
    System.out.println("Median / worst over the seeds. Times are in ms.");
    System.out.printf(
        ROW,
        "load",
        "time to split",
        "worst second",
        "over 50",
        "slow seconds",
        "hot median",
        "hot late p99",
        "idle %",
        "seals",
        "lanes",
        "needless",
        "longest wait");
    int failures = 0;
    for (String name : names) {
      failures += judge(name, Loads.all().get(name));
    }
    return failures == 0 ? 0 : 1;
  }

  /** Returns how many seeds broke a promise. */
  private int judge(String name, Function<Dice, Load> loads) {
    List<Score> scores = new CopyOnWriteArrayList<>();
    Scenario scenario =
        world -> {
          Load load = loads.apply(world.dice().fork());
          Score score = new Trial(world, load).run();
          scores.add(score);
          if (each || replayed != null) {
            System.out.printf("seed %d: %s%n  %s%n", world.seed(), score, load);
          }
          return Map.of();
        };
    List<Outcome> failures =
        replayed == null
            ? Campaign.run(
                    scenario, from, seeds, Runtime.getRuntime().availableProcessors(), _ -> {})
                .failures()
            : Stream.of(Outcome.narrated(scenario, replayed, System.out::println))
                .filter(it -> it.failure().isPresent())
                .toList();
    System.out.printf(
        ROW,
        name,
        spread(scores, Score::timeToSplit),
        spread(scores, Score::worstSecond),
        scores.stream().filter(score -> score.worstSecond() >= Score.QUIET_MILLIS).count()
            + " / "
            + scores.size(),
        spread(scores, Score::slowSeconds),
        spread(scores, Score::hotMedian),
        spread(scores, Score::hotLateP99),
        spread(scores, score -> 100 - score.busyPercent()),
        spread(scores, Score::seals),
        spread(scores, Score::extraLanes),
        spread(scores, Score::needlessSeals),
        spread(scores, Score::longestWait));
    failures.forEach(System.out::println);
    return failures.size();
  }

  private static String spread(List<Score> scores, ToDoubleFunction<Score> figure) {
    double[] sorted =
        scores.stream().mapToDouble(figure).filter(it -> !Double.isNaN(it)).sorted().toArray();
    return sorted.length == 0
        ? "-"
        : String.format(
            Locale.ROOT, "%,.0f / %,.0f", sorted[sorted.length / 2], sorted[sorted.length - 1]);
  }
}
