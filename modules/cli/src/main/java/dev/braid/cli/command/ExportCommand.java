package dev.braid.cli.command;

import dev.braid.server.export.FolderExport;
import dev.braid.view.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = {
      "Writes a topic's messages from stopped nodes' folders, as lines that 'produce --json'"
          + " reads.",
      "It changes nothing, and keeps each sub-key in order. Give it every folder that you have."
    },
    exitCodeListHeading = "It ends with:%n",
    exitCodeList = {
      "0:every message that was saved and retained when the folders stopped is there",
      "1:it failed, or it names the lanes and offsets that are missing",
      "3:it gave all that the folders hold, but too few replicas to prove that there was no more"
    })
final class ExportCommand implements Callable<Integer> {
  private static final int UNPROVEN = 3;

  @Parameters(index = "0", paramLabel = "TOPIC")
  String topic;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FOLDER",
      description = "A node's data folder, or a copy of one.")
  List<Path> folders;

  // It gains the rest of a damaged open segment: up to an hour of a log. It is off since it may
  // write sends that were refused. Use it if no other replica is left. See journal/export.md.
  @Option(
      names = "--salvage",
      description =
          "Also writes the sends that lie past damage, with the offset -1. Some may never have been"
              + " saved.")
  boolean salvage;

  @Option(
      names = "--vouch",
      description =
          "Says that each folder is as its node last left it, so two replicas prove a log.")
  boolean vouch;

  @Override
  public Integer call() throws IOException {
    StandardOutput output = new StandardOutput();
    output.beginLine(true);
    MessageLines out = new MessageLines(output, true);
    FolderExport.Report report = FolderExport.run(folders, topic, salvage, vouch, out::write);
    output.handOver();
    report.notes().forEach(it -> System.err.println("note: " + it));
    report.unproven().forEach(it -> System.err.println("unproven: " + it));
    report.missing().forEach(it -> System.err.println("missing: " + it));
    String exported = "Exported " + Units.count(out.count(), "message");
    if (!report.missing().isEmpty()) {
      System.err.println(exported + ", which is not the whole topic.");
      return 1;
    } else if (!report.unproven().isEmpty()) {
      System.err.println(
          exported
              + ": all that these folders hold, but later ones may have been saved without them.");
      return UNPROVEN;
    }
    System.err.println(exported + ". None is missing.");
    return 0;
  }
}
