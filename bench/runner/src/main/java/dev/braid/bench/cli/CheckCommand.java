package dev.braid.bench.cli;

import dev.braid.bench.check.Checker;
import dev.braid.bench.history.History;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = "Check a kept history against the promises. Exits as its run did.")
public final class CheckCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "What --history kept, from each machine of the run.")
  List<Path> folders;

  @Mixin Outputs outputs;

  @Override
  public Integer call() throws IOException {
    Timeline timeline = Timeline.load(folders);
    Report report = new Report(timeline, Checker.check(timeline, new History(folders)));
    outputs.publish(report);
    return report.hasPassed() ? 0 : 1;
  }
}
