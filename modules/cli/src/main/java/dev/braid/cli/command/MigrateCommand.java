package dev.braid.cli.command;

import dev.braid.migration.Migration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "migrate",
    description = {
      "Writes new data folders for a stopped cluster of release 0.0.1, and leaves the old ones as"
          + " they are.",
      "Folders of later releases need no migration."
    })
final class MigrateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", arity = "1..*", description = "Every node's data folder.")
  List<Path> sources;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "FOLDER",
      description = "A new folder, for node-1, node-2 and so on.")
  Path target;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    Migration done = Migration.run(sources, target);
    output.print(
        done,
        "Migrated %d topics, %d groups and %d messages. Start each node on its new folder:\n  %s"
            .formatted(
                done.topics(),
                done.groups(),
                done.messages(),
                String.join("\n  ", done.folders())));
    return 0;
  }
}
