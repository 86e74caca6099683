package dev.braid.cli.command;

import dev.braid.server.disk.DeclaredRestore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Gives data folders that were restored from a backup a new cluster ID, which shuts out the"
          + " old cluster's nodes and running clients.",
      "Run it before any of their nodes starts. It prints the command for the other machines."
    })
final class RestoreCommand implements Callable<Integer> {
  /** The ID is text, since JSON's numbers are often read with 53 bits. */
  record Declared(String id, List<Integer> nodes) {}

  @Parameters(paramLabel = "FOLDER", arity = "1..*", description = "A stopped node's data folder.")
  List<Path> paths;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The ID that this restore was given on its first machine. Default: a new one")
  Long given;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    DeclaredRestore restore = DeclaredRestore.declare(paths, Optional.ofNullable(given));
    output.print(
        new Declared(Long.toString(restore.id()), restore.nodes()),
        """
        Nodes %s leave cluster %s, and will start in cluster %s.
        For each other restored folder, run:
          braid cluster restore --id %s FOLDER
        Empty the folder of every node that is not in the backup.
        Then start all nodes, and restart all clients.
        """
            .formatted(restore.nodes(), restore.formerId(), restore.id(), restore.id()));
    return 0;
  }
}
