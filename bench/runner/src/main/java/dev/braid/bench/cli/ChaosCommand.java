package dev.braid.bench.cli;

import dev.braid.bench.report.Report;
import dev.braid.bench.run.Chaos;
import dev.braid.bench.run.Run;
import dev.braid.bench.run.Setup;
import dev.braid.bench.workload.WorkloadException;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "chaos",
    description =
        "Draw faults at random while keys split and merge. Exits 0 if nothing was unsafe, no node"
            + " crashed, the cluster always healed, no write waited 5 s while its log had a"
            + " majority, and other keys kept their p99.")
public final class ChaosCommand implements Callable<Integer> {
  @Option(
      names = "--minutes",
      required = true,
      paramLabel = "N",
      description = "How long faults go on.")
  double minutes;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Decides the traffic and the draws (default: a new one).")
  long seed = new Random().nextInt(1_000_000);

  @Mixin Folders folders;
  @Mixin Outputs outputs;

  @Override
  public Integer call() throws IOException {
    if (!(minutes > 0)) {
      throw new WorkloadException("--minutes must be more than 0");
    }
    System.out.println("chaos, with --seed " + seed);
    Report report =
        new Run(
                Chaos.workload(minutes, seed),
                new Setup("braid", folders.data, folders.history, true, null),
                new ProgressLine())
            .execute()
            .orElseThrow();
    outputs.publish(report);
    return report.hasPassed() ? 0 : 1;
  }
}
