package dev.braid.bench.cli;

import dev.braid.bench.report.Report;
import dev.braid.bench.run.EarlyStop;
import dev.braid.bench.run.Run;
import dev.braid.bench.run.Setup;
import dev.braid.bench.workload.WorkloadException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description =
        "Run a workload on real processes, and check every message. Exits 0 only if the run is"
            + " safe, timely and as expected.")
public final class RunCommand implements Callable<Integer> {
  @Mixin Subject subject;
  @Mixin Folders folders;
  @Mixin Outputs outputs;

  @CommandLine.ArgGroup(
      exclusive = false,
      heading = "%nAgainst a cluster that is already running, from one machine or several:%n")
  Spread spread;

  static final class Spread {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "HOST:PORT,...",
        description = "Some of its nodes. It must not have the run's topic yet.")
    String seeds;

    @Option(
        names = "--peers",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Where each machine's run listens, the same list on all.")
    List<String> peers = List.of();

    @Option(
        names = "--share",
        paramLabel = "K",
        description = "This machine's place in that list, from 0. The first reports.")
    int share;

    @Option(
        names = "--start",
        paramLabel = "UNIX_SECONDS",
        description = "When the warm-up begins (default: once all are connected).")
    Long start;

    @Option(
        names = "--fault-program",
        paramLabel = "FILE",
        description =
            "Called as FILE begin|end ACTION NODE... for faults on brokers, and as FILE watch"
                + " to print their logs for triggers.")
    Path faultProgram;

    Setup.Outside outside() {
      if (share < 0 || share >= Math.max(1, peers.size())) {
        throw new WorkloadException("--share must be the index of one of --peers, from 0");
      }
      return new Setup.Outside(
          seeds, peers, share, start == null ? null : Instant.ofEpochSecond(start), faultProgram);
    }
  }

  @Override
  public Integer call() throws IOException {
    Setup setup =
        new Setup(
            subject.target,
            folders.data,
            folders.history,
            false,
            spread == null ? null : spread.outside());
    try (EarlyStop stop = new EarlyStop(true)) {
      Optional<Report> report =
          new Run(subject.workload(), setup, new ProgressLine()).execute(stop);
      if (report.isPresent()) {
        outputs.publish(report.get());
      }
      return report.map(Report::hasPassed).orElse(true) ? 0 : 1;
    }
  }
}
