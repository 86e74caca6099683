package dev.braid.bench.cli;

import dev.braid.bench.report.Page;
import dev.braid.bench.report.Report;
import dev.braid.bench.report.Summary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a report goes. */
final class Outputs {
  @Option(
      names = "--report",
      paramLabel = "OUT.json",
      description =
          "Write the report as JSON, and its page beside it (default: only the page, in .braid/).")
  Path file;

  void publish(Report report) throws IOException {
    System.out.print("\n" + Summary.of(report));
    Path page =
        file == null
            ? Path.of(
                ".braid",
                report.figure("workload").asText()
                    + "-"
                    + report.figure("target").asText()
                    + ".html")
            : Path.of(file.toString().replaceFirst("(\\.json)?$", ".html"));
    if (file != null) {
      Files.createDirectories(file.toAbsolutePath().getParent());
      Files.writeString(file, report.toJson());
    }
    // A report may go to a pipe or a device, beside which no page belongs.
    if (file == null || Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      Files.createDirectories(page.toAbsolutePath().getParent());
      Files.writeString(page, Page.of(report));
      System.out.println("charts: " + page);
    }
  }
}
