package dev.braid.bench;

import dev.braid.bench.cli.BrokersCommand;
import dev.braid.bench.cli.CeilingCommand;
import dev.braid.bench.cli.ChaosCommand;
import dev.braid.bench.cli.CheckCommand;
import dev.braid.bench.cli.DemoCommand;
import dev.braid.bench.cli.RunCommand;
import dev.braid.bench.workload.WorkloadException;
import dev.braid.client.BraidException;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code braid bench}: exits 0 on a pass, 1 on a failed run, and 2 if the run could not be made.
 */
@Command(
    name = "braid bench",
    description = "Run workloads on real processes, and hold what clients saw to Braid's promises.",
    subcommands = {
      RunCommand.class,
      CheckCommand.class,
      CeilingCommand.class,
      ChaosCommand.class,
      DemoCommand.class,
      BrokersCommand.class
    })
public final class BenchMain {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private BenchMain() {}

  public static void main(String[] args) {
    System.getProperties().putIfAbsent("braid.log", "error");
    System.exit(execute(args));
  }

  static int execute(String... args) {
    return new CommandLine(new BenchMain())
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause instanceof WorkloadException
                  || cause instanceof BraidException
                  || cause instanceof IllegalStateException) {
                command.getErr().println("error: " + cause.getMessage());
              } else if (cause instanceof IOException) {
                command.getErr().println("error: " + cause);
              } else {
                cause.printStackTrace(command.getErr());
              }
              return 2;
            })
        .execute(args);
  }
}
