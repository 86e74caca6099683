package dev.braid.sim.crowd;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** Runs a {@link Crowd} on each seed, and prints its {@link Verdict}. */
@Command(
    name = "crowd",
    description = {
      "Runs hundreds of producers through trouble, on machines that are short of packets.",
      "Exits with 1 unless the cluster recovers on every seed."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class CrowdCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "CASE",
      description = "One of ${COMPLETION-CANDIDATES}. Each has defaults of its own.")
  private CrowdCase crowdCase;

  @Option(names = "--seed", split = ",", description = "The seeds to run, one after another.")
  private long[] seeds = {1};

  @Option(
      names = "--counts",
      description = "Also prints frames and packets by kind, the nodes' marks, and traces.")
  private boolean counts;

  @Mixin private CrowdOptions options;

  @Override
  public Integer call() {
    List<String> arguments = new ArrayList<>(crowdCase.options());
    ParseResult given = spec.commandLine().getParseResult();
    arguments.removeIf(it -> given.hasMatchedOption(it.substring(0, it.indexOf('='))));
    CommandLine.populateCommand(options, arguments.toArray(String[]::new));
    if (!options.areValid()) {
      throw new ParameterException(
          spec.commandLine(),
          "A run needs 4 seconds, a size of 0.01, shares under 1, a surge of 1 or more, as many"
              + " brokers in each of three zones, and"
              + " counts and budgets above 0.");
    }
    boolean recovered = true;
    for (long seed : seeds) {
      CrowdReport report = new CrowdReport(spec.commandLine().getOut());
      report.printHeading();
      Verdict verdict = new Verdict(options, new Crowd(options, seed).run(report::printSecond));
      if (counts) {
        report.printCounts(verdict);
        report.printTraces(verdict);
      }
      report.printVerdict(crowdCase + " seed=" + seed, verdict);
      recovered &= verdict.failures().isEmpty();
    }
    return recovered ? 0 : 1;
  }
}
