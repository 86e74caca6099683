package dev.braid.cli.command;

import dev.braid.client.BraidException;
import dev.braid.server.Build;
import dev.braid.server.Setting;
import dev.braid.view.Units;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The tree of commands, and how their failures are told. */
@Command(
    name = "braid",
    description = "A replicated message broker whose lanes split and rejoin under load.",
    footer = {
      "",
      "Try:",
      "  braid cluster up",
      "  braid topic create payments",
      "  echo hello | braid produce payments --key merchant-1",
      "  braid consume payments --group ledger"
    },
    subcommands = {
      ClusterCommand.class,
      CredentialsCommand.class,
      TopicCommand.class,
      ProduceCommand.class,
      ConsumeCommand.class,
      ReadCommand.class,
      ArchiveCommand.class,
      MirrorCommand.class,
      PartitionsCommand.class,
      BridgeCommand.class,
      GroupCommand.class,
      LaneCommand.class,
      KeyCommand.class,
      NodeCommand.class,
      TopCommand.class
    })
public final class Commands {
  private static final String AFTER_A_TIMEOUT =
      """
      Start a cluster with 'braid cluster up', or name one with --seeds.
      If it is running, 'braid cluster health' says what is wrong with it.\
      """;

  @Spec CommandSpec spec;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(
      names = "--version",
      versionHelp = true,
      description = "Shows the version and its commit.")
  boolean version;

  private Commands() {}

  public static CommandLine all() {
    CommandLine braid = new CommandLine(new Commands());
    braid.getCommandSpec().version("braid " + Build.name());
    braid.addSubcommand("server", server());
    braid.addSubcommand(
        "demo", ofTheScript("Shows a flash sale splitting a key, on this machine."));
    braid.addSubcommand("bench", ofTheScript("Runs a scenario, and checks every promise."));
    braid.addSubcommand("sim", ofTheScript("Runs the seeded simulation."));
    braid.addSubcommand("audit", ofTheScript("Loads a cluster, and checks what its clients saw."));
    braid.addSubcommand("example", ofTheScript("Runs a class of examples/, with its libraries."));
    braid.addSubcommand("java", ofTheScript("Runs Java, with the client on its class path."));
    return braid
        .registerConverter(Duration.class, Commands::duration)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(32)
        .setParameterExceptionHandler(Commands::misused)
        .setExecutionExceptionHandler(Commands::failed);
  }

  @Command(description = "Prints completion for bash and zsh: source <(braid completion)")
  void completion() {
    System.out.println(AutoComplete.bash("braid", spec.commandLine()));
  }

  /** Only for help and completion. */
  private static CommandSpec server() {
    CommandSpec server = CommandSpec.create();
    server
        .usageMessage()
        .description(
            "Runs one node.",
            "Flags win over variables (BRAID_IO_THREADS), which win over the file (io-threads ="
                + " 2).",
            "docs/settings.md explains each setting.")
        .abbreviateSynopsis(true)
        .sortOptions(false);
    for (Setting setting : Setting.ALL) {
      server.addOption(
          OptionSpec.builder("--" + setting.name())
              .type(String.class)
              .paramLabel(setting.label())
              .description((setting.meaning() + " Default: " + setting.fallback()).strip())
              .build());
    }
    return server;
  }

  /** The script runs these on class paths of their own. They are here to be listed. */
  private static CommandSpec ofTheScript(String description) {
    Runnable refuse =
        () -> {
          throw new IllegalStateException("only the ./braid script can run this");
        };
    CommandSpec command = CommandSpec.wrapWithoutInspection(refuse);
    command.usageMessage().description(description);
    return command;
  }

  private static Duration duration(String text) {
    try {
      return Units.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static int misused(ParameterException problem, String[] arguments) {
    CommandLine command = problem.getCommandLine();
    if (problem.getMessage().startsWith("Missing required subcommand")) {
      command.usage(System.err);
    } else {
      System.err.println("braid: " + problem.getMessage());
      UnmatchedArgumentException.printSuggestions(problem, System.err);
      System.err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return 2;
  }

  private static int failed(Exception thrown, CommandLine command, ParseResult parsed)
      throws Exception {
    Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    String message =
        switch (failure) {
          case BraidException _, IllegalArgumentException _, IllegalStateException _ ->
              failure.getMessage();
          case UncheckedIOException e -> e.getCause().toString();
          case IOException e -> e.toString();
          default -> throw thrown;
        };
    boolean json = command.getParseResult().hasMatchedOption("--json");
    System.err.println(json ? Json.line(Map.of("error", message)) : "braid: " + message);
    if (!json && String.valueOf(message).startsWith("timed out")) {
      System.err.println(AFTER_A_TIMEOUT);
    }
    return 1;
  }
}
