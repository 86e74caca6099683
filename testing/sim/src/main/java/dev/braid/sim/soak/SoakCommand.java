package dev.braid.sim.soak;

import dev.braid.sim.run.Outcome;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a {@link Soak}, and prints a row for each retention period. */
@Command(
    name = "soak",
    description =
        "Ages a small cluster under sales and faults, and fails if anything keeps growing.",
    showDefaultValues = true,
    mixinStandardHelpOptions = true)
public final class SoakCommand implements Callable<Integer> {
  @Option(names = "--days", paramLabel = "N", description = "How many shortened days to run.")
  private int days = 72;

  @Option(names = "--sales", paramLabel = "N", description = "How many sales each day has.")
  private int sales = 5;

  @Option(names = "--seed", paramLabel = "S", description = "Chooses the traffic and the faults.")
  private long seed = 1;

  @Option(names = "--calm", description = "No faults, but for the restart that is measured.")
  private boolean calm;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    if (days < Soak.LEAST_DAYS || (long) days * sales < Soak.LEAST_SALES) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "a soak needs " + Soak.LEAST_DAYS + " days and " + Soak.LEAST_SALES + " sales at least");
    }
    Outcome outcome =
        Outcome.of(world -> new Soak(world, sales, calm, System.out::println).run(days), seed);
    outcome.failure().ifPresent(failure -> failure.printStackTrace(System.out));
    System.out.println(outcome);
    return outcome.failure().isEmpty() ? 0 : 1;
  }
}
