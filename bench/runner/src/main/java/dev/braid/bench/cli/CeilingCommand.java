package dev.braid.bench.cli;

import dev.braid.bench.report.Report;
import dev.braid.bench.run.Run;
import dev.braid.bench.run.Setup;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "ceiling",
    description = "Find the highest multiple of a workload's rates that still passes.")
public final class CeilingCommand implements Callable<Integer> {
  private static final double LOWEST = 1.0 / 64;
  private static final double HIGHEST = 1024;

  @Mixin Subject subject;
  @Mixin Outputs outputs;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      defaultValue = ".braid",
      description = "Where brokers keep their disks (default: ${DEFAULT-VALUE}).")
  Path data;

  @Option(
      names = "--from",
      paramLabel = "X",
      defaultValue = "1",
      description = "The first multiple to try (default: ${DEFAULT-VALUE}).")
  double from;

  @Option(
      names = "--within",
      paramLabel = "PERCENT",
      defaultValue = "10",
      description = "Stop when a pass and a failure are this close (default: ${DEFAULT-VALUE}).")
  double withinPercent;

  /** Doubles or halves until it has a pass and a failure, then bisects. Nothing is tried twice. */
  @Override
  public Integer call() throws IOException {
    if (from < LOWEST || from > HIGHEST || withinPercent < 1) {
      throw new WorkloadException(
          "--from must be from " + LOWEST + " to " + HIGHEST + ", and --within at least 1");
    }
    Workload workload = subject.workload();
    Report best = null;
    double passed = 0;
    double failed = Double.POSITIVE_INFINITY;
    for (double factor = from;
        factor >= LOWEST && factor <= HIGHEST && failed > passed * (1 + withinPercent / 100); ) {
      Report report =
          new Run(
                  workload.times(factor),
                  new Setup(subject.target, data, null, false, null),
                  new ProgressLine())
              .execute()
              .orElseThrow();
      System.out.printf(
          Locale.ROOT,
          "x%.3f (%,.0f a second at the peak): %s%n",
          factor,
          workload.peakRate() * factor,
          report.hasPassed()
              ? "passed"
              : "failed "
                  + report.figure("misses")
                  + report.figure("problems")
                  + report.explanations());
      if (report.hasPassed()) {
        passed = factor;
        best = report;
      } else {
        failed = factor;
      }
      factor =
          passed == 0
              ? factor / 2
              : Double.isInfinite(failed) ? factor * 2 : Math.sqrt(passed * failed);
    }
    if (best == null) {
      System.out.println("no multiple passed");
      return 1;
    }
    outputs.publish(best);
    System.out.printf(
        Locale.ROOT,
        "ceiling: x%.3f, %,.0f messages a second%n",
        passed,
        workload.peakRate() * passed);
    return 0;
  }
}
