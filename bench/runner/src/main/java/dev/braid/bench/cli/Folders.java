package dev.braid.bench.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a run keeps its files. */
final class Folders {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      defaultValue = ".braid",
      description = "Where brokers keep their disks while it runs (default: ${DEFAULT-VALUE}).")
  Path data;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Keep the history, and every process's log, in this empty folder.")
  Path history;
}
